# page12: a hole punch that had returned made the mount discard a later store (partly fixed)

**Found by** a model testing the fix of [page5](page5-raised-size-zeroes-mapped-page.md), which caused it.

**Symptom.** Under `fcntl` locks, a process punched a hole and kept the file open, and another mount wrote there. 1 s later, a store into a mapping was discarded with `EIO` in 4 of 6 trials
while the first process synced a local file. A `pwrite` from the mapping got `EFAULT` in 6 of 6 while it computed.

**Cause.** The mount learns that the reply to `FALLOCATE` was applied only from a later request. A fault in the hole waits for a probe, and took any uninterruptible sleep of the punch's thread for a wait for its page,
and any runnable state for a stall. That probe takes a round trip, and cannot get the inode's lock at all during a write from the mapping.

**Fix.**

- An open or a lock runs the probe first if a hole is unconfirmed and another client has changed the file since (`mayWaitForHole`). That needs no right to trace.
- The mount records the system call of the punch. A thread that is blocked in another call has returned. So has one that has exited, which a model found missing (page13, `ExitedThread`). Only a sleep in the recorded call counts as a wait for the page (`inspectThread`).

**The other replies.** A reply to `chmod` zeroes only between two sizes, and an open or a lock already confirms it once they differ. The finder's matrix of thread states and uses failed only after a punch.
By reading, truncates and `copy_file_range` have no such wait: the first is omitted from it, and page9 removed that of the second.

**Cost.** A punch reads one file in `/proc`. While it is unconfirmed, an open or a lock takes one more lookup. After another client's change it also takes one probe, which waits for the inode's lock.

**Tests.** `TestStoreAfterFinishedHolePunch` and `TestWriteFromMappingAfterFinishedHolePunch/AfterOpen` failed before. The finder's script now has 0 failures in 6 trials in both modes.

**Remains (open).** Without an open or a lock after the other client's write, a write from the file's own mapping gets `EFAULT` while the punch's thread keeps running. `WithoutOpenOrLock` is expected to fail.
A mount that may not trace that thread keeps the old behavior until an open or a lock. A third model found that so do an idle worker of `io_uring` and a main thread that has exited: `msync` fails. None of its 496 rounds of stores beside 325 punches had a silent loss.

**Dropped attempt.** If the faulting thread is in a `write` to the same inode, take it as the holder of the inode's lock, and confirm the hole. `WithoutOpenOrLock` then passed in 2 of 2 runs. But by reading, a read-ahead
carries the ID of a thread that can since have entered such a `write`, and still wait for the lock. That would bring back the silent loss of page5 to spare a visible failure. One experiment to provoke it was inconclusive.
