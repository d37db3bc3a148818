# wb2: a mount reads another process's system call

**Found by** a model that read the mount's code.

**Symptom.** A mount and its caller ran under `unshare --pid --fork`, without a new `/proc`. Threads of the outer namespace waited in
`pwritev2` with `RWF_APPEND`. The caller's write at offset 0 was appended.

**Cause.** A request has the caller's ID in the mount's PID namespace, and `/proc` used the IDs of the outer one. Capabilities, signals
and the ancestry of lock holders came from the same wrong thread.

**Fix.** If `NSpid` in `/proc/self/status` has several IDs, the request loop clears each caller's ID, and the mount logs the remedy. That is the
tested case of a caller outside the namespace, and it covers every reader of `/proc`. The threads of the mount's own probes keep their IDs.

**Cost.** Without `--allow-untraced`, such a mount gives `EPERM` for files.

**Test.** `TestCallersAreAnonymousUnderProcOfOuterNamespace`.
