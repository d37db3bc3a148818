package consensus

// A vote is sent once it is durable. If that takes longer than the election timeout, a candidate with a faster disk has
// given up by then, in every term. So the messages that start a campaign report their sender's write time, and the
// candidate waits for it. Safety does not depend on when elections happen.

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// slowVoteTicks is the age of a pending vote from which its replica ignores pre-votes.
const slowVoteTicks = electionTicks / 2

type slowVoteState struct {
	// voteWaitEndTick is when the election timeout of the current campaign starts.
	voteWaitEndTick uint64
}

func hasWriteTicks(m *wire.RaftMessage) bool {
	kind := getType(m)
	return kind == raftpb.MsgHeartbeatResp || kind == raftpb.MsgPreVoteResp || kind == raftpb.MsgTimeoutNow
}

// getReportedWriteTicks includes the other voters in a transfer, whose target campaigns without a pre-vote.
func (g *Group) getReportedWriteTicks(m *wire.RaftMessage) uint64 {
	ownTicks := max(g.lastWriteTicks, g.getWriteAge())
	if getType(m) == raftpb.MsgTimeoutNow {
		return max(ownTicks, g.getSlowestVoterWriteTicks())
	}
	return ownTicks
}

func (g *Group) getSlowestVoterWriteTicks() (writeTicks uint64) {
	for _, f := range g.followers {
		if f.isVoter && g.isResponding(f.id) {
			writeTicks = max(writeTicks, f.writeTicks)
		}
	}
	return writeTicks
}

// startVoteWait allows for two writes, because a vote can wait for the sync before its own.
func (g *Group) startVoteWait() {
	voteTicks := 2 * min(g.getSlowestVoterWriteTicks(), maxVoteWriteTicks/2)
	g.voteWaitEndTick = g.tickCount + max(voteTicks, electionTicks) - electionTicks
}

// isAwaitingSlowVote reports whether the election timeout is suspended.
func (g *Group) isAwaitingSlowVote() bool {
	return g.softState.RaftState == raft.StateCandidate && g.tickCount < g.voteWaitEndTick
}

// isWritingSlowVote reports whether a pre-vote is ignored. Its grant would follow the pending vote, and end the term
// that this vote decides.
func (g *Group) isWritingSlowVote() bool {
	return g.vote != raft.None && g.isElectionAwaitingSync() && g.getWriteAge() >= slowVoteTicks
}
