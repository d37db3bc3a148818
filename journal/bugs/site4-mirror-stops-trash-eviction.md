# site4: beside a running mirror, the trash is never evicted for space

**Found by** a model testing the mirror. Writes get `ENOSPC` although the trash takes the space.

**Cause.** Eviction skips inodes that a snapshot has, and each of the mirror's hidden snapshots has the trashed ones again.

**Wrong fix.** Ignoring hidden snapshots is not enough: while the standby is down, no eviction frees space, so the whole trash would be erased for nothing.

**Fix.** Once no other entry can be evicted, the cluster group's leader asks for those that only hidden snapshots retain (`cluster/mirrored_trash.go`). It counts their blocks
as freed until the volume's snapshots of that time are dropped. Puts wait while such an eviction is recent, and otherwise get `ENOSPC`. No replicated state changes.

**Cost.** While the standby is down, one margin (1/16 of the capacity, at most 2 GiB a server) is evicted without effect until it returns. The leader keeps that count in memory, so
each new leader can evict another. A volume whose rounds have stopped can hold that allowance, and so stop the eviction from other mirrored volumes. Beside a mirror, a full cluster
without a trash can delay `ENOSPC` by 5 s.

**Tests.** `TestTrashIsEvictedBesideMirror` and `TestEvictionBesideMirrorKeepsWhatVisibleSnapshotRetains`.
