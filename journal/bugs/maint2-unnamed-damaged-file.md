# maint2: a damaged file without a name keeps the cluster unhealthy for 24 hours (open)

**Found by** a model testing the operator's tools. `force-rejoin` had lost the `close` of a removed file, whose blocks were erased. `fsck` exited with 7, named nothing, and promised a deletion within 2 minutes.

**Cause.** The open files of a mount outlast its session by 24 hours, so that a suspended laptop keeps them. The servers cannot tell such a laptop from a mount that has ended.

**Not built.** Ending these retentions at a recovery would delete the intact files of suspended mounts. Ending only those with a lost block would delete the blocks that remain, and a mount that is killed has the same effect without a recovery.
Both trade data for a health status. `fsck` now states the 24 hours.

**Partly fixed.** `member revoke` was no workaround, because only the deadline ended a retention. From feature level 4 on, a shard also ends it once the access log has removed or disabled the session's owner,
and that device has no role in any volume of its holds. A device in a suspended group keeps its retention, since the confirmation can restore its role. A device that is added again finds its removed open files gone.

**Open.** Without a revocation, the report lasts 24 hours. It is true for a suspended mount, which would get `EIO` for that block, so `fsck` does not omit it.

**Experiment: no server can give both answers.** Two tests share one history, in which a mount falls silent and its removed file loses its blocks. If the mount has ended, the right answer of `fsck` after 10 minutes is success.
In `TestDamagedFileOfSuspendedMountIsReported` the mount returns after that `fsck`, still has the file, and its read fails with `DataMissing`, so success would have been false.
The servers have received the same messages in both. Only a shorter retention would end the report sooner, and it would delete the files of suspended mounts.

**Test.** `TestDamagedFileOfCrashedMountIsDeleted`. Its check before the revocation is marked as a known bug.
