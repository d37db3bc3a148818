# ring2: `io_uring` calls at offset -1 overwrite each other

**Found by** a model fixing [ring1](ring1-continuation-at-old-offset.md). On Linux 7.3, writes of `one` and `two` at offset -1 both returned 3, and the file held `two`. Reads repeated their bytes.

**Cause.** With `FOPEN_DIRECT_IO`, the kernel passes an asynchronous call to `fuse_direct_IO`, which advances only a copy of the offset. On completion `io_uring` stores the call's
unchanged offset in the descriptor. This is from kernel patches, not from the source of 7.3. A minimal FUSE daemon in C confirmed the effect with two writes of 3 bytes:

| Flags | Offsets of the requests |
| --- | --- |
| `FOPEN_DIRECT_IO`, with or without `O_DIRECT` | 0, 0. Their flags equal those of two writes at the explicit offset 0. |
| The same with `FUSE_ASYNC_DIO`, `FUSE_WRITEBACK_CACHE`, `FOPEN_PARALLEL_DIRECT_WRITES`, `FOPEN_NONSEEKABLE` or `FOPEN_STREAM` | 0, 0 |
| No `FOPEN_DIRECT_IO` | 0, 3. But calls then use the page cache, on which the mount's atomicity cannot rest. |

**Partial fix.** Each handle, and each file of a snapshot, records its last eight transferred ranges. If a request starts in one and its caller is not in a synchronous call, the mount reads
the submission queues of the process. The request gets `EOPNOTSUPP`, and changes nothing, if an entry has offset -1 on a descriptor of the file whose offset is the request's, and no entry
has that offset explicitly. The entries decide only between a refusal and the earlier behavior, so an outdated one cannot misplace data. Appends are not checked.

| Considered (reasoned) | Why not |
| --- | --- |
| Set the offset through `pidfd_getfd` and `lseek` | `io_uring` overwrites it after the reply, and a later `lseek` races with the program. |
| Keep the offset in the mount | The kernel does not report the program's `lseek`. |
| Refuse each repeated offset that equals the descriptor's | It fails a database that rewrites offset 0. |
| Read the ring's `fdinfo` | It omits consumed entries, and needs a lock that the submitter holds. |
| Refuse the first call too | Each request would be traced, and each one of `io_uring` would read the queues. It would close the first gap below, and fail programs that make one call or seek before each. |

**Cost.** A call at offset -1 that returns to a recent range on purpose is refused too, on a snapshot also if another descriptor read that range. A request in a recent range is traced.
`fio` reading one 4 KiB block repeatedly, old against new, at a load average of about 150: 407/233, 444/133 and 710/217 reads per second with `io_uring`, and 661/316, 426/443 and 454/596 with `pread`.

**Tests.** `TestRingOffsets`, whose `Writes`, `Reads` and `RefusalAtStaleSize` failed without the fix, and `TestIsAtCurrentOffset`. A C program with a lasting ring got the refusal for plain and vectored calls,
one entry, `IOSQE_ASYNC`, `O_DIRECT`, `SQPOLL` and `DEFER_TASKRUN`, and none in 100 calls at the explicit offset 0 that followed each. Four verifying `fio` jobs passed, with and without `--write-back`.

## What remains

- A model testing this fix found that a first, correct call is refused after a `pread` of its range (late1). The guard stays, because a refusal is better than a silent overwrite. `TestRingOffsets/*/FirstCallAfterRead` shows it.
- The first call succeeds and leaves the old offset, so a `read`, `write` or relative `lseek` after it uses that. `TestShortRingCalls/CurrentOffset` shows it.
- The second call is refused instead of served. `TestShortRingCalls/TwoAtCurrentOffset` shows it. 326beb8 had dropped that case, which a second reader found less strict.
- The mount finds no entry for a registered file (measured), a ring with `IORING_SETUP_NO_MMAP`, a process that it may not trace, or a slot that the program has already reused.
- It serves the call if an old entry has the same offset explicitly, or if eight other ranges were transferred in between.
- The check runs from Linux 7.3, because it would refuse correct programs on a kernel that advances the offset. A patch of 2024 extended the faulty path from `O_DIRECT` to all descriptors, so older kernels may have the bug. None was tested.
