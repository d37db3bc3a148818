# sim6: a leaving leader keeps choosing a successor that cannot win

**Found by** a model running the simulation with lasting faults. Seed 88 failed in 8 of 8 replays. It was not tried on real processes.

**Symptom.** The cluster group was moving away from its leader, and its preferred new server reached only that leader. A crashed client's lock lasted until the links recovered.

**Cause.** Every 3 s the leader handed over to the first eligible server, which got two of four votes. The old leader then won again, so no term lasted long enough to
expire a session (rec5). In a shard, another server takes over by its rank after 1 s; in the cluster group that takes 6 s.

**Fix.** The leader tries each eligible successor in turn.

**Cost.** None.

**Test.** `TestLeavingLeaderTriesAnotherSuccessor` failed in 10 of 10 runs before.
