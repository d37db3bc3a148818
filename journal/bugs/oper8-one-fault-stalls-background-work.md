# oper8: one shard or one block stalled unrelated background work

Found by a model testing the operator's tools.

- **Symptom:** both were leads from reading, and tests reproduced them. A failing shard stopped the fetches of other shards' missing blocks. One block without a good copy stopped the balancing of drives.
- **Cause:** a page of repairs failed as a whole. `reassignGroup` waited for every group to be on one drive, but damaged blocks stay behind.
- **Fix:** `repairMissing` leaves a failing shard's blocks to the reconciliation, and `repairDamaged` skips them. Balancing waits only for live blocks.
- **Tests:** `TestFailingShardDoesNotBlockMissingQueue`, `TestBlockWithoutGoodCopyDoesNotStopBalancing`.
