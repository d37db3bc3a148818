# elect2: two leaders hand their shards to the same server

**Found** by a model, [at full size](../full-size-time.md#at-the-limits). After a leader's kill, both winners handed over to the leader of group 0 within 0.1 s. It then led three shards, and fell 7.5 s behind.

**Cause.** Each leader compared counts that did not include the other's decision. And group 0 counted for nothing, so its leader, which has one shard fewer, was also as likely as any other to get the second shard.

**Fix** (`consensus/shard_offer.go`). A leader first offers the shard in its heartbeats. The receiver orders the offers, and reports to each leader a count that includes the earlier ones. The leader decides again with that count.
The preferred leader of group 0 counts half a shard more, in handovers and in the order of campaigns. The preferred one is used because all servers agree on it while group 0 itself fails over.

**Rejected, by reasoning.** A plan that every leader computes alike blocks behind a shard that cannot move. An invitation by the underloaded server needs the counts of leaders, which it cannot know for shards that it does
not hold. A refusal of the transfer itself leaves the shard without commits for an election timeout.

**Measured** in virtual time: 5 servers, 9 shards, random tick phases, 1 to 4 ms of delay, and a leader that fails under load. 100 crashes and 100 hangs each:

| | Before | After |
| --- | --- | --- |
| Two further terms after the elections | 38 | 1 |
| One further term | 23 | 68 |
| The surviving leader of group 0 ends with three shards | 76 | 0 |
| Longest election after a crash; a hang, s | 0.46; 0.86 | 0.46; 0.86 |

Whether this removes the backlog at 40,000 mutations/s is not shown here: one of four survivors still leads three shards.

**Cost.** Such a handover starts a tick later. One field is added to heartbeats.

**Test.** `TestTwoLeadersDoNotHandOverToOneServer` failed in each run before.
