# batch6: after a kill in ftruncate, a failed asynchronous write cuts another client's append

**Found by** a model testing recent fixes.

**Symptom.** A process was killed during `ftruncate` of a mapped file, and another client appended. An `io_submit` write on the first mount then failed, and the append was gone, in 9 of 20 files.

**Cause.** The kernel's removal of `security.capability` marks the next `SETATTR` as a program's truncate, and so not as the rollback of a failed write. A killed caller sends no `SETATTR`, so the mark went to a later rollback.
The partial fix of [fuse4-stall](bug-fuse4-fault-deadlocks-with-truncate.md#fuse4-stall-open) made `ftruncate` set the mark too, and put a commit between the two requests.

**Fix.** The mark holds only for the thread that set it. A direct `WRITE` clears it too, for callers in another PID namespace, which all have the ID 0. Clearing alone would miss a write that fails with `EFAULT`, which sends no `WRITE`.
Now 0 of 20 files are cut. There is no cost.

**Limit, reasoned only.** The mark survives if both callers have the ID 0, and the write fails before the mount applies a `WRITE`. For such a caller, no eviction lies between the two requests.

**Test.** `TestWriteRollbackAfterKilledTruncateKeepsAppend`, whose two cases failed before.
