# The permission probe used a wrong path (mnt11, known23, known40-moved)

**Found by** a model testing the mount, and one that reproduced the documented limits.

**Symptom.** A `chmod` of a busy directory that another mount had renamed blocked its calls for 10 s. On a moved mount, `access` used the old mode and `SEEK_END` got `EIO`.

**Cause.** The probe joined every name that the directory had had, as in `/final/draft`, and that lookup waited for the directory's lock. All probes began at the original mountpoint.

**Fix.** The path has the last name of each directory. A probe that cannot reach its directory finds the mount again in `/proc/self/mountinfo`. There is no cost while probes succeed.

**Second fix (known23).** A covered or detached mount, or a path that the mount's user cannot walk, got no probe. But the caller has reached the directory, so the probe now
starts from the caller's `cwd`, `root` or a descriptor in `/proc`. It also checks the inode number at the end of its path: a directory without a name had been probed as the root.
If no probe succeeds, as for a regular file on such a mount, `access` and `chdir` get `ESTALE`. Failing every `GETATTR` was rejected, because `fstat` would fail too.

**Remains.** The mount recognizes those calls in `/proc`, so a caller that it may not trace keeps the race where no probe succeeds.

**Tests.** `TestAccessUsesNewModeAfterRename`, `TestAccessUsesNewModeOnMovedMount`, `TestAccessUsesNewModeOnCoveredMount`, `TestKernelStateFollowsOtherMounts/SeekOnMovedMount`.
Expected to fail: `TestUntracedAccessUsesNewModeOnCoveredMount`.
