# page3: an unmount exits with 0 after a killed writer's commit has failed

**Found by** a model testing the mount's fixes, after [the fix of fuse9](bug-fuse9-unmount-hides-loss-of-killed-process.md).

**Symptom.** With `--write-back`, a process whose buffered writes exceeded the quota got `SIGKILL`. The mount logged the loss, and later exited with 0.

**Cause.** The commit failed before or during the `FLUSH` of the exiting process, whose result the kernel drops. `RELEASE` took a failure that preceded it as reported.

**Fix.** If a `FLUSH` fails, its process is killed, and no write or `fsync` through the handle has returned the error, the mount keeps the error for its exit status.

**Limit.** A process that exits by itself without `close` is not covered, and neither is one outside the mount's PID namespace.

**Cost.** A failed `FLUSH` reads the process's status from `/proc`.

**Test.** `TestEndOfMount/ReportsKilledWriter`, which failed without the fix.
