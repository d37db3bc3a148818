# maint2: a damaged file without a name keeps the cluster unhealthy for 24 hours (open)

**Found by** a model testing the operator's tools. `force-rejoin` had lost the `close` of a removed file, whose blocks were erased. `fsck` exited with 7, named nothing, and promised a deletion within 2 minutes.

**Cause.** The open files of a mount outlast its session by 24 hours, so that a suspended laptop keeps them. The servers cannot tell such a laptop from a mount that has ended.

**Not built.** Ending these retentions at a recovery would delete the intact files of suspended mounts. Ending only those with a lost block would delete the blocks that remain, and a mount that is killed has the same effect without a recovery.
Both trade data for a health status. `fsck` now states the 24 hours.

**Tried.** `member revoke` of the mount's member is no workaround. On real processes, 50 s after the mount was killed, it succeeded, but `fsck` or `status` still reported damage 60 s later.
By the code, only the deadline ends the retention of an expired session whose client does not return.

**Test.** `TestDamagedFileOfCrashedMountIsDeleted`, marked as a known bug, before and after a revocation.
