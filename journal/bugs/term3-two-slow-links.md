# term3: two slow links of the cluster group's leader stop a shard

**Found by** a model testing the fix of [order1](order1-two-broken-links.md).

**Symptom.** With five servers and three replicas, the leader's links to two holders of a shard had a delay of 0.8 s or a rate of 100 kbit/s. Calls to that shard failed after 30 s.

**Cause.** Those holders got their read indices of the cluster group too late, but only silent members counted as unreachable.

**Fix** (`consensus/reachability.go`). The leader also compares links if no majority of a shard reports a current replica of the cluster group. It then counts every member that takes over 1 s to answer.
After such a transfer, the server makes no other of that kind for 5 minutes, and does not take the group back.

**Failed attempt.** Without those 5 minutes, the simulation had 12 to 15 elections in 2 minutes at a low rate, because the links are congested only while their server leads. With jitter on the links of
all voters it had 21 to 30. It now has 1 and 3.

**Cost.** Such jitter caused no election before, and now about one per voter in 5 minutes. The preferred leader returns up to 5 minutes after its links have recovered.

**Still open.** The shard stops if the links of every voter are slow. It also does for up to 5 minutes if the former leader is elected again.

**Tests.** `TestClusterGroupMovesAwayFromSlowLinks` failed before, and `TestJitterMovesClusterGroupOncePerVoter` bounds the elections. On real processes, 2 of 3 runs had failed calls before, and none of 3 after.
