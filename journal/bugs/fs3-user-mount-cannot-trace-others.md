# fs3: a user's mount could not trace other users

**Found by** a model testing the mount as the systemd unit runs it.

**Symptom.** With `--allow-other`, other users' plain writes got `ESTALE` after any other client's change. On some builds of Linux 7.3 all their calls did, and those of `sftp-server`.

**Cause.** `/proc/PID/syscall` has mode 0400, and belongs to root if the process is not dumpable. `CAP_SYS_PTRACE` does not override that.

**Fix.** `--allow-other` exits with 2 unless the mount overrides file modes, as root does. The unit gets no such right. A process that is not dumpable is an untraced
caller, whose plain calls [now work on those builds](fs10-ring-with-direct-flag.md) until another client changes the file.

**Cost.** A user's mount with `--allow-other` must become root's, or one mount per user.

**Test.** `TestMountOfUserWithTraceCapability`.
