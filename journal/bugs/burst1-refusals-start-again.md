# burst1: appends to a full log timed out instead of being refused

**Found by** `TestAppendBurstFillsQuota`, which failed in 13 of 320 runs. The last of 2,000 appenders got "outcome unknown" after 30 s.

**Cause.** From the fourth refusal on one base, the leader tells the waiting appends enough to [fail them all](rec4-full-log-blocks-truncate.md). The count was in the file's queue.
If an earlier notice sent every append back to its client, the queue was idle and was removed, so the count never passed 1. One append ended per two round trips.

**Fix.** A queue stays for 2 s after a refusal, the longest time for which the leader awaits any resubmission.

**Test.** `TestSimultaneousAppendsToFullLogAreRefused` failed in 8 of 8 runs before. It was not shown on real processes, where unequal round trips seldom empty the queue.
