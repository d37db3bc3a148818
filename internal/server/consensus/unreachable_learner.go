package consensus

// Only a group's leader can give a restarted or new replica its vote. If the link between them is broken, the leader
// hands over to a voter that reaches that learner, which then joins as usual. Safety does not depend on who leads.

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/blindfs/blindfs/internal/base/periodic"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

const (
	// unreachableLearnerDelay outlasts the time that a leader takes to reconnect to a restarted server.
	unreachableLearnerDelay = 3 * time.Second
	// learnerTransferInterval is the least time between one server's transfers of one group.
	learnerTransferInterval = 30 * time.Second
)

type forwardingRoute struct{ proxy, target *peer }

func (n *Node) runLearnerChecks() {
	detectionTimes, transferTimes := map[*Group]time.Time{}, map[*Group]time.Time{}
	for range periodic.Ticks(n.ctx, reachabilityInterval) {
		statuses := map[forwardingRoute]*wire.ConsensusStatus{}
		for _, g := range n.getGroups() {
			g.transfer.clearJoinedLearner()
			switch learner, successor := g.transfer.findUnreachableLearner(statuses); {
			case learner == nil:
				delete(detectionTimes, g)
			case detectionTimes[g].IsZero():
				detectionTimes[g] = time.Now()
			case time.Since(detectionTimes[g]) >= unreachableLearnerDelay && time.Since(transferTimes[g]) >= learnerTransferInterval:
				if g.transfer.transferForReachability(successor, "a server without a vote", []string{learner.name}) {
					transferTimes[g] = time.Now()
					g.transfer.unreachableLearner.Store(learner)
				}
			}
		}
	}
}

// findUnreachableLearner returns a running server that lacks its vote and does not answer this leader, and a successor
// that it answers. The groups share the results of the calls in statuses.
func (t *leadershipTransfer) findUnreachableLearner(statuses map[forwardingRoute]*wire.ConsensusStatus) (learner, successor *peer) {
	for _, silent := range t.listSilentServers() {
		successors := t.listSuccessors()
		for _, index := range rand.Perm(len(successors)) { // A fixed choice could lose every election.
			route := forwardingRoute{proxy: successors[index], target: silent.peer}
			if _, isKnown := statuses[route]; !isKnown {
				statuses[route] = t.group.node.queryMembersThrough(route.proxy, []string{silent.name})[silent.name]
			}
			if status := t.findReplicaStatus(statuses[route]); status != nil && (!status.Voter || !silent.isVoter) && t.canKeepLeadership(route.proxy) {
				return route.target, route.proxy
			}
		}
	}
	return nil, nil
}

// findReplicaStatus returns nil if status is nil, or its server has no replica of the group.
func (t *leadershipTransfer) findReplicaStatus(status *wire.ConsensusStatus) *wire.RaftGroupStatus {
	g := t.group
	if groups := status.GetGroups(); int(g.index) < len(groups) && !groups[g.index].Absent {
		return groups[g.index]
	}
	return nil
}

// listSilentServers returns copies of the followers that are assigned the group and do not respond. It returns none on a follower.
func (t *leadershipTransfer) listSilentServers() (silent []follower) {
	g := t.group
	if !g.isLeader() || !g.lock() {
		return nil
	}
	defer g.mutex.Unlock()
	for _, f := range g.replicator.followers {
		if t.isAssignedTo(f.peer) && !g.replicator.isResponding(f.contact.raftID) && g.node.isUnresponsive(f.peer) {
			silent = append(silent, *f)
		}
	}
	return silent
}

// canKeepLeadership is false if successor would lose the election, or stop a shard and hand the group back.
func (t *leadershipTransfer) canKeepLeadership(successor *peer) bool {
	g := t.group
	lostGroups := g.node.listGroupsWithoutMajority(g.node.listMembersUnreachableFrom(successor))
	if g.index == 0 {
		return len(lostGroups) == 0
	}
	return !slices.Contains(lostGroups, int(g.index)) && g.checkLocked(func() bool { return g.replicator.findFollower(successor.id).followsClusterGroup })
}

// clearJoinedLearner permits takeovers again once this server reaches unreachableLearner and that votes. An earlier one
// would interrupt its catch-up, which can take any time.
func (t *leadershipTransfer) clearJoinedLearner() {
	g := t.group
	learner := t.unreachableLearner.Load()
	if learner == nil {
		return
	}
	if t.isAssignedTo(learner) {
		if g.node.isUnresponsive(learner) {
			return
		}
		ctx, cancel := context.WithTimeout(g.node.ctx, reachabilityTimeout)
		defer cancel()
		statuses := g.node.QueryMembers(ctx, func(name string) bool { return name == learner.name })
		if !t.findReplicaStatus(statuses[learner.name]).GetVoter() {
			return
		}
	}
	t.unreachableLearner.Store(nil)
}

func (t *leadershipTransfer) isAssignedTo(p *peer) bool {
	return slices.Contains(getAssignment(t.group.node.GetTopology(), t.group.index).GetServers(), p.name)
}
