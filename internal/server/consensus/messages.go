package consensus

// A replica filters and annotates the messages that pass between Raft and the transport.

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/blindfs/blindfs/internal/protocol/wire"
)

func (g *Group) dispatchMessage(m *raftpb.Message) {
	switch m.GetType() {
	case raftpb.MsgStorageAppend, raftpb.MsgStorageApply:
		for _, response := range m.Responses {
			if raft.IsLocalMsgTarget(response.GetFrom()) {
				g.step(response)
				continue
			}
			encoded := encodeMessage(g.index, response)
			if to := g.replicator.findFollower(response.GetTo()); to != nil && response.GetType() == raftpb.MsgVoteResp {
				encoded.CandidateIncarnation = to.candidateIncarnation
			}
			g.writer.sendWhenDurable(encoded)
		}
	case raftpb.MsgSnap:
		g.catchUp.start(m.GetTo())
	case raftpb.MsgApp:
		if g.replicator.admitAppend(m) {
			g.send(encodeMessage(g.index, m))
		}
	case raftpb.MsgHeartbeatResp:
		encoded := encodeMessage(g.index, m)
		g.transfer.reportHealth(encoded)
		g.send(encoded)
	default:
		g.send(encodeMessage(g.index, m))
	}
}

// step passes m to Raft. Raft returns an error only for a message that it drops, as the network may.
func (g *Group) step(m *raftpb.Message) { _ = g.raft.Step(m) }

func (g *Group) send(m *wire.RaftMessage) {
	if m.To == g.rejoiner.getRaftID() {
		g.step(decodeMessage(m))
	} else if to := g.replicator.findFollower(m.To); to != nil && !g.rejoiner.isBelowVoteFloor(m) {
		g.elector.recordPreVote(m)
		if to == g.transfer.offerTarget && getType(m) == raftpb.MsgHeartbeat {
			m.HasShardOffer = true
		}
		g.replicator.sendOrDefer(to, m)
	}
}

func (g *Group) receive(from *peer, incarnation uint64, m *wire.RaftMessage) {
	sender := g.replicator.getFollower(from)
	if m.To != g.rejoiner.getRaftID() || m.From != from.id && m.From < minLearnerID || g.rejoiner.isBelowVoteFloor(m) {
		return
	}
	switch getType(m) {
	case raftpb.MsgHeartbeatResp:
		sender.replicaHealth = decodeHealth(m)
	case raftpb.MsgHeartbeat:
		g.transfer.recordOffer(m)
	case raftpb.MsgReadIndex, raftpb.MsgReadIndexResp, raftpb.MsgTimeoutNow:
	case raftpb.MsgPreVoteResp:
		if m.IsVotePending {
			g.elector.recordPendingVote(m)
			return
		}
		if !m.Reject && g.elector.postponeCampaign() {
			return
		}
	case raftpb.MsgAppResp:
		if m.Term == g.term && !m.Reject && m.Index > g.log.getLastIndex() {
			return // The sender has another history, and Raft would panic.
		}
	case raftpb.MsgApp:
		if g.recovery.refuseDivergedLog(m) {
			return
		}
		g.health.leaderCommitIndex = max(g.health.leaderCommitIndex, m.Commit)
		if g.writer.isQueueFull() || len(m.Entries) > 0 && g.applier.isQueueFull() || g.node.checkPrerequisite(from, findPrerequisite(m.Entries)) != nil {
			return // the leader sends it again
		}
	case raftpb.MsgVote, raftpb.MsgPreVote:
		if g.writer.isQueueFull() || m.From != from.id || getType(m) == raftpb.MsgPreVote && (g.elector.isWritingSlowVote() || g.elector.contestPreVote(from, m)) {
			return
		}
		sender.candidateIncarnation = incarnation
		g.slowLeader.forgetSlowLeader()
	case raftpb.MsgVoteResp:
		// An earlier incarnation may have campaigned in the same term with another log.
		if m.CandidateIncarnation != g.node.sender.Incarnation {
			return
		}
	default:
		return
	}
	sender.contact = contact{raftID: m.From, tickCount: g.tickCount}
	if m.From == from.id {
		g.rejoiner.setLearner(from, raft.None)
		if getType(m) == raftpb.MsgAppResp && !m.Reject && m.Index > g.commitIndex && sender.isVoter {
			g.replicator.promoteFollower(sender)
		}
	}
	g.step(decodeMessage(m))
}

// acknowledgeCommitIndex tells the leader how far this replica got by means that the leader's Raft
// did not observe. It must precede the next heartbeat response, or the leader sends a needless
// snapshot. It need not wait for the disk, because it covers only entries that are committed already.
func (g *Group) acknowledgeCommitIndex() {
	g.send(&wire.RaftMessage{
		Group: g.index, Type: int32(raftpb.MsgAppResp), From: g.rejoiner.getRaftID(), To: g.lastLeaderID, Term: g.term, Index: g.commitIndex,
	})
}
