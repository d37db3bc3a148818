# review1: a writer times out beside one client's long conditional changes (narrowed)

**Found by** a model testing the fix of [trace4](trace4-direct-commit-beside-freezes.md), of which it is a remainder.

**Symptom.** A client with a round trip of 300 ms ran `RenameIfUnchanged` in 12 goroutines, with the same 8 files as preconditions. An append to one of them failed after 30 s, as before that fix.
The median rename took 31.5 s, against 12.1 s before it.

**Cause.** A client's calls share one freeze per file, which the leader never delays. A call waited at most 5 s for an old freeze to end, and then joined it. So if calls took over 5 s, it never ended.
A call could also wait those 5 s for each file, while it kept the earlier ones frozen.

**Fix.** A call waits once, before its first freeze, for all that are old at that moment. The 5 s restart whenever one of a freeze's calls begins or ends any freeze. Safety does not depend on this wait.

**Rejected**, by reading. With one fixed wait of 5 s, slow calls would also keep their later files frozen, whose writers could pass before.

**Measured** on real processes, in one run each on a loaded machine:

| Round trip | Files | Append before | Append after | Median rename before | Median rename after |
| --- | --- | --- | --- | --- | --- |
| 300 ms | 8 | Timeout | 5.5 s | 31.5 s | 17.1 s |
| 100 ms | 20 | Timeout | 7.6 s | 26.7 s | 16.0 s |

**Cost.** A call waits for its client's earlier ones on the same files for as long as they make progress, even without a writer. So such renames are still slower than before the fix of trace4.

**What remains.** A step of over 5 s, such as the rename itself, counts as a stall, so overlapping calls with such steps still keep a file frozen. Without that limit, one stalled call would block all others of its client on the file.
A fix must give each call its own freeze, which changes the lock records. By reading, a writer also times out if calls hold a file for 30 s, at about four round trips per precondition.

**Tests.** `TestWritersFinishBesideDistantChangesWithManyConditions` and `TestConditionalChangeWaitsOnceForStalledCall`. `TestWriterFinishesBesideLongOverlappingConditionalChanges` is an expected failure.
