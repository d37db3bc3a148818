# review1: a writer times out beside one client's long conditional changes (open)

**Found by** a model testing the fix of [trace4](bug-trace4-direct-commit-beside-freezes.md), of which it is a remainder.

**Symptom.** A client with a round trip of 300 ms ran `RenameIfUnchanged` in 12 goroutines, with the same 8 files as preconditions. An append to one of them failed after 30 s, as before that fix.
The median rename took 31.5 s, against 12.1 s before it.

**Cause.** A client's calls share one freeze per file, which the leader never delays. A call waits at most 5 s for an old freeze to end, and then joins it. So if calls take over 5 s, it never ends.
A call could also wait those 5 s for each file, while it kept the earlier ones frozen.

**What remains.** The writer's timeout, for which no fix was attempted. Without the limit of 5 s, one stalled call would block all others of its client on that file.
A fix must tell a slow call from a stalled one, or give each call its own freeze, which changes the lock records.

**Test.** `TestWriterFinishesBesideLongOverlappingConditionalChanges`, an expected failure.
