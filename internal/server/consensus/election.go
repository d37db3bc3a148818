package consensus

import "go.etcd.io/raft/v3"

// maxVoteWriteTicks bounds the time for which a write suspends the election timeout. A candidate with a hung disk
// must step down, because it blocks the surveys of rejoining servers.
const maxVoteWriteTicks = 200

// elector starts campaigns early, and suspends Raft's election timeout while votes are being written (slow_vote.go).
type elector struct {
	group *Group
	// earlyCampaignTick, if not zero, is when to start campaigning without an election timeout.
	earlyCampaignTick uint64
	// successionTick, if not zero, is when to campaign for the leader that was lost in successionTerm (succession.go).
	// The campaign is repeated until successionEndTick.
	successionTick, successionEndTick, successionTerm uint64
	// voteWaitEndTick is when the election timeout of the current campaign continues.
	voteWaitEndTick uint64
	// contestEndTick and yieldEndTick end the two rules of split_vote.go.
	contestEndTick, yieldEndTick uint64
}

// scheduleEarlyCampaign shortens the first election of a group that is known to have no leader.
// The delay lets the other servers finish their surveys, and lets the preferred leader go first.
func (e *elector) scheduleEarlyCampaign() {
	g := e.group
	e.earlyCampaignTick = g.tickCount + 2 + 3*uint64(g.getRank(g.node.self))
}

// isAwaitingSync reports whether the election timeout is suspended. A vote counts only once it is durable, so a
// timeout that included the sync would end every election on slow disks.
func (e *elector) isAwaitingSync() bool {
	g := e.group
	return g.softState.Lead == raft.None && len(g.writer.pendingWrites) > 0 && g.writer.getWriteAge() < maxVoteWriteTicks
}

func (e *elector) tick() {
	g := e.group
	e.reportPendingVote()
	// Once an election is under way, only Raft's randomized timeouts ensure that it ends.
	if g.vote != raft.None || g.softState.Lead != raft.None || !g.configurator.raftMembers[g.rejoiner.getRaftID()] {
		e.earlyCampaignTick = 0
	}
	if e.earlyCampaignTick != 0 && g.tickCount >= e.earlyCampaignTick {
		_ = g.raft.Campaign()
	}
}
