# site7: a replayed deletion erased a block that the mirror had stored again

Found by a model testing the mirror.

- **Symptom:** a file was removed and restored from the trash. A restart of the standby's storage servers within a minute, even a rolling one, erased all three copies. `switch` succeeded.
- **Cause:** a standby stores a write ID twice, but a deletion from the feed was unconditional. A replay, a lagging server, or a reconciliation's queued finding could apply it to the second copy.
- **Fix:** each deletion has a time that precedes the shard's decision. Unless the cluster has been a primary since then, it only makes the blocks unconfirmed, and the resolution of orphans
  asks the shard about the stored copy and its operation. [The design](../repeated-writes.md).
- **Cost:** a standby asks its shard once for each stored and each deleted fragment, deletes up to 2 s later, and erases superseded blocks in place. A primary does so only for the replay after a start.
- **Tests:** `TestReplayedDeletionSparesRepeatedWrite`, `TestDeletionOfAnyAgeSparesPendingPut`, `TestRepeatedPutKeepsBytesAndPersistsOperation`.

A model then found by reading that a large put which is merged with a pending repetition saw no change of the count of repeated puts, and so skipped the checkpoint. A put now compares with the count
at the last completed checkpoint. `TestRepeatedPutIsVolatileUntilCheckpoint` checks that state; the race itself was not reproduced.
