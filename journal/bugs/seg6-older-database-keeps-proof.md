# seg6: a server voted with a database that was older than its log

Found by a model testing durability on real disks.

- **Symptom:** one flipped bit in one metadata server's `MANIFEST` lost acknowledged writes that a second server had intact.
- **Cause:** Pebble takes a damaged last record for a torn tail, and opens an older state. The start saw that only for a group with entries in the log, and distrusted only that group.
- **Fix:** the log records each store's index after a checkpoint and after a snapshot, and 0 before a replica's deletion. A store below it, or a gap in the segment numbers, makes the whole
  directory count as empty. The start removes the membership file, so a restart cannot forget that, and a full disk cannot prevent it.
- **Cost:** one small record for each group and checkpoint. The first start on an earlier release's log has no such record, so it still misses a loss if *every* group was idle.
- **Tests:** `TestServerThatHasLostSyncedDataVotesInNoGroup`, `TestDeletedReplicaIsNoLoss`.
