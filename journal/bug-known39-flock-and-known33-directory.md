# known39-flock, known33-directory: lock changes that the kernel reports late or never

**Found by** the project's own list of limits, and shown by a model that tested those. **Both are open.** The options below were reasoned about, and none was built.

**Symptom.** Right after `close` has released a `flock`, another mount's `LOCK_NB` can still get `EWOULDBLOCK`. A `flock` of a directory excludes nobody on other mounts.

**Cause.** The `RELEASE` of the last close is asynchronous, and its `FLUSH` equals that of any other close. FUSE forwards no lock of a directory ([kernel-inode.md](kernel-inode.md#other-limits)).

| Option | Why not |
| --- | --- |
| `FLUSH` marks the record as closing, and contenders wait while it is | Only a timeout tells that no `RELEASE` follows. Each command of a script under `flock` would mark it again, so contenders need a bound too, and the error remains beyond it. Each such close would wait for the cluster. |
| A contender asks the holder to handle its pending `RELEASE` | Clients have no channel to each other, and the request can still be in the kernel's background queue. |
| Look for directory locks in `/proc/locks` before each request | Both mounts have granted the lock by then, so `flock -n` and effects outside the volume are not excluded. An unlock would need polling. |

**Test.** `TestLocksThatTheKernelDoesNotReport`, with both marked as expected failures.
