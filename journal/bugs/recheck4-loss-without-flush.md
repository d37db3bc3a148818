# recheck4: the mount exited with 0 after a loss that no `FLUSH` followed

**Found by** a model testing the fix of [page3](page3-unmount-hides-earlier-loss.md). The second release has it too.

**Symptom.** With `--write-back`, a program registered a file with `io_uring`, closed the descriptor, and wrote through the ring. The timer's commit failed at the quota. No call got an error, and the mount exited with 0.

**Cause.** The kernel releases such a file without a `FLUSH`. The mount took an earlier failure for reported unless it had seen a `FLUSH` whose error was dropped.

**Fix.** The loss counts as reported only if a write, an `fsync` or a traced `close` has returned it.

**Test.** `TestCloseWithoutFlushRecordsEarlierLoss`.
