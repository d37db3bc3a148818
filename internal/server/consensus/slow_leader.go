package consensus

// Raft keeps a leader for as long as its messages arrive, however late. So voters that get their read indices late, and
// have fast links to a quorum without the leader, hold an election without waiting for a timeout. It starts with a
// pre-vote, which changes nothing unless a quorum is in that state or has no leader. Safety does not depend on when
// elections happen.

import (
	"math/rand/v2"
	"time"

	"github.com/blindfs/blindfs/internal/base/timing"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
)

const (
	// slowLeaderTicks is how long read indices must be late without interruption before the first attempt.
	slowLeaderTicks = 40
	// replacementIntervalTicks is the least time between attempts. Up to as much is added at random, against split votes.
	replacementIntervalTicks = 10
	// fastLinkTicks is the time within which a voter must answer a ping. It is well below the election timeout.
	fastLinkTicks = 4
	// firstCommitTicks is the time that a term's first entry gets. A leader grants no read index before that is committed,
	// and a slow disk is no reason to replace it here.
	firstCommitTicks = 2 * maxVoteWriteTicks
)

type slowLeaderState struct {
	// observedTerm was first seen at termStartTick.
	observedTerm, termStartTick uint64
	// nextAttemptTick is 0 unless read indices are late.
	nextAttemptTick uint64
	// isReplacingLeader is set while they are late and the last attempt found a quorum with fast links.
	isReplacingLeader bool
}

func (g *Group) tickSlowLeader() {
	if g.observedTerm != g.term {
		g.slowLeaderState = slowLeaderState{observedTerm: g.term, termStartTick: g.tickCount}
	}
	isTermStarting := g.log.getPosition(g.commitIndex).term != g.term && g.tickCount-g.termStartTick < firstCommitTicks
	if !g.isConfirmationLate() || isTermStarting || !g.hasRejoined() || !g.raftMembers[g.getRaftID()] {
		g.nextAttemptTick, g.isReplacingLeader = 0, false
		return
	}
	switch g.nextAttemptTick {
	case 0:
		g.nextAttemptTick = g.tickCount + slowLeaderTicks + rand.Uint64N(replacementIntervalTicks)
	case g.tickCount + fastLinkTicks:
		for _, p := range g.listOtherVoters() {
			g.node.config.Pool.ProbeServer(p.getAddress(), rpc.RoleMeta)
		}
	case g.tickCount:
		g.nextAttemptTick += replacementIntervalTicks + rand.Uint64N(replacementIntervalTicks)
		// Without a leader, Raft's own timeouts apply.
		if g.isReplacingLeader = g.hasFastQuorum(); g.isReplacingLeader && g.leadership.Load().leader != nil {
			_ = g.raft.Campaign()
		}
	}
}

// listOtherVoters omits this server and the last leader.
func (g *Group) listOtherVoters() (voters []*peer) {
	for _, f := range g.followers {
		if f.isVoter && f.id != g.lastLeaderID {
			voters = append(voters, f.peer)
		}
	}
	return voters
}

// hasFastQuorum reports whether this server and the other voters that have answered the last ping are a quorum.
func (g *Group) hasFastQuorum() bool {
	fastCount := 1
	for _, p := range g.listOtherVoters() {
		// ProbeServer may have shared an earlier ping.
		if time.Since(g.node.config.Pool.GetServerStatus(p.getAddress(), rpc.RoleMeta).AcknowledgedTime) <= fastLinkTicks*tickInterval+timing.ProbeInterval {
			fastCount++
		}
	}
	return fastCount > g.voterCount/2
}

// forgetSlowLeader precedes a request for a vote, which Raft ignores while it hears from a leader.
func (g *Group) forgetSlowLeader() {
	if g.isReplacingLeader && g.observedTerm == g.term {
		_ = g.raft.ForgetLeader()
	}
}
