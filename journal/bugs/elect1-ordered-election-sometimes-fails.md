# elect1: the ordered election sometimes takes up to 2.5 s

**Found** by `TestShardsOfFailedLeaderAreSpreadPromptly` in one CI run with the race detector, and then in 3 of 400 such cases. It did not show in 175 runs of the whole test without the detector.

**Trigger.** A leader is isolated just after it has sent an entry. The shard with that entry elects after 1.3 to 2.5 s, where the test allows 0.95 (12 of 417 further runs of that case).

**Cause.** Not traced. The time fits a failure of [the ordered campaigns](../election-order.md), after which Raft's random timeout takes over.

**Open.** No fix was tried. The test keeps its limit, and marks it as an intermittent failure for a hung and loaded leader.
