# vote1: one aborted transfer left a shard stopped for 5 minutes

**Found by** a model testing the fix of [term3](term3-two-slow-links.md).

**Symptom.** The cluster group's leader had slow links to a shard, and its successor needed 700 ms to acknowledge the last entry. Raft aborted the transfer after 600 ms.
Calls to the shard still failed long after the successor had recovered.

**Cause.** The cooldown of 5 minutes started with the call of `TransferLeader`, whether or not that took effect.

**Fix** (`consensus/reachability.go`). While the server still leads in the term of its transfer, it waits only 5 s before the next.

**Cost.** Each aborted transfer keeps the cluster group from accepting proposals for 600 ms, about every 7 s while the shard is cut off.

**Still open.** Transfers can fail for as long as the successor stays that slow and the group is busy. A former leader that gets the group back
within the 5 minutes, as by a `drain` of its successor, keeps it.

**Tests.** `TestAbortedTransferForSlowLinksIsRepeated` drops two `MsgTimeoutNow`, and failed before. A first version with a slow successor passed without the fix.
On real processes, the reproduction script failed in one run before. In two runs after, the second transfer succeeded 7 s after the first.
`TestBusyClusterGroupMovesToSlowSuccessor` and `TestClusterGroupMovesAwayFromSlowLinksAgain` are expected to fail, and did in 10 and 9 of 10 runs.
