# site4: beside a running mirror, the trash is never evicted for space

**Found by** a model testing the mirror. Writes get `ENOSPC` although the trash takes the space.

**Cause.** Eviction skips inodes that a snapshot has, and each of the mirror's hidden snapshots has the trashed ones again.

**Wrong fix.** Ignoring hidden snapshots is not enough: while the standby is down, no eviction frees space, so the whole trash would be erased for nothing.

**First fix, since replaced.** The cluster group's leader evicted those entries last, and counted their blocks as freed until the volume's next round. While the standby was down, each new leader still
evicted one margin without effect. A volume whose rounds had stopped could hold that allowance, and so stop the eviction from others. On a standby the next round never ended.

**Fix.** A hidden snapshot retains only the files that have a name in it, and only the others are evicted: see [site34](site34-trash-of-former-primary-stops-mirror.md). Puts wait up to 20 s for a round that would release more.

**Cost.** Beside a mirror, a full cluster without a trash can delay `ENOSPC` by 5 s.

**Tests.** `TestTrashThatCheckpointNeedsIsEvictedOnlyAfterNextRound`, `TestVolumeWithoutRoundsPreventsNoEvictionFromOthers` and `TestEvictionBesideMirrorKeepsWhatVisibleSnapshotRetains`. The first replaces
`TestTrashIsEvictedBesideMirror`, which allowed three entries to be evicted without effect, and expected `ENOSPC` beside a trash that can now be evicted.
