# retry1: a small `io_uring` read mixed two generations

**Found by** a model testing recent fixes.

**Symptom.** Another client alternated a file between 1,000 A and 20,000 B. A read of 16 KiB returned 1,000 A and then 15,384 B.

**Cause.** After a short count, `io_uring` continues the call at its end. The mount missed that request in these cases:

| Case | Cause | Mixed reads before | After |
| --- | --- | --- | --- |
| Two reads in one batch | A handle recorded only its last short read. | 232 of 2,062 | 0 of over 1,600 |
| `--allow-untraced`, with a process that the mount may trace | The flag turned the comparison off. | 246 of 2,238 | 0 of over 1,600 |
| The same mount writes the file | The exception of [map3](map3-io-uring-short-writes.md) had no size limit. | 101 in the Go test | 0 |
| The continuation is short too (from reading, not tested) | The next comparison omitted the first part. | | |

**Fix.** A handle records up to 1,024 short reads. A request with the end and the remaining size of one takes that record. Unless its caller is traced in a synchronous call, it is served
only from a generation with the bytes already returned. Otherwise it gets `EINTR`, so the call ends with its short count. If several records with different bytes match, each request for them is refused.
The guard of [ring1](ring1-continuation-at-old-offset.md) runs first, and is unchanged. Its records could not be shared, because one request at their end removes them all.

**Cost.** The kernel answers a continuation at its own size without a request, so records can stay. A program's own read of the rest of its buffer then gets one `EINTR` for each,
if those bytes have changed and the file has grown. With `--allow-untraced`, short reads are now hashed. Eight `fio` jobs with `io_uring`, verification and blocks of 4 KiB to 4 MiB pass.

**Tests.** The three cases of `TestShortRingReadsHaveOneGeneration` failed before. `TestShortRingCalls/RestAfterAppend` checks that appends cause no `EINTR`. Neither has run on a kernel with ring2.

## What remains

- With `--allow-untraced`, a caller that the mount does not see in `io_uring` is served. Its request equals that of a synchronous loop which fills a buffer, and C's stdio does not retry after `EINTR`.
  `TestUntracedCallsMatchTracedOnes/ShortRingReads` is expected to fail.
- From reading: an overlapping read with the offset and size of the continuation can take its record. The two requests are equal.
- From reading: if the buffer has over 256 pages and the continuation is short too, the next comparison still omits the first part. Otherwise a reader that follows a log would compare ever more of it.
