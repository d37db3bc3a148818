# rec3: nearby clients without storage block a shared log

**Found by** a model that checked recorded histories.

**Symptom.** 50 nearby clients reached the metadata servers but no storage server. No append of 50 healthy, distant clients succeeded in 59 s.

**Cause.** After a failed candidacy all waiters submit again, and the first, always a nearby one, is the next candidate. Each client found out only under a lease of its own, in
about 1 s, that it was cut off.

**Fix.** Such a client says so when it releases the lease. For the next 10 s, the leader answers a client that is due for a lease with a block whose storage servers it must probe first.
The probes run in parallel and outside the queue. Meanwhile a client that has not probed does not replace a combiner, which can apply its operation instead.

**Rejected.** Electing in FIFO order, or remembering failed sessions: each cut-off client would still block the file once, for 50 s in all.

**Cost.** Two more round trips for a lease on that file during those 10 s. Clients that use the relay do not probe, and neither do those of earlier releases.

**Test.** `TestCutOffClientsDoNotBlockLog`.
