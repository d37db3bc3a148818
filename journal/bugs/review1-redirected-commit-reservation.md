# review1-redirect: a conditional change waits 3 s for a write that has finished

**Found by** a model testing the fix of [trace4](trace4-direct-commit-beside-freezes.md), which caused it.

**Symptom.** A single conditional rename took 3.0 s without faults.

**Cause.** A direct commit that a freeze refuses reserves its file, which delays new freezes. If its next copy was redirected to the file's queue, nothing released the reservation before its timeout.

**Fix.** The redirection releases it, like every other answer. From then on, the holder of the queue's lease delays the freezes.

**Measured** on real processes, with a rename after two appends that overlapped another rename: 4 of 40 took over 2 s before the fix. After it, the slowest of 40 took 11 ms.

**Cost.** A redirected write can meet new freezes, as any write in the queue can, until a lease has been refused for 1 s.

**Test.** `TestRedirectedCommitDelaysNoLaterConditionalChange`.
