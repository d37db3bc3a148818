# core1: an append that waits for a quota share blocks the truncate of its log

**Found by** a model testing the core. A regression of the quota shares ([known41](known41-quota-overshoot.md)).

**Symptom.** Two mounts appended to a log until it needed the shares of shards without a quorum. A truncate of the log, which would have freed the blocks, got no answer in 75 s.

**Cause.** The refused commit has a transient error, so its holder kept the lease and repeated it. The queue counted the old lease as progress, so the waiters never timed out.

**Fix.** After such a refusal the leader ends the lease if operations wait whose blocks are all within the file, and gives each of them a lease first. A lease that waits for a share is no progress.

**Rejected, reasoned only.** Ending the lease after every refusal, or for every write and truncate: each grant restarts a client's timeout, so two growing operations would take turns for ever.

**Cost.** The truncate waits for the current request for a share, up to 5 s (3.9 s in the reproduction script). Each truncate that overtakes an append costs it one of its drafts (known16).

**Test.** `TestTruncateOvertakesAppendsThatWaitForShare` (24 and 37 s before).
