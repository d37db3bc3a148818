# elect1: the ordered election sometimes takes up to 2.5 s

**Found** by `TestShardsOfFailedLeaderAreSpreadPromptly` in about 3% of its hung and loaded cases under the race detector. It was first marked as a known bug without a trace.

**Cause,** from Raft's debug log of failing runs. Each follower counts its turn from its own loss of the leader, and those differ by more than the 2 ticks between turns: by the last heartbeat, and by when its pool
gives the connection up. So two followers with the whole log campaigned in one tick. The one of the worse rank granted the other's pre-vote, but went on with its own, and the two other voters granted both.
The votes split 2 to 2, and Raft's random timeout followed. [The rule against split votes](../split-votes.md) sufficed only for three voters.

The trace showed a second fault: a follower that loses the leader early wastes its only turn, because the others still ignore pre-votes.

**Fix.** A pre-candidate that has granted another's pre-vote ignores its own grants, and campaigns again 2 ticks later if no term has begun (`postponeCampaign`). A successor repeats its pre-vote in each tick until
15 ticks after its last contact, when all followers have lost the leader. Both only drop or repeat pre-votes, so safety is unaffected.

**Cost.** Up to 10 more rounds of pre-votes per follower and failover. A first successor that can send but not receive delays the others until the 15th tick.

**Tests.** `TestSimultaneousCampaignsOfTwoInFiveDoNotSplit` and `TestFirstSuccessorWinsAlthoughItLosesLeaderEarly` failed in each run before. The first test has its strict check again.
