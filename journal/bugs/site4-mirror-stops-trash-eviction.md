# site4: beside a running mirror, the trash is never evicted for space

**Found by** a model testing the mirror. Writes get `ENOSPC` although the trash takes the space.

**Cause.** Eviction skips inodes that a snapshot has, and each of the mirror's hidden snapshots has the trashed ones again.

**Open.** Ignoring hidden snapshots is not enough: while the standby is down, no eviction frees space, so the whole trash would be erased for nothing. The plan is to evict such entries last, and to count their blocks as pending
until the hidden snapshot is dropped. It was drafted and never compiled.

**Test.** `TestTrashIsEvictedBesideMirror`, expected to fail.
