# core2: timeouts of 1 s between metadata servers never succeed on a slow link

**Found by** a model testing the core. It showed the first symptom, a regression of the quota shares, and suspected the others.

**Symptoms.** With a round trip of 600 ms to one metadata server, no file under a new quota could grow, and that server never voted again after a restart.
At 1.1 s, the blocks of deleted files also stayed in use. `ReplaceMember` took such a running server for a stopped one.

**Cause.** The quota's fence, the rejoin survey with its barrier, the delivery of tombstones and the queries of other shards each had 1 s, for one to three round trips, and the check of `ReplaceMember` 500 ms. Every retry had the same timeout.

**Fix.** `Node.ExtendTimeout` adds round trips, usually four, to the farthest responsive metadata server, of at most 2 s each. The fence also has 5 s, because it now goes only to shards that have just answered a read.

**A second cause.** At 1.1 s the test of the tombstones still failed in about one run of five. The distant server tried to take its shard back every 9 s, and each election timed out. No term
lasted for the 10 s of grace. A server now takes no group over from a leader that is 600 ms or more away. A first guess, that it won and then handed the shard over again, was wrong.

**Rejected, reasoned only.** Longer fixed timeouts, or ones that double, would let a shard without a quorum delay the others' work on every network.

**Cost.** While one server is distant, a shard without a quorum delays these steps by four round trips more. Under a new quota, the first appends took 7 to 9 s in one run of the reproduction script, and 15 to 16 s in a later one on a busier machine.

**Tests.** `TestQuotaIsDividedOverSlowLinks`, `TestDistantServerRejoins`, `TestDistantRunningServerIsNotReplaced`, `TestShardStaysWithNearbyLeader` and `TestTombstonesReachDistantShard`. The other users of `queryShard` have no test of their own.

**Wrong guess.** A case with syncs of 1.1 s on every metadata server was meant to show the fence's timeout too. It also failed without a quota, in both of two runs, so it was dropped.
