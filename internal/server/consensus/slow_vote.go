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

func hasWriteTicks(m *wire.RaftMessage) bool {
	kind := getType(m)
	return kind == raftpb.MsgHeartbeatResp || kind == raftpb.MsgPreVoteResp || kind == raftpb.MsgTimeoutNow
}

// getReportedWriteTicks includes the other voters in a transfer, whose target campaigns without a pre-vote.
func (e *elector) getReportedWriteTicks(m *wire.RaftMessage) uint64 {
	ownTicks := max(e.group.writer.lastWriteTicks, e.group.writer.getWriteAge())
	if getType(m) == raftpb.MsgTimeoutNow {
		return max(ownTicks, e.getSlowestVoterWriteTicks())
	}
	return ownTicks
}

func (e *elector) getSlowestVoterWriteTicks() (writeTicks uint64) {
	for _, f := range e.group.replicator.followers {
		if f.isVoter && e.group.replicator.isResponding(f.id) {
			writeTicks = max(writeTicks, f.writeTicks)
		}
	}
	return writeTicks
}

// startVoteWait allows for two writes, because a vote can wait for the sync before its own.
func (e *elector) startVoteWait() {
	voteTicks := 2 * min(e.getSlowestVoterWriteTicks(), maxVoteWriteTicks/2)
	e.voteWaitEndTick = e.group.tickCount + max(voteTicks, electionTicks) - electionTicks
}

// isAwaitingSlowVote reports whether the election timeout is suspended.
func (e *elector) isAwaitingSlowVote() bool {
	return e.group.softState.RaftState == raft.StateCandidate && e.group.tickCount < e.voteWaitEndTick
}

// isWritingSlowVote reports whether a pre-vote is ignored. Its grant would follow the pending vote, and end the term
// that this vote decides.
func (e *elector) isWritingSlowVote() bool {
	return e.group.vote != raft.None && e.isAwaitingSync() && e.group.writer.getWriteAge() >= slowVoteTicks
}
