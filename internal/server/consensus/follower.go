package consensus

import (
	"cmp"
	"maps"
	"slices"

	"go.etcd.io/raft/v3"

	"github.com/blindfs/blindfs/internal/protocol/wire"
)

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
	// isLagging and followsClusterGroup are from the last heartbeat response.
	isLagging, followsClusterGroup bool
	// writeTicks is from the last message with hasWriteTicks.
	writeTicks uint64
	// deferredAppend and deferredHeartbeat wait for runDeferredSends.
	deferredAppend, deferredHeartbeat *wire.RaftMessage
}

type contact struct{ raftID, tickCount uint64 }

// getFollower adds p if need be, because a leader or a candidate can be missing from a lagging replica's configuration.
func (g *Group) getFollower(p *peer) *follower {
	f := g.findFollower(p.id)
	if f == nil {
		f = &follower{peer: p}
		g.followers = append(g.followers, f)
	}
	return f
}

// findFollower returns the follower that has the given member or learner ID, or nil.
func (g *Group) findFollower(id uint64) *follower {
	for _, f := range g.followers {
		if id != raft.None && (id == f.id || id == f.learnerID) {
			return f
		}
	}
	return nil
}

// addFollowers follows raftMembers. It starts with the servers after this one, so that the servers' quorums differ.
func (g *Group) addFollowers() {
	self := g.node.self.id
	for _, p := range slices.SortedFunc(maps.Values(g.raftView.peers), func(a, b *peer) int { return cmp.Compare(a.id-self, b.id-self) }) {
		if _, isMember := g.raftMembers[p.id]; isMember {
			g.getFollower(p)
		}
	}
	for _, f := range g.followers {
		f.isVoter = g.raftMembers[f.id]
	}
}
