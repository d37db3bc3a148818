# page2: small `io_uring` reads still repeated a file's bytes

**Found by** a model testing the mount's fixes, after [the fix of ring1](ring1-continuation-at-old-offset.md).

**Symptom.** A read of 4,096 bytes from a file of 1,000 returned 2,000 or 4,096.

| Case | Cause | Fix | Wrong rounds before | After |
| --- | --- | --- | --- | --- |
| Four equal reads with `IOSQE_ASYNC` | A worker listed the short calls, and another worker took that entry and recorded its own, which the list lacked. | List them again after a lost entry. | 3 of 1,500 | 0 of 3,000 |
| A linked read that starts as its thread leaves a `pread` of the file | The thread counted as the synchronous caller, whatever its call's range. | The call's direction must match the request, and so must the range of a read. | 149 of 150 | 0 of 50 |

**Cost.** To classify a caller, the mount also reads its offset and its buffer list.

**Tests.** `TestContinuationIsRefusedAfterAnotherWorkerTookItsCall` and `TestReadCallExplainsOnlyItsOwnRequest`. Both failed without the fix.

## What remains

These are part of ring1, whose row wrongly limited it to large calls.

- If the batch also has a read of 3,096 bytes at the same offset, that one gets the `EINTR` and the continuation is served, in 50 of 50 rounds. The two requests are equal, and so are their callers.
- From reading: a thread that leaves `sendfile`, `splice`, `copy_file_range`, a write to the file, or a read that could have sent the same request still counts as synchronous.
  The first three can reach the mount through another file system, so a comparison of descriptors could refuse their own requests. That was not tried.
