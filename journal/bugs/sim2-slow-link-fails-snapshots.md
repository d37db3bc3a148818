# sim2: no snapshot succeeds while one metadata server is distant

**Found by** a model running the simulation with lasting faults (seed 243 of its first version).

**Symptom.** With a round trip of 0.7 s between one shard's leader and the other metadata servers, `CreateSnapshot` failed after 30 s. Each of its
attempts blocked the volume's changes for 1 s. Every group had a quorum.

**Cause.** A shard ends a freeze by itself after 1 s, in case the coordinator has failed. From the freeze of the first shard to the cut of the last,
the steps need about two round trips. The server keeps its shard until a round trip takes 1 s.

**Fix.** A shard's leader doubles its timeout for each freeze that it has ended in the last 30 s, up to 4 s. Safety never depended on that timer.

**Rejected.** A timeout in the request, from the time of the probe step, needs a new field and a feature level. Handing shards over at a shorter
round trip would not help a cluster whose servers are all far apart.

**Cost.** If coordinators fail twice or more within 30 s, writers pause for up to 2 s and then 4 s, instead of 1 s.

**Test.** `TestSnapshotsSucceedWithOneDistantServer`.
