package consensus

// Two voters whose timeouts end together both win their pre-votes, and then each votes for itself. If the other voters split
// evenly, that costs another timeout. So a voter that grants a pre-vote delays its own campaign, also one that has begun. Of two
// that have just started with equal logs, the one of the better rank ignores the other's request.

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/blindfs/blindfs/internal/protocol/wire"
)

const (
	contestTicks = 2
	// preCandidateContestTicks outlasts the round trip in which the requests and grants of two campaigns cross.
	preCandidateContestTicks = electionTicks
	// contestGapTicks separates two periods of one rule, because a voter that cannot win may campaign in every tick. It does
	// not apply until elector.successionEndTick, which bounds the repeated campaigns of a succession.
	contestGapTicks = electionTicks / 2
)

// recordPreVote observes each message to another voter.
func (e *elector) recordPreVote(m *wire.RaftMessage) {
	if getType(m) == raftpb.MsgPreVote {
		e.startPeriod(&e.contestEndTick)
	} else if getType(m) == raftpb.MsgPreVoteResp && !m.Reject {
		e.startPeriod(&e.yieldEndTick)
	}
}

func (e *elector) startPeriod(endTick *uint64) {
	g, periodTicks := e.group, uint64(contestTicks)
	if g.softState.RaftState == raft.StatePreCandidate {
		periodTicks = preCandidateContestTicks
	}
	if now := g.tickCount; *endTick == 0 || now >= *endTick+g.scaleTicks(contestGapTicks) || now <= e.successionEndTick {
		*endTick = now + g.scaleTicks(periodTicks)
	}
}

// isYielding reports whether the election timeout is suspended for another voter's campaign.
func (e *elector) isYielding() bool {
	return !e.group.isLeader() && e.group.tickCount < e.yieldEndTick
}

// postponeCampaign reports whether a granted pre-vote is ignored, because this pre-candidate has granted another's since. The
// other voters grant both. The campaign is repeated after the period, unless the other one has started a term.
func (e *elector) postponeCampaign() bool {
	g := e.group
	if g.softState.RaftState != raft.StatePreCandidate || !e.isYielding() {
		return false
	}
	e.successionTick, e.successionTerm = e.yieldEndTick, g.term
	return true
}

// contestPreVote reports whether request is ignored. The own request is then repeated, because the other voter
// ignored it if its last contact with a leader was still recent.
func (e *elector) contestPreVote(from *peer, request *wire.RaftMessage) bool {
	g := e.group
	if g.softState.RaftState != raft.StatePreCandidate || g.tickCount >= e.contestEndTick || request.Term != g.term+1 ||
		g.log.getLastPosition() != (position{request.LogTerm, request.Index}) || g.getRank(g.node.self) >= g.getRank(from) {
		return false
	}
	_ = g.raft.Campaign()
	return true
}
