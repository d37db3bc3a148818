# sim5: a new shard has no leader while one link is slow

**Found by** a model running the simulation with lasting faults. Seed 1184 failed in every replay. It was not tried on real processes.

**Symptom.** One link between two of five metadata servers had a round trip of 5 s, while shards were added and moved. A new shard with replicas at both
ends of that link elected no leader until the link recovered. Meanwhile every `CreateSnapshot` failed after 30 s.

**Cause.** Once a new shard has moved, its first election waits for a survey of every holder ([meta9](meta9-added-shard-without-leader.md)). The survey's timeout was a fixed 1 s.

**Fix.** Since [core2](core2-fixed-timeouts-on-slow-links.md), that timeout grows with the round trip, up to 9 s. The seed passed 21 of 21 runs, and failed 3 of 3 with only that timeout set back.

At a round trip of 12 s, a snapshot still failed in 11 of 25 runs if a drain followed the addition. A move mattered only because it can delete a replica, and a server knows whether
it has retired one since it started. If it has not, it has forgotten nothing, and the reports of a majority suffice. They must show no entry: otherwise the server that does not
answer may be the leader, and a new term would depose it.

**Limits.** A server that has restarted since the shard was added needs every holder, as after any restart. The models do not cover the rule.

**Tests.** `TestMovedNewShardElectsLeaderBesideSlowLink` runs the seed. `TestMovedNewShardElectsLeaderBesideUnusableLink` now passed 30 of 30 runs.
`TestDeletedReplicasDoNotMakeAddedGroupNew` checks that servers which have deleted their replicas elect nobody.
