# fuse9: an unmount exits with 0 while it loses a killed process's writes

**Found by** a model testing the mount, as a lead.

**Symptom.** In an outage under `--timeout`, a process with buffered writes or dirty pages was killed, and the mount got `SIGTERM`. The commit failed during the unmount, which exited with 0.

**Cause.** The unmount reported only files that were still open. A killed process does not wait for its commit, so the failure ended its `RELEASE`, which only logged it.

**Fix.** A commit that fails during the `RELEASE` of its writer has no call left to report it. The mount keeps the first such error and exits with 1, however much later it ends.

**Limit.** Stores that are lost earlier are reported to `msync` or `close` and logged, even if their process is being killed. The kernel names no process in a writeback, and the state of
the descriptor's opener would be a guess.

**Cost.** None.

**Test.** `TestUnmountReportsLossOfKilledWriter`.
