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
// snapshot. The leader of any other group reads that replica, and serves no request without it.
func (g *Group) tickHandover() {
	if g.index == 0 {
		// Without a leader every replica of group 0 is equally unreadable, so a transfer gains nothing.
		isFollower := g.leadership.Load().leader != nil && !g.isLeader()
		if isFollower && g.tickCount%handoverTicks == 0 {
			g.joinReadBatch() // Heartbeats do not carry the leader's commit index, but a read index does.
		}
		g.node.isFirstGroupStale.Store(isFollower && g.appliedIndex < g.commitSamples[0])
		return
	}
	if !g.isLeader() || !g.node.isFirstGroupStale.Load() {
		g.staleTickCount = 0
		return
	}
	if g.staleTickCount++; g.staleTickCount%handoverTicks != 0 {
		return
	}
	var candidateIDs []uint64
	g.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if !progress.IsLearner && progress.State == tracker.StateReplicate && progress.Match >= g.commitSamples[0] && g.isResponding(id) {
			candidateIDs = append(candidateIDs, id)
		}
	})
	if len(candidateIDs) > 0 {
		// A fixed choice could alternate between two stale servers.
		g.raft.TransferLeader(candidateIDs[rand.IntN(len(candidateIDs))])
	}
}
