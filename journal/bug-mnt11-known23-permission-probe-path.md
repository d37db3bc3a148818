# The permission probe used a wrong path (mnt11, known23, known40-moved)

**Found by** a model testing the mount, and one that reproduced the documented limits.

**Symptom.** A `chmod` of a busy directory that another mount had renamed blocked its calls for 10 s. On a moved mount, `access` used the old mode and `SEEK_END` got `EIO`.

**Cause.** The probe joined every name that the directory had had, as in `/final/draft`, and that lookup waited for the directory's lock. All probes began at the original mountpoint.

**Fix.** The path has the last name of each directory. A probe that cannot reach its directory finds the mount again in `/proc/self/mountinfo`. There is no cost while probes succeed.

**Remains.** A mount that is attached nowhere, or a path that its user cannot walk, gets no probe. Failing `GETATTR` there was rejected, because `fstat` of a removed directory would get `EIO`.

**Tests.** `TestAccessUsesNewModeAfterRename`, `TestAccessUsesNewModeOnMovedMount`, `TestKernelStateFollowsOtherMounts/SeekOnMovedMount`.
