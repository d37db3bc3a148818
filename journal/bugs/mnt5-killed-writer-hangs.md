# mnt5: with `--write-back`, a blocked process cannot be killed

**Found by** a model testing the mount.

**Symptom.** With the cluster unreachable, a process with a buffered write got `SIGKILL` and stayed in `fuse_flush`.

**Cause.** Its exit closes the file, and the kernel interrupts no request of an exiting process. The release of its `fcntl` locks waited for the same commit.

**Fix.** FLUSH stops waiting if a fatal signal is pending for the process, which it stays during the exit. The commit continues. A holder of locks waits 10 s, and they are then
released in the background, after the commit. The kernel can reuse the owner's ID, so a new lock of that owner waits for that release.

A timeout for every exiting process was rejected. On a slow link, a program that exits without `close` would end before its data is stored.

**Limit.** So such a program waits for the cluster, and the kernel delivers it no signal. [vfs4](vfs4-crashed-writer.md) covers one that crashes.

**Cost.** Other mounts can see a killed process's buffered writes later than its exit.

**Test.** `TestKilledWriterExitsBeforeItsCommit`. The reuse of an owner's ID has none.
