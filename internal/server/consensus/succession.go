package consensus

// A follower that has lost its leader campaigns in an order that all followers compute alike, instead of at a random time.
// So the least loaded server that has the whole log wins, and the groups of a failed server are spread. Raft's random
// timeouts take over if that fails. Safety does not depend on when elections happen (journal/election-order.md).

import (
	"cmp"
	"maps"
	"slices"

	"go.etcd.io/raft/v3"

	"github.com/blindfs/blindfs/internal/protocol/rpc"
)

const (
	// disconnectedTicks is the silence after which a leader is lost if the connection to it has failed too, as after the end of its process.
	disconnectedTicks = 2 * heartbeatTicks
	// campaignStepTicks separates the campaigns of two successors. The servers' ticks differ in phase by up to one.
	campaignStepTicks = 2
	// unanimousLossTicks is the silence after which the other followers have lost the leader too. Until then, one whose
	// connection has not failed, or that got a later heartbeat, ignores pre-votes.
	unanimousLossTicks = electionTicks + heartbeatTicks + 1
)

// checkLeaderLoss precedes Raft's tick, and so its earliest timeout.
func (e *elector) checkLeaderLoss() {
	g := e.group
	current := g.leadership.Load()
	if current.isLeader || current.leader == nil || !g.configurator.raftMembers[g.rejoiner.getRaftID()] {
		return
	}
	contactTick := g.replicator.getFollower(current.leader).contact.tickCount
	silentTicks := g.tickCount - contactTick
	if silentTicks <= g.scaleTicks(electionTicks-1) && (silentTicks < g.scaleTicks(disconnectedTicks) || !g.node.isUnresponsive(current.leader)) {
		return
	}
	_ = g.raft.ForgetLeader() // It now grants pre-votes. The first successor waits one tick for the others to do so too.
	g.drainRaft()
	order := g.node.getSuccessorIndex(g, current.leader)
	e.successionTick, e.successionTerm = g.tickCount+g.scaleTicks(uint64(1+campaignStepTicks*order)), g.term
	e.successionEndTick = contactTick + g.scaleTicks(unanimousLossTicks)
}

// tickSuccession reports whether Raft's election timeout is suspended until this replica's last ordered campaign.
func (e *elector) tickSuccession() bool {
	g := e.group
	e.checkLeaderLoss()
	if e.successionTick == 0 || g.softState.Lead != raft.None || g.term != e.successionTerm {
		e.successionTick, e.successionEndTick = 0, 0
		return false
	}
	if g.tickCount >= e.successionTick && !e.isYielding() {
		if e.successionTick = g.tickCount + g.scaleTicks(1); e.successionTick > e.successionEndTick {
			e.successionTick = 0
		}
		_ = g.raft.Campaign()
	}
	return true
}

func (n *Node) isUnresponsive(p *peer) bool {
	return p != n.self && n.config.Pool.GetServerStatus(p.getAddress(), rpc.RoleMeta).Unresponsive
}

// getSuccessorIndex returns how many servers campaign for g before this one. Each earlier shard of lostLeader counts for its
// first successor. Only a tick may call it.
func (n *Node) getSuccessorIndex(g *Group, lostLeader *peer) int {
	shardCounts := maps.Clone(n.health.shardCounts)
	for _, earlier := range n.getGroups() {
		if earlier.index == 0 || earlier.index >= g.index || earlier.transfer.expectedLeader != lostLeader {
			continue
		}
		if successors := n.listSuccessors(earlier.index, lostLeader, shardCounts); len(successors) > 0 {
			shardCounts[successors[0]]++
		}
	}
	successors := n.listSuccessors(g.index, lostLeader, shardCounts)
	if index := slices.Index(successors, n.self.name); index >= 0 {
		return index
	}
	return len(successors)
}

// listSuccessors returns the other responsive servers of a group by rank, and those of a shard first by their loads.
func (n *Node) listSuccessors(group uint32, lostLeader *peer, shardCounts map[string]int) []string {
	names := slices.DeleteFunc(slices.Clone(getAssignment(n.GetTopology(), group).GetServers()), func(name string) bool {
		member := n.findMember(name)
		return member == nil || member == lostLeader || n.isUnresponsive(member)
	})
	if group != 0 {
		slices.SortStableFunc(names, func(a, b string) int {
			return cmp.Compare(getLoad(shardCounts[a], n.isPreferredByFirstGroup(a)), getLoad(shardCounts[b], n.isPreferredByFirstGroup(b)))
		})
	}
	return names
}
