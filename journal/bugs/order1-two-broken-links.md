# order1: two broken links of the cluster group's leader stop a shard

**Found by** a model checking recorded histories.

**Symptom.** With four servers and three replicas, the cluster group's leader was cut from the other two holders of a shard. 7 of 32 appends failed after 30 s, although every group had a quorum.

**Cause.** A shard's leader must follow the cluster group. [The handover](hist1-broken-link.md) needs a member of the shard's quorum that does, and there was none.

**Fix** (`consensus/reachability.go`). A leader of the cluster group that hears no majority of some shard's holders calls all members through each caught-up voter. It transfers the group to one
that misses a proper subset of the shards that it misses itself. So transfers form no cycle, and servers that are down cause none. A server that misses a shard does not take the group back.
Only the choice of the leader changes, and there is no new message or record.

**Rejected, reasoned only.** Forwarding Raft messages would cover every connected network, but snapshots and the rejoin protocol would have to be checked again. Counting slow members as
unreachable could restart the transfer of a snapshot for ever. Judging the leader's links by heartbeats and the others' by calls would move the group back and forth while a server answers only calls.

**Cost.** One election. While a shard's majority is down, the leader makes a few status calls per second, and the cluster group does not return to its preferred leader.

**Still open.** No transfer happens if no voter reaches a majority of the shard, although a minority can suffice. Nor does one if the links refuse only the connections of one side. For slow links, see [term3](term3-two-slow-links.md).

**Tests.** `TestClusterGroupMovesToServerThatReachesEveryShard` and `TestShardWithoutQuorumMovesNoClusterGroup`. `TestShardWorksIfNoVoterOfClusterGroupReachesItsMajority` is expected to fail.
On real processes, 32 of 32 appends succeeded in both runs.
