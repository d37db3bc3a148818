# switch2: a repeated switch promoted a standby that had lost blocks

Found by a model testing the mirror.

- **Symptom:** a switch is killed after its fence, and the standby's storage servers return on empty disks. The repetition exited with 0, and files were unreadable in the new primary, although the fenced one had them.
- **Cause:** to shorten the time without service, a switch that found the primary fenced skipped the whole comparison, including the check and refill of blocks.
- **Fix:** it still skips the metadata, which the standby cannot lose unnoticed, but checks and refills the blocks. If some stay missing, it refuses and names `promote --fenced` and `--allow-differences`.
- **Failed:** a refill of a standby whose promotion has begun. Its storage servers refused the puts, so in that role the switch only checks and refuses.
- **Limit:** as in a first switch, a loss after the check goes unnoticed. The fenced primary then still has the blocks.
- **Cost:** one status call if the standby is complete. Otherwise up to 60 s and the refill, without service. On real processes the switch often refused after its refill, as a first switch does, and succeeded 30 s later. The likely cause is the backoff of the reconciliation in the standby, which exceeds the wait.
- **Test:** `TestRepeatedSwitchCopiesLostBlocksAgain`, `TestRepeatedSwitchRefusesStandbyThatLacksBlocks`.
