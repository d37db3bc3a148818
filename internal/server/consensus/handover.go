package consensus

import (
	"math/rand/v2"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"
)

// handoverTicks is how long a leader tolerates a stale replica of group 0 on its server, and the
// interval between its attempts to transfer the leadership.
const handoverTicks = 20

// tickHandover moves leaderships off a server whose replica of group 0 is stale, as while it awaits a
// snapshot or cannot reach its leader. The leader of any other group reads that replica, and serves no request without it.
func (t *leadershipTransfer) tickHandover() {
	g := t.group
	if g.index == 0 {
		g.node.isFirstGroupStale.Store(!g.health.hasLeaderContact() || !g.isLeader() && g.appliedIndex < g.health.commitSamples[0])
		return
	}
	if !g.isLeader() || !g.node.isFirstGroupStale.Load() {
		t.staleTickCount = 0
		return
	}
	if t.staleTickCount++; t.staleTickCount%handoverTicks != 0 {
		return
	}
	// If group 0 has no leader at all, every replica of it is equally unreadable and a transfer gains nothing.
	hasFirstGroupLeader := g.node.Group(0).health.hadLeaderContact.Load()
	var candidateIDs []uint64
	g.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if !progress.IsLearner && progress.State == tracker.StateReplicate && progress.Match >= g.health.commitSamples[0] && t.canLead(id) &&
			(hasFirstGroupLeader || g.replicator.findFollower(id).followsClusterGroup) {
			candidateIDs = append(candidateIDs, id)
		}
	})
	if len(candidateIDs) > 0 {
		// A fixed choice could alternate between two stale servers.
		g.raft.TransferLeader(candidateIDs[rand.IntN(len(candidateIDs))])
	}
}

// canLead reports whether a peer responds and has applied its log. A leader serves no request until it has.
func (t *leadershipTransfer) canLead(id uint64) bool {
	return t.group.replicator.isResponding(id) && !t.group.replicator.findFollower(id).isLagging
}
