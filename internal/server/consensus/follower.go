package consensus

import (
	"cmp"
	"maps"
	"slices"

	"go.etcd.io/raft/v3"

	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// replicator tracks the replicas on the peers, and decides when each is sent its messages.
type replicator struct {
	group *Group
	// The order of followers breaks the ties of getPriority.
	followers []*follower
}

// follower is what a replica knows of the same group's replica on a peer. Most of it matters only to a leader.
type follower struct {
	*peer
	isVoter bool
	// learnerID is the peer's learner ID in this replica's Raft configuration, or zero.
	learnerID uint64
	// candidateIncarnation is the incarnation of the last vote request.
	candidateIncarnation uint64
	// contact describes the last message from the peer, and probe the last entries that were sent to it.
	contact contact
	probe   appendProbe
	// replicaHealth is from the last heartbeat response.
	replicaHealth
	// attemptTick is when this replica last handed the group to the peer, or 0.
	attemptTick uint64
	// deferredAppend and deferredHeartbeat wait for roundScheduler.sendDeferred.
	deferredAppend, deferredHeartbeat *wire.RaftMessage
}

type contact struct{ raftID, tickCount uint64 }

// getFollower adds p if need be, because a leader or a candidate can be missing from a lagging replica's configuration.
func (r *replicator) getFollower(p *peer) *follower {
	f := r.findFollower(p.id)
	if f == nil {
		f = &follower{peer: p}
		r.followers = append(r.followers, f)
	}
	return f
}

// findFollower returns the follower that has the given member or learner ID, or nil.
func (r *replicator) findFollower(id uint64) *follower {
	for _, f := range r.followers {
		if id != raft.None && (id == f.id || id == f.learnerID) {
			return f
		}
	}
	return nil
}

// addFollowers follows raftMembers. It starts with the servers after this one, so that the servers' quorums differ.
func (r *replicator) addFollowers() {
	g := r.group
	self := g.node.self.id
	for _, p := range slices.SortedFunc(maps.Values(g.configurator.raftView.peers), func(a, b *peer) int { return cmp.Compare(a.id-self, b.id-self) }) {
		if _, isMember := g.configurator.raftMembers[p.id]; isMember {
			r.getFollower(p)
		}
	}
	for _, f := range r.followers {
		f.isVoter = g.configurator.raftMembers[f.id]
	}
}

// isResponding reports whether a peer has used the Raft ID id within the last two election timeouts.
func (r *replicator) isResponding(id uint64) bool {
	return slices.ContainsFunc(r.followers, func(f *follower) bool {
		return f.contact.raftID == id && r.group.tickCount-f.contact.tickCount <= r.group.scaleTicks(2*electionTicks)
	})
}
