package consensus

import "sync/atomic"

const (
	// contactProbeTicks is the longest time for which a follower requests no read index. Heartbeats show neither that
	// its own messages arrive, nor the leader's commit index.
	contactProbeTicks = 20
	// unconfirmedReadTicks is the wait for a read index after which the leader counts as unreachable.
	unconfirmedReadTicks = 2 * electionTicks
)

// healthMonitor tells whether a replica still follows its group. One that has lost only the link to the leader stays
// stale for as long as that lasts, while the group goes on.
type healthMonitor struct {
	group *Group
	// lastConfirmationTick is when a read index last arrived.
	lastConfirmationTick uint64
	// unconfirmedTickCount counts the ticks since then at which a read waited for its index.
	unconfirmedTickCount uint64
	// wasConfirmationLate keeps a replica behind a congested link out of contact between its late answers.
	wasConfirmationLate bool
	// hadLeaderContact is the result of hasLeaderContact at the last tick. It is read without the lock.
	hadLeaderContact atomic.Bool
	// isLagging is set while this replica is not caught up or its disk is stalled. Other groups read it.
	isLagging atomic.Bool
	lagState
}

// hasLeaderContact reports whether this replica leads, or has heard from the leader within an election timeout and gets
// its answers. Raft does not tell: a replica without a vote keeps its leader for ever.
func (h *healthMonitor) hasLeaderContact() bool {
	g := h.group
	current := g.leadership.Load()
	if current.isLeader || current.leader == nil {
		return current.isLeader
	}
	leader := g.replicator.findFollower(current.leader.id)
	return leader != nil && g.tickCount-leader.contact.tickCount <= g.scaleTicks(electionTicks) && !h.isConfirmationLate()
}

func (h *healthMonitor) isConfirmationLate() bool {
	return h.unconfirmedTickCount > h.group.scaleTicks(unconfirmedReadTicks) || h.wasConfirmationLate
}

func (h *healthMonitor) recordConfirmation() {
	h.wasConfirmationLate = h.unconfirmedTickCount > h.group.scaleTicks(unconfirmedReadTicks)
	h.lastConfirmationTick, h.unconfirmedTickCount = h.group.tickCount, 0
}

func (h *healthMonitor) tickContact() {
	g := h.group
	if len(g.reads.requestedBatches) > 0 {
		h.unconfirmedTickCount++
	}
	if current := g.leadership.Load(); current.isLeader {
		h.recordConfirmation()
	} else if current.leader != nil && (h.wasConfirmationLate || g.tickCount-h.lastConfirmationTick >= contactProbeTicks) {
		g.reads.joinBatch()
	}
	h.hadLeaderContact.Store(h.hasLeaderContact())
}

const lagSampleTicks = 10

// lagState compares the applied index with recent commit indices, so that the entries that are
// merely in flight do not count as lag.
type lagState struct {
	// leaderCommitIndex is the highest commit index that a leader has announced, in an append or as a read index.
	leaderCommitIndex uint64
	// commitSamples holds the commit index at the last two samples, the older first.
	commitSamples [2]uint64
}

func (h *healthMonitor) sampleLag() {
	if h.group.tickCount%lagSampleTicks == 0 {
		h.commitSamples = [2]uint64{h.commitSamples[1], max(h.group.commitIndex, h.leaderCommitIndex)}
	}
}

func (h *healthMonitor) isCaughtUp() bool {
	g := h.group
	return g.rejoiner.hasRejoined() && h.hasLeaderContact() &&
		g.appliedIndex >= max(h.commitSamples[0], g.rejoiner.barrierIndex) && g.log.getPosition(g.appliedIndex).term == g.term
}
