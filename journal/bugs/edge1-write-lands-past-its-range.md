# edge1, edge9: a write of repeating data lands past its range

**Found by** a model following up earlier findings. The checksum below was found while fixing it.

**Symptom.** With `--write-back`, `dd bs=4M conv=notrunc` of zeros over a file of 1.5 MiB left 6 MiB, and erased another mount's record (edge1).
A default mount did the same if the writer waited 1 s for a CPU (edge9).

**Cause.** A traced request without a recorded remainder was taken for the first of its call if the caller's buffer began with its bytes. The
whole buffer was then written at that request's offset. The first request goes untraced under write-back, and did after a timeout of 1 s.

**Fix.**

- A call is joined only if the request's offset equals the call's: its argument, or the descriptor's offset in `/proc`. Otherwise the mount writes the request's own bytes.
- An append has no such offset. If the same thread's previous request could not be traced and ended there, the request gets `EINTR`, which ends a split call with a short count.
- The trace of a write, a split read or an `O_TRUNC` has no timeout. Their caller waits for the reply, so it blocks once it gets a CPU.
- One more rule depended on data. After an `EINTR`, an untraced write with the same checksum at the kernel's new size was taken for a retried `RWF_APPEND`, and
  appended. A `pwrite` of equal bytes there sends the same request, and landed at the end of the file instead. The rule is gone.

| Rejected | Why |
| --- | --- |
| Trace every write of 256 bytes or more under write-back | A mount without a free descriptor still misses a first request. |
| Keep the checksum, for the same thread only | One thread can make both sequences of calls. |
| After `EINTR`, give the kernel a size that no program can guess | `pwritev2` at offset -1 would leave the descriptor there, and a concurrent `stat` undoes it. |

**Cost.** One read of `/proc/PID/fdinfo` per request of a split `write` or `writev`. An untraced `RWF_APPEND` used to succeed at its first retry. It now gets
`EINTR` again each time another client has changed the size, so a busy log can starve it. `O_APPEND` and traced calls are not affected. [A lease](file1-untraced-append-starves.md) has since ended the starvation and restored the test.

**Tests.** `TestWriteChangesOnlyItsRange` compares seeded calls with a local file on 12 kinds of mount. `TestCallThatIsTracedFromItsSecondRequest`,
`TestWaitForSystemCallOutlastsARunningThread`. `testContendedAppendFlag` required the first retry to succeed, which only the checksum could do. An untraced writer may now
retry once for each record of the other mount, and a traced one never. The check of the contents is unchanged.
