package consensus

// A survey needs every holder because an earlier incarnation of this server may have voted or acknowledged entries. That
// is impossible in a group that was added after this incarnation started, so there the reports of a majority suffice.

import (
	"context"
	"time"

	"github.com/blindfs/blindfs/internal/server/kv"
)

// findFirstNewGroup sets rejoinState.firstNewGroup from a linearizable read. The disk's topology may be outdated.
func (n *Node) findFirstNewGroup() {
	for g := n.Group(0); ; {
		if g.checkLocked(g.rejoiner.hasRejoined) {
			ctx, cancel := context.WithTimeout(n.ctx, surveyTimeout)
			err := g.Read(ctx, func(kv.Reader) error { return nil })
			cancel()
			if err == nil {
				n.rejoin.firstNewGroup.Store(uint32(len(n.GetTopology().Groups)))
				return
			}
		}
		select {
		case <-time.After(maxSurveyInterval):
		case <-n.ctx.Done():
			return
		}
	}
}

// isOfNewGroup reports whether this server's replica of g is certainly its first one. A move can have deleted a
// replica, and a recovery can have lost the topology that added g.
func (s survey) isOfNewGroup(g *Group) bool {
	first := g.node.rejoin.firstNewGroup.Load()
	if first == 0 || g.index < first || len(s.view.Forks) > 0 || s.isOfAllPeers {
		return false
	}
	return s.view.Groups[g.index].Version == 0 || !g.replica.wasRetired.Load() && !s.hasEntries(g)
}

// hasEntries reports whether a peer's log of g shows that the group has had a leader. That may be the server which did
// not answer, and a new term would depose it.
func (s survey) hasEntries(g *Group) bool {
	for _, response := range s.responses {
		if response.Groups[g.index].LastIndex > 0 {
			return true
		}
	}
	return false
}
