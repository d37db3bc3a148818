# file1: an untraced `RWF_APPEND` starves beside a busy log

**Found by** a model testing the fixes of the mount's write path. The fix of edge1 introduced it.

**Symptom.** Each retry got `EINTR` again: 71 appends in 5,600 attempts. The docs and `testContendedAppendFlag` had been weakened to match.

**Cause.** The retry arrives at the kernel's new size, and is as ambiguous as the first attempt. The checksum that had recognized it also misplaced a `pwrite`.

**Fix.** Before the `EINTR`, the mount takes the file's write lease, so other clients' changes to the size wait. It commits the retry under that lease, still on the condition that its offset is the
size. Any other write, a truncate or the close releases the lease, and otherwise it expires after about 1.5 s. The timeout decides only whether there is another `EINTR`, never where data lands.
With `--write-back` the retry is committed at once, because a buffered one would fail at `close` after the next append of another client.
The same load then gave 1,359 appends in 2,702 attempts.

A freeze was rejected by reasoning: it stops the holder's own commit too, and that of a killed mount lasts 15 s.

**Still open.** These cases get another `EINTR`, and change nothing. `io_submit` [is now traced](known11-untraced-callers.md), and gets none.

- The retry comes after the lease has expired, and the size has changed again. The script that showed the bug does that: it waits for the other mount's append before each retry, so it still fails.
  A `pwrite` at that offset sends the same requests and must not be appended, so only a lease without an end would pass. That would deadlock the script.
- Another client truncates after a write of 256 bytes or more and a local `stat`. The request may then be a later part of that write, whose return would restore the old size (mnt12), so the mount moves the kernel's size past it first.
- The mount has buffered changes to the file. It then takes no lease, since their commit would wait for it.

**Cost.** Each `EINTR` waits for its turn in the file's queue, and an unused lease is aborted in the background. A program that neither retries nor closes delays other clients' appends by about 1.5 s.

**Tests.** `testContendedAppendFlag` allows one retry per call again. `testAppendFlagBesideBusyLog`, `testRetriedAppendFlagIsCommitted`. Expected to fail: `testLateRetryOfAppendFlag`, `testAppendFlagAfterStatAndTruncate`.
