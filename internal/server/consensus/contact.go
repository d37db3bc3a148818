package consensus

import "sync/atomic"

const (
	// contactProbeTicks is the longest time for which a follower requests no read index. Heartbeats show neither that
	// its own messages arrive, nor the leader's commit index.
	contactProbeTicks = 20
	// unconfirmedReadTicks is the wait for a read index after which the leader counts as unreachable.
	unconfirmedReadTicks = 2 * electionTicks
)

// contactState tells whether a replica still follows its group. One that has lost only the link to the leader stays
// stale for as long as that lasts, while the group goes on.
type contactState struct {
	// lastConfirmationTick is when a read index last arrived.
	lastConfirmationTick uint64
	// unconfirmedTickCount counts the ticks since then at which a read waited for its index.
	unconfirmedTickCount int
	// wasConfirmationLate keeps a replica behind a congested link out of contact between its late answers.
	wasConfirmationLate bool
	// hadLeaderContact is the result of hasLeaderContact at the last tick. It is read without the lock.
	hadLeaderContact atomic.Bool
}

// hasLeaderContact reports whether this replica leads, or has heard from the leader within an election timeout and gets
// its answers. Raft does not tell: a replica without a vote keeps its leader for ever.
func (g *Group) hasLeaderContact() bool {
	current := g.leadership.Load()
	if current.isLeader || current.leader == nil {
		return current.isLeader
	}
	leader := g.findFollower(current.leader.id)
	return leader != nil && g.tickCount-leader.contact.tickCount <= electionTicks && !g.isConfirmationLate()
}

func (g *Group) isConfirmationLate() bool {
	return g.unconfirmedTickCount > unconfirmedReadTicks || g.wasConfirmationLate
}

func (g *Group) recordConfirmation() {
	g.wasConfirmationLate = g.unconfirmedTickCount > unconfirmedReadTicks
	g.lastConfirmationTick, g.unconfirmedTickCount = g.tickCount, 0
}

func (g *Group) tickContact() {
	if g.requestedBatch != nil {
		g.unconfirmedTickCount++
	}
	if current := g.leadership.Load(); current.isLeader {
		g.recordConfirmation()
	} else if current.leader != nil && (g.wasConfirmationLate || g.tickCount-g.lastConfirmationTick >= contactProbeTicks) {
		g.joinReadBatch()
	}
	g.hadLeaderContact.Store(g.hasLeaderContact())
}
