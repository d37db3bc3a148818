# sim5: a new shard has no leader while one link is slow (open)

**Found by** a model running the simulation with lasting faults. Seed 1184 failed in every replay. It was not tried on real processes.

**Symptom.** One link between two of five metadata servers had a round trip of 5 s, while shards were added and moved. A new shard with replicas at both
ends of that link elected no leader until the link recovered. Meanwhile every `CreateSnapshot` failed after 30 s.

**Cause.** Not confirmed. It fits what [meta9](bug-meta9-added-shard-without-leader.md) left: once a new shard has moved, its first election waits for a survey of every holder.

**Test.** `TestMovedNewShardElectsLeaderBesideSlowLink`.
