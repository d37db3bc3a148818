# once1: overwrites keep an append that waits for a quota share beyond its timeout

**Found by** a model testing the quota fixes. A regression of [core1](bug-core1-share-wait-blocks-truncate.md).

**Symptom.** A shard had no quorum, and an append in another shard needed its share. While another client kept overwriting the file's last block, `append --timeout 10s` failed after 41 s
with "attempt limit reached", and without the overwrites after 10 s. In one run, a mount's append was still in its delay of 1 minute (known16) 20 s after the quorum had returned.

**Cause.** `prioritizeNonGrowingEntries` ends the lease for each waiting overwrite. The append's next grant restarts its timeout, and it spends a draft on the new edge block.
Only the limit of six drafts ends the loop: six waits of 5 s for a share, and then one timeout.

**Open.** No fix was tried. Undoing the fix of core1 is worse: a truncate that would free the space then waits for the whole outage.

**Test.** `TestAppendThatWaitsForShareTimesOutDespiteOverwrites`, which is expected to fail (41 s).
