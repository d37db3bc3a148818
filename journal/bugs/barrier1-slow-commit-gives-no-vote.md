# barrier1: a restarted server got no vote while commits took over 1 s

**Found by** a model testing its fix of [survey3](survey3-repeated-transfers-to-slow-disk.md) with several sync times.

**Symptom.** Of three metadata servers, the second restarted while the third's syncs took 1.2 s. The third was killed 30 s later, and every call failed. Release 3236469 fails too.

**Cause.** The request for a barrier shared the survey's timeout of 1 s. The leader committed each barrier after its caller had given up.

**Fix** (`consensus/rejoin.go`). The request has its own timeout of 10 s, and the survey stops waiting for it as before. The rule of the barrier is unchanged: a response counts only for the
learner ID that requested it, and only while that replica has no vote.

**Cost.** Up to ten requests of a rejoining replica can be in flight. A barrier whose commit takes over 10 s still gives no vote. `TestServerRegainsVoteIfBarrierOutlastsItsTimeout` shows that as a known bug, with a follower's syncs of 11 s; with 8 s the server got its vote.

**Test.** `TestServerRegainsVoteBesideSlowDisk` failed before. On real processes, the case failed before and passed after, in one run each.
