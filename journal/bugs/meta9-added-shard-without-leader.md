# meta9: an added shard waits for a failed server

**Found by** a model testing the metadata servers. One of five was killed as `cluster resize --shards` committed, and snapshots failed until it returned.

**Cause.** A new replica joined as a restarted one does, by a survey that every holder must answer.

**Fix.** After its start, a server reads the number of groups linearizably. No earlier incarnation can have voted in a group that is added later, so there the reports of a majority suffice.
The topology on its disk could not prove that, because the disk may be old.

**Left.** Every holder is still needed by a server that has restarted since the shard was added, once the shard has moved, and in a cluster whose topology a recovery has forked. The models do not cover the new rule.

**Test.** `TestAddedShardsElectLeadersWithoutFailedServer`.
