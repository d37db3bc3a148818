# bak10: `du` of a snapshot that was deleted meanwhile printed a partial total

**Found by** a model testing snapshots. The exit code was 0.

**Cause.** `du` took "file was deleted" for a directory that was removed after its parent's listing.

**Fix.** After that error it looks at the root. If that fails too, the whole snapshot or volume is gone, and `du` fails. It costs one lookup per removed directory.

**Test.** `TestUsageOfDeletedSnapshotFails`.

**Again.** On a busy machine, one run printed 591 of 600 files' bytes with exit code 0. The shards drop a snapshot at different times, so presumably the root was still readable while some files' shards had dropped it.
`du` now also asks the cluster group at the end whether the snapshot exists (`TestUsageOfSnapshotDeletedBeforeTheTotalFails`). Whether a plain listing can show such a file with the size of lost contents was not examined.
