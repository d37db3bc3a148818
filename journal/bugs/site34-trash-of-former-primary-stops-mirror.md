# site34 (open): a former primary's own trash stops the mirror

Found by a model testing the fix of [site4](site4-mirror-stops-trash-eviction.md).

- **Symptom:** both sites have the same capacity. After a switch, the old primary keeps 144 MiB of trash, and a round of 100 MiB gets `ENOSPC` for good. It evicts 4 of 36 entries without freeing a block. `mirror status` shows the lag.
- **Cause:** the standby's checkpoint retains the evicted files until the next round ends, and that round waits for their space. By reading, the stall is older than that fix, and the eviction is new.
- **Not attempted.** A checkpoint need not retain files that were in the trash when it was cut, since a rollback does not restore the trash. Ending that would also replace site4's accounting.
- **Test:** `TestRoundEvictsTrashOfFormerPrimary`, expected to fail.
