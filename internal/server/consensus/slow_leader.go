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
	firstCommitTicks = maxVoteWriteTicks
)

// slowLeaderDetector replaces a leader whose read indices are late.
type slowLeaderDetector struct {
	group *Group
	slowLeaderState
}

// slowLeaderState is reset in each term.
type slowLeaderState struct {
	// observedTerm was first seen at termStartTick.
	observedTerm, termStartTick uint64
	// nextAttemptTick is 0 unless read indices are late.
	nextAttemptTick uint64
	// isReplacingLeader is set while they are late and the last attempt found a quorum with fast links.
	isReplacingLeader bool
}

func (d *slowLeaderDetector) tick() {
	g := d.group
	if d.observedTerm != g.term {
		d.slowLeaderState = slowLeaderState{observedTerm: g.term, termStartTick: g.tickCount}
	}
	isTermStarting := g.log.getPosition(g.commitIndex).term != g.term && g.tickCount-d.termStartTick < firstCommitTicks
	if !g.health.isConfirmationLate() || isTermStarting || !g.rejoiner.hasRejoined() || !g.configurator.raftMembers[g.rejoiner.getRaftID()] {
		d.nextAttemptTick, d.isReplacingLeader = 0, false
		return
	}
	switch d.nextAttemptTick {
	case 0:
		d.nextAttemptTick = g.tickCount + slowLeaderTicks + rand.Uint64N(replacementIntervalTicks)
	case g.tickCount + fastLinkTicks:
		for _, p := range d.listOtherVoters() {
			g.node.config.Pool.ProbeServer(p.getAddress(), rpc.RoleMeta)
		}
	case g.tickCount:
		d.nextAttemptTick += replacementIntervalTicks + rand.Uint64N(replacementIntervalTicks)
		// Without a leader, Raft's own timeouts apply.
		if d.isReplacingLeader = d.hasFastQuorum(); d.isReplacingLeader && g.leadership.Load().leader != nil {
			_ = g.raft.Campaign()
		}
	}
}

// listOtherVoters omits this server and the last leader.
func (d *slowLeaderDetector) listOtherVoters() (voters []*peer) {
	for _, f := range d.group.replicator.followers {
		if f.isVoter && f.id != d.group.lastLeaderID {
			voters = append(voters, f.peer)
		}
	}
	return voters
}

// hasFastQuorum reports whether this server and the other voters that have answered the last ping are a quorum.
func (d *slowLeaderDetector) hasFastQuorum() bool {
	fastCount := 1
	for _, p := range d.listOtherVoters() {
		// ProbeServer may have shared an earlier ping.
		if time.Since(d.group.node.config.Pool.GetServerStatus(p.getAddress(), rpc.RoleMeta).AcknowledgedTime) <= fastLinkTicks*tickInterval+timing.ProbeInterval {
			fastCount++
		}
	}
	return fastCount > d.group.configurator.voterCount/2
}

// forgetSlowLeader precedes a request for a vote, which Raft ignores while it hears from a leader.
func (d *slowLeaderDetector) forgetSlowLeader() {
	if d.isReplacingLeader && d.observedTerm == d.group.term {
		_ = d.group.raft.ForgetLeader()
	}
}
