# vfs3: `setxattr` and `touch` waited 2 s for their own lock

**Found by** a model testing the mount.

**Symptom.** After one process's `chmod` and another client's append, `setxattr` and a `touch` by a user who is not the owner took 2 s on a mount with `default_permissions`.

**Cause.** Their permission check sends a `GETATTR` under the inode's lock. The fix of [page1](page1-setattr-lowers-size.md) waited for that lock until its timeout.

**Partial fix.** If the traced caller is in such a call, the mount does at once what it did after the timeout. These calls return no size.

**What remains.** Other callers that hold the lock still wait: untraced and 32-bit ones, and `removexattr`. On amd64 that call has the number of a 32-bit program's `fstat64`, which must wait.
Treating the reply to a thread that has exited as applied would narrow this further. It was not tried.

**Test.** `TestCallUnderInodeLockAfterAttributeChange` failed before. Its `removexattr` is expected to fail.
