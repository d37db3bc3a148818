package consensus

// Only a group's leader can give a restarted or new replica its vote. If the link between them is broken, the leader
// hands over to a voter that reaches that learner, which then joins as usual. Safety does not depend on who leads.

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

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
			g.clearJoinedLearner()
			switch learner, successor := g.findUnreachableLearner(statuses); {
			case learner == nil:
				delete(detectionTimes, g)
			case detectionTimes[g].IsZero():
				detectionTimes[g] = time.Now()
			case time.Since(detectionTimes[g]) >= unreachableLearnerDelay && time.Since(transferTimes[g]) >= learnerTransferInterval:
				if g.transferForReachability(successor, "a server without a vote", []string{learner.name}) {
					transferTimes[g] = time.Now()
					g.unreachableLearner.Store(learner)
				}
			}
		}
	}
}

// findUnreachableLearner returns a running server that lacks its vote and does not answer this leader, and a successor
// that it answers. The groups share the results of the calls in statuses.
func (g *Group) findUnreachableLearner(statuses map[forwardingRoute]*wire.ConsensusStatus) (learner, successor *peer) {
	for _, silent := range g.listSilentServers() {
		successors := g.listSuccessors()
		for _, index := range rand.Perm(len(successors)) { // A fixed choice could lose every election.
			route := forwardingRoute{proxy: successors[index], target: silent.peer}
			if _, isKnown := statuses[route]; !isKnown {
				statuses[route] = g.node.queryMembersThrough(route.proxy, []string{silent.name})[silent.name]
			}
			if status := g.findReplicaStatus(statuses[route]); status != nil && (!status.Voter || !silent.isVoter) && g.canKeepLeadership(route.proxy) {
				return route.target, route.proxy
			}
		}
	}
	return nil, nil
}

// findReplicaStatus returns nil if status is nil, or its server has no replica of the group.
func (g *Group) findReplicaStatus(status *wire.ConsensusStatus) *wire.RaftGroupStatus {
	if groups := status.GetGroups(); int(g.index) < len(groups) && !groups[g.index].Absent {
		return groups[g.index]
	}
	return nil
}

// listSilentServers returns copies of the followers that are assigned the group and do not respond. It returns none on a follower.
func (g *Group) listSilentServers() (silent []follower) {
	if !g.isLeader() || !g.lock() {
		return nil
	}
	defer g.mutex.Unlock()
	for _, f := range g.followers {
		if g.isAssignedTo(f.peer) && !g.isResponding(f.contact.raftID) && g.node.isUnresponsive(f.peer) {
			silent = append(silent, *f)
		}
	}
	return silent
}

// canKeepLeadership is false if successor would lose the election, or stop a shard and hand the group back.
func (g *Group) canKeepLeadership(successor *peer) bool {
	lostGroups := g.node.listGroupsWithoutMajority(g.node.listMembersUnreachableFrom(successor))
	if g.index == 0 {
		return len(lostGroups) == 0
	}
	return !slices.Contains(lostGroups, int(g.index)) && g.checkLocked(func() bool { return g.findFollower(successor.id).followsClusterGroup })
}

// isAwaitingLearnerForQuorum reports whether every quorum needs this leader's disk until a responding learner votes. A transfer
// away from that disk would then speed up no commit, and the successor may not reach the learner. A write gets two syncs of
// the length that isSuccessor accepts. A slower disk commits no barrier in time, and only the term's end permits a survey.
func (g *Group) isAwaitingLearnerForQuorum() bool {
	otherVoterCount, hasLearner := 0, false
	for _, f := range g.followers {
		if f.isVoter && g.isResponding(f.id) {
			otherVoterCount++
		}
		hasLearner = hasLearner || f.isVoter && f.learnerID != raft.None && g.isResponding(f.learnerID)
	}
	return hasLearner && otherVoterCount <= g.voterCount/2 && g.getWriteAge() < 2*stalledWriteTicks
}

// clearJoinedLearner permits takeovers again once this server reaches unreachableLearner and that votes. An earlier one
// would interrupt its catch-up, which can take any time.
func (g *Group) clearJoinedLearner() {
	learner := g.unreachableLearner.Load()
	if learner == nil {
		return
	}
	if g.isAssignedTo(learner) {
		if g.node.isUnresponsive(learner) {
			return
		}
		ctx, cancel := context.WithTimeout(g.node.ctx, reachabilityTimeout)
		defer cancel()
		statuses := g.node.QueryMembers(ctx, func(name string) bool { return name == learner.name })
		if !g.findReplicaStatus(statuses[learner.name]).GetVoter() {
			return
		}
	}
	g.unreachableLearner.Store(nil)
}

func (g *Group) isAssignedTo(p *peer) bool {
	return slices.Contains(getAssignment(g.node.GetTopology(), g.index).GetServers(), p.name)
}
