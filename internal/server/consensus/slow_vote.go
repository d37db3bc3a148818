package consensus

// A vote is sent once it is durable. If that takes longer than the election timeout, a candidate with a faster disk would
// give up before, in every term. So the voter reports that its vote is pending, and the candidate waits for as long as it
// does. Safety does not depend on when elections happen.

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// slowVoteTicks is the age of a pending vote from which its replica reports it, and ignores pre-votes. Each report
// suspends the candidate's election timeout for as long.
const slowVoteTicks = electionTicks / 2

// reportPendingVote uses a rejected pre-vote of the current term, which a candidate of an earlier release ignores.
func (e *elector) reportPendingVote() {
	g := e.group
	if e.isWritingSlowVote() && g.vote != g.rejoiner.getRaftID() && g.tickCount%heartbeatTicks == 0 {
		g.send(&wire.RaftMessage{
			Group: g.index, Type: int32(raftpb.MsgPreVoteResp), From: g.rejoiner.getRaftID(), To: g.vote, Term: g.term, Reject: true, IsVotePending: true,
		})
	}
}

func (e *elector) recordPendingVote(report *wire.RaftMessage) {
	if g := e.group; report.Term == g.term {
		e.voteWaitEndTick = g.tickCount + slowVoteTicks
	}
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
