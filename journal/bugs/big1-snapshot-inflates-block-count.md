# big1: `du` and `st_blocks` counted blocks that only a snapshot retained

**Found by** a model testing large files.

**Symptom.** A log of 64 MiB was snapshotted, truncated and continued at its old offset. `du` said 64 MiB, and `cp` filled the hole.

**Cause.** The count fell only when an extent's last reference ended.

**Fix.** From feature level 4 on, a file's first commit under a pin records its generation. Extents that leave the map from then on leave the count at once.
Earlier ones count until their snapshots expire. A standby's imports record that generation too.
A rollback maps versions again that a snapshot retains, so the count of such a file now sums its extents, and not their references. A file that was rolled back below level 4 keeps the old count.

**Cost.** One field in each commit, and in the record of each file that changes under a pin.

**Tests.** `TestStoredBlockCountOmitsBlocksOfSnapshots`, `TestStoredBlockCountOfPromotedStandbyOmitsBlocksOfSnapshots` (258 blocks instead of 3 before the fix), `TestStoredBlockCountFollowsImportsAndRollbacks`.

**Failed attempt at the rest (big1-upgrade).** A file's first commit at level 4 subtracted all of its retained extents. That corrected a changed file, but neither one that no longer changes nor one that was rolled back.
With a million retained extents the commit took 354 ms instead of 12, during which its shard applies nothing else, so it was dropped. A full fix needs a pass over every file of each shard, with a cursor in each record,
for a count that corrects itself when the old snapshots end. `TestStoredBlockCountOmitsBlocksRetainedBeforeUpgrade` and `TestStoredBlockCountOfFileRolledBackBeforeUpgrade` are expected to fail, and check that it does.
