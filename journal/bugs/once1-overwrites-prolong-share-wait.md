# once1: overwrites keep an append that waits for a quota share beyond its timeout

**Found by** a model testing the quota fixes. A regression of [core1](core1-share-wait-blocks-truncate.md).

**Symptom.** A shard had no quorum, and an append in another shard needed its share. While another client kept overwriting the file's last block, `append --timeout 10s` failed after 41 s
with "attempt limit reached", and without the overwrites after 10 s. In one run, a mount's append was still in its delay of 1 minute (known16) 20 s after the quorum had returned.

**Cause.** `prioritizeNonGrowingEntries` ends the lease for each waiting overwrite. The append's next grant restarts its timeout, and it spends a draft on the new edge block.
Only the limit of six drafts ends the loop: six waits of 5 s for a share, and then one timeout.

**Fix** (`meta/share_wait.go`). The leader remembers the operation whose lease it has ended. When that is submitted again, the leader repeats its request for a share, and queues it only after
another answer than "unavailable", or once the file has shrunk. For 8 s after a refusal the queue reports no progress, so that the overwrites do not restart the timeouts of those behind them.

**Rejected, reasoned only.** A flag in the redirect, on which the client keeps its timeout running: a mount's append would still spend its drafts.

**Cost.** The timeout restarts at the operation's one lease, so a call can last twice its timeout and 5 s, about as without overwrites. It then ends with "outcome unknown", as it does without them.

**Tests.** `TestAppendThatWaitsForShareTimesOutDespiteOverwrites` and `TestGrowthWaitsForShareDuringOverwrites` failed before. On real processes, `append --timeout 10s` ended after 41.4 s before,
15.6 s after, and 10.2 s without overwrites (one run each).
