# ring1, ring2, ring3: the kernel does not advance the offset of an `io_uring` call

**Found by** a model fixing the mappings: `RingReadDuringOverwrite` read two generations in 3 of 3 runs at a load average of 300.

**Wrong guess.** The test had passed on an idle machine, so a timeout in ee58dcb was suspected. But it fails at any load, and ee58dcb itself now fails it. A log of the requests showed
that the kernel continued the refused call at offset 0. The [earlier fix](known11-untraced-callers.md) saw it continue at the call's end, so that kernel probably differed. That was not checked.

**Symptom.** On Linux 7.3, an `io_uring` read of 35 bytes from a file of 10 returned the file three and a half times. With 3236469, 180 of 180 reads past the end of such a file were wrong.
If a later request of a write failed, the rest of the data was written at the call's first offset, and the call returned its full count.

**Cause.** With `FOPEN_DIRECT_IO`, `fuse_direct_read_iter` passes each asynchronous call to `fuse_direct_IO`, after which the call's offset has not advanced. After a short count,
`io_uring` calls the file system again for the rest of the buffer.

**Fix.** Each handle and each file of a snapshot records the calls that may have ended short. A request with the offset and size of such a call's continuation gets `EINTR`, unless its caller is
traced in a synchronous call. `io_uring` then returns the short count. No timeout is involved. This replaces the refusal at the call's end, and keeps it for kernels that advance the offset.

| Tried or considered | Result |
| --- | --- |
| Record no call of a worker, which was believed to continue none | 30 of 180 reads stayed wrong: with `IOSQE_ASYNC`, any worker continues the call. |
| Record nothing after the refusal | The refused request can be a later part of another call, whose continuation was then served. |
| `FUSE_ASYNC_DIO`, with which no call is continued (reasoned) | The parts of a call would arrive concurrently, and `io_submit` could not be traced. |
| `EAGAIN` until the call blocks on a worker (reasoned) | Many round trips for each read, and no effect on a call that has made progress. |

**Cost.** A short read of over 992 KiB is traced. A new untraced request that equals a continuation gets one `EINTR`. Nine `fio` jobs with `io_uring`, verification and blocks of 64 KiB to 4 MiB pass.

**Tests.** `TestShortRingCalls`, whose `ReadsPastEnd` and `WriteAtStaleSize` failed without the fix, and `RingReadDuringOverwrite`.

## What remains

The tests of these are expected to fail only on some kernels.

| ID | Gap | Why |
| --- | --- | --- |
| ring1 | Overlapping calls of over 256 pages that are in flight together. Of 720 reads past the end of a file, 74 were wrong or short, all in batches of four such calls. | The other call's request can equal the continuation and use up its refusal. No request marks the end of a batch. |
| ring1 | Overlapping small calls too, and [some that start during another system call](page2-small-ring-reads.md#what-remains). | The requests are equal. |
| ring1 | A large call with over four buffers, or of a process that may not be traced. | Its continuation has no known size, and equals a synchronous caller's second read of the file. |
| ring2 | Calls at offset -1 leave the descriptor's offset unchanged, so writes overwrite each other. | The mount cannot set that offset, and the requests equal those of a program that rewrites a header. The mount now [refuses most of them](ring2-current-offset.md). |
| ring3 | An asynchronous read at the kernel's outdated size returns 0. | The kernel sends no request. |

## The mount's other timeouts

Two let a result follow from a timeout. Both were fixed from reading, and have no test.

- If the caller of `access` did not block within 1 s, it counted as another call and could get an old mode. The mount now waits for it.
- If `/proc/PID/maps` was not read within 5 s, the destination of a read counted as no mapping, and could [lose its data](map1-read-into-mapping.md). The request now gets `EINTR`.

The other users of `readSystemCall` refuse or take the slower path after a timeout, as does a missing `returnWatch`. The timeouts for locks are known33-directory and known39-flock.
