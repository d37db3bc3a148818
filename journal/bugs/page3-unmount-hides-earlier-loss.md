# page3: an unmount exits with 0 after a killed writer's commit has failed

**Found by** a model testing the mount's fixes, after [the fix of fuse9](fuse9-unmount-hides-loss-of-killed-process.md).

**Symptom.** With `--write-back`, a process whose buffered writes exceeded the quota got `SIGKILL`. The mount logged the loss, and later exited with 0.

**Cause.** The commit failed before or during the `FLUSH` of the exiting process, whose result the kernel drops. `RELEASE` took a failure that preceded it as reported.

**Fix.** If a `FLUSH` fails, its process is killed, and no write or `fsync` through the handle has returned the error, the mount keeps the error for its exit status.

**Cost.** A failed `FLUSH` reads the process's status from `/proc`.

**Test.** `TestEndOfMount/ReportsKilledWriter`, which failed without the fix.

## An implicit close

A model found by reading that the same holds for a process that exits by itself without `close`. Real mounts confirmed it, and showed it for a shell's redirection too, which ends with `dup2`.

**Fix.** A failed `FLUSH` reads its caller's system call. Any call but `close` drops the error. An untraced thread without an address space is exiting. `RELEASE` keeps the error for the
exit status if some `FLUSH` was dropped and none was returned. Deciding at the `FLUSH` would be wrong, because a child that exits or calls `execve` closes its copy before its parent's `close` gets the error.

**Cost.** One trace per failed `FLUSH`. A mount now exits with 1 after a loss that a shell has ignored in that way.

**Tests.** `TestEndOfMount/ReportsExitedWriter` and `ReportsRedirection`, which failed without the fix.

## Reports that the mount cannot observe

- The kernel keeps a writeback's error itself, and gives it to the next `msync`, `fsync` or `close` without a request. So the mount sees a failed `WRITE` and a `RELEASE`, whether or not a program got the error.
- An untraced `dup2` or `execve`, and any caller outside the mount's PID namespace, look like `close`.

**Fix.** Such a loss counts as unreported. That replaces two checks of mappings, at `RELEASE` and at the unmount.

**Rejected,** by reasoning. An `fsync` by the mount itself would show whether the kernel still has the error, but would take it from a program.

**Cost.** A mount also exits with 1 if `msync` or an untraced `close` did return the error. After `fusermount3 -u`, its systemd unit then mounts again, as after any other loss.

**Tests.** `TestEndOfMount/ReportsExitedMapper`, `ReportsUntracedExit` and `ReportsUntracedRedirection`. The tests' cleanup accepts the status 1 for these two causes, and only in the tests that call `allowLoss`.
