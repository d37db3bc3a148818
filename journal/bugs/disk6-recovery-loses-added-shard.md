# disk6: a recovery loses added shards, and storage servers keep waiting for them

**Found by** a model testing the recovery fixes.

**Symptom.** `force-rejoin` continued from a server that had missed `cluster resize --shards`. The cluster stayed unhealthy until the storage servers restarted, and the lost shards' blocks were never erased.

**Cause.** A storage server only ever added followers of change feeds, and left a fragment of an unknown shard pending.

**Fix.** A map with a new recovery number replaces the followers of all added shards, because a later `resize` reuses their numbers, and marks every group unreconciled. A fragment of
a shard that is not open is garbage only if a linearizable read of the topology, made after the fragment was listed, lacks that shard.

**Rejected.** The placement map alone is no proof. A recovery can lose the map that opened a shard and keep the shard with its files, so erasing by the map would lose data. A model that read the code saw that a move
could end without that shard's blocks too, so after a recovery, moves wait until every shard of the topology is open.

**Cost.** After a recovery of the cluster group, storage servers replay the added shards' feeds and compare every group's digest.

**Tests.** `TestRecoveryLosesAddedShards`, also with storage servers that see no map between the loss and the next `resize`, `TestOnlyShardOutsideTopologyCountsAsLost` and `TestMoveAfterRecoveryWaitsForEveryShard`.
