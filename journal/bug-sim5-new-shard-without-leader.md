# sim5: a new shard has no leader while one link is slow (partly open)

**Found by** a model running the simulation with lasting faults. Seed 1184 failed in every replay. It was not tried on real processes.

**Symptom.** One link between two of five metadata servers had a round trip of 5 s, while shards were added and moved. A new shard with replicas at both
ends of that link elected no leader until the link recovered. Meanwhile every `CreateSnapshot` failed after 30 s.

**Cause.** Once a new shard has moved, its first election waits for a survey of every holder ([meta9](bug-meta9-added-shard-without-leader.md)). The survey's timeout was a fixed 1 s.

**Fix.** Since [core2](bug-core2-fixed-timeouts-on-slow-links.md), that timeout grows with the round trip, up to 9 s. The seed passed 21 of 21 runs, and failed 3 of 3 with only that timeout set back.

**Open.** Every holder is still needed. At a round trip of 12 s, a snapshot failed in 11 of 25 runs if a drain followed the addition, and in none of 25 without the drain.

**Tests.** `TestMovedNewShardElectsLeaderBesideSlowLink` runs the seed. `TestMovedNewShardElectsLeaderBesideUnusableLink` shows the open part.
