package consensus

import "go.etcd.io/raft/v3/raftpb"

const maxProbeIntervalTicks = 16

// appendProbe is the last message with entries that a leader sent to one follower.
type appendProbe struct {
	to, term, previousIndex uint64
	sendTick, intervalTicks uint64
}

// admitAppend reports whether to send an append message. Until a follower confirms its position, Raft
// repeats up to maxAppendBytes of entries after every heartbeat response, and every batch of reads
// causes one. Those copies would fill the connection, so that the confirmation is delayed further and
// the other groups' messages are dropped (journal/overload.md).
func (r *replicator) admitAppend(m *raftpb.Message) bool {
	g := r.group
	to := r.findFollower(m.GetTo())
	if to == nil || len(m.Entries) == 0 {
		return true
	}
	if _, isMember := g.configurator.raftMembers[to.id]; !isMember && m.GetTo() == to.id {
		return false // Raft made the message before it learned of the removal that it carries; see computeRaftMembers.
	}
	last := &to.probe
	next := appendProbe{to: m.GetTo(), term: m.GetTerm(), previousIndex: m.GetIndex(), sendTick: g.tickCount, intervalTicks: 1}
	if next.to == last.to && next.term == last.term && next.previousIndex == last.previousIndex {
		if g.tickCount-last.sendTick < last.intervalTicks {
			return false
		}
		next.intervalTicks = min(2*last.intervalTicks, maxProbeIntervalTicks)
	}
	*last = next
	return true
}
