# ring5: a large untraced read that spanned a lock mixed two versions

**Found by** a model that read the mount.

**Symptom.** Another client overwrote the file between two requests of one read, and another thread then locked the descriptor. The read returned bytes of both versions.

**Cause.** The lock renewed the handle, and so also the call in progress.

**Fix.** A request that may continue a read is checked against the handle's generation at the previous request. A refusal undoes the renewal, because `io_uring` continues a short read in a new call.
A thread's own lock proves that its read has returned.

**Cost.** An untraced sequential reader gets `ESTALE`, until the next lock, if another thread locks its descriptor after a foreign change.

**Test.** The `ReadDuringLock` cases of `TestUntracedCallsWorkUntilForeignChange`.

## A write that was taken for an append

A linked `io_uring` write is sent while its thread returns from an unrelated call. If that was a `pwritev2` with `RWF_APPEND` of the same size, `/proc` matched it, and the write landed at the end.
Such an append now has to be at the kernel's size, or the request counts as untraced. `TestRingWriteIsNotTakenForAppendOfItsThread` stored `........tailring` without that.
