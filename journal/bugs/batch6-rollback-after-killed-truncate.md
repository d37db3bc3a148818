# batch6: after a kill in ftruncate, a failed asynchronous write cuts another client's append

**Found by** a model testing recent fixes.

**Symptom.** A process was killed during `ftruncate` of a mapped file, and another client appended. An `io_submit` write on the first mount then failed, and the append was gone, in 9 of 20 files.

**Cause.** The kernel's removal of `security.capability` marks the next `SETATTR` as a program's truncate, and so not as the rollback of a failed write. A killed caller sends no `SETATTR`, so the mark went to a later rollback.
The partial fix of [fuse4-stall](fuse4-fault-deadlocks-with-truncate.md#fuse4-stall-open) made `ftruncate` set the mark too, and put a commit between the two requests.

**Fix.** The mark holds only for the thread that set it. A direct `WRITE` clears it too, for callers in another PID namespace, which all have the ID 0. Clearing alone would miss a write that fails with `EFAULT`, which sends no `WRITE`.
Now 0 of 20 files are cut. There is no cost.

**Test.** `TestWriteRollbackAfterKilledTruncateKeepsAppend`, whose two cases failed before.

## Callers in another PID namespace (narrowed)

**Symptom.** With `--allow-untraced`, the mark survives if both callers have the ID 0, and the write fails with `EFAULT`. On real mounts, 2 of 150 files were cut, and 13 of 64 with `--write-back`. With `ENOSPC`, 0 of 150 were.

**Fix.** The mark of the ID 0 expires after 2 s. Within that time the bug remains: the removal names no descriptor or lock owner that could be compared with those of the `SETATTR`.

**Cost.** If such a caller stalls for 2 s between the two requests, its `ftruncate` to an outdated last seen size is refused, and changes nothing.

| Rejected, by reasoning | Why |
| --- | --- |
| No mark for the ID 0 | Each `ftruncate` to an outdated last seen size would fail, as when two mounts rewrite a PID file. |
| Clear the mark at each `FLUSH` | A concurrent `close` would cause that failure, and a killed `truncate` by path sends no `FLUSH`. |

**Test.** `TestWriteRollbackAfterKilledTruncateInOtherNamespace`. Its case `Later` failed before, and `AtOnce` is expected to fail.
