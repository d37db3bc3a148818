# known3: two ordered writes between the requests of one call

**Found by** a model that read [the rule for untraced writes](../untraced-calls.md#calls-of-several-requests).

**Symptom.** An untraced `pwritev` of 300 single bytes stalled after its first request. Another thread wrote byte 0, and then byte 299. The file kept the first
write and lost the second, which no serial order gives. ext4 holds the inode's lock for a whole call without `O_DIRECT`, so this is no limit that it shares.

**Cause.** A write within a call's applied bytes follows that call. Later writes past the call's end waited for it only if its request was nearly full, and only if they did not continue an earlier request.

**Fix.** The first such write starts the barrier, so later calls wait in the kernel, as on ext4. One can still take the lock before the barrier. So the call records every request past its end that begins
once the overwrite has ended, and is refused if it reaches those bytes. That refusal alone makes the result right; the waits only keep it rare.

| Option | Result |
| --- | --- |
| Each later write waits in the mount (reasoned) | It holds the shared lock, so the barrier cannot be granted, and each wait takes 125 ms. |
| No `FOPEN_PARALLEL_DIRECT_WRITES` without `O_DIRECT` (reasoned) | Exact, but it serializes all overwrites of a file. |
| Hold a cached open of the file, which makes the kernel's lock exclusive (reasoned) | It needs Linux 6.9, and the calls in progress still need the rule. |
| The barrier and the refusal alone | 5 of 12 fio jobs that raced with writes of 2 MiB were refused. |
| **The same, and a write waits to overwrite a large call until the large calls ahead of that have ended** | 0 of 36 were refused. |

**Cost.** It falls on untraced writers without `O_DIRECT` that race for the same bytes. These are writes/s of four fio jobs with `io_uring`, in three alternating runs at a load average near 60:

| Jobs | Before | After |
| --- | --- | --- |
| 4 KiB in sequence, on 256 KiB | 1,471-1,909 | 263-383 |
| 4 KiB at random, on 256 KiB | 1,662-1,867 | 1,252-1,431 |
| 4 KiB at random, on 64 MiB | 961-1,563 | 723-1,503 |
| 2 MiB in sequence, on 16 MiB | 61-92 | 43-49 |

**Tests.** `TestUntracedWriteDoesNotMixWithOverwrite/OrderedWrites`, which lost the second write without the fix, and `TestOrderedWritesDoNotFallBetweenRequestsOfOneCall`.
