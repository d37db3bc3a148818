# bak10: `du` of a snapshot that was deleted meanwhile printed a partial total

**Found by** a model testing snapshots. The exit code was 0.

**Cause.** `du` took "file was deleted" for a directory that was removed after its parent's listing.

**Fix.** After that error it looks at the root. If that fails too, the whole snapshot or volume is gone, and `du` fails. It costs one lookup per removed directory.

**Test.** `TestUsageOfDeletedSnapshotFails`.
