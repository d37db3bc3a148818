package consensus

import (
	"cmp"
	"slices"
	"sync/atomic"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"
)

const (
	// rebalanceTicks is how long a group's preferred leader must be a healthy follower before it takes
	// over. Another server takes over from one of a worse rank after rankDelayTicks per rank.
	rebalanceTicks = 60
	rankDelayTicks = 20
	// firstGroupDelayTicks is added to both for group 0, whose leader counts no silence of a session below 5 s. A server that
	// keeps failing and returning would otherwise keep every term shorter than that. It is not added after an outage
	// of that length, because the later takeover would only prolong the sessions that fall silent before it.
	firstGroupDelayTicks = 100
	// stalledWriteTicks is the age of a pending write at which a leader gives way to a faster follower.
	stalledWriteTicks = 20
	// minWriteSpeedup is how much faster that follower must write. On equal disks the ratio reaches 2, because a write
	// can wait for the sync before its own.
	minWriteSpeedup = 3
	// probeWriteTicks is the time within which a preferred leader must sync a record before it takes
	// over. The group accepts no command until it has synced the log and its vote.
	probeWriteTicks = 4
)

// leadershipTransfer moves the leadership to a better server: for its rank or disk (this file), its replica of group 0
// (handover.go) or its links (reachability.go, unreachable_learner.go).
type leadershipTransfer struct {
	group *Group
	// healthyTickCount is the number of consecutive ticks as a follower on a server where no replica lags.
	healthyTickCount int
	// leaderlessTickCount is the number of consecutive ticks without a known leader.
	leaderlessTickCount int
	// hadLongOutage is set from when leaderlessTickCount reaches firstGroupDelayTicks until this server leads.
	hadLongOutage bool
	// refusesTakeovers is set by SetRefusesTakeovers.
	refusesTakeovers atomic.Bool
	// unreachableLearner is the server for whose vote this one has handed the group over, or nil. It prevents takeovers.
	unreachableLearner atomic.Pointer[peer]
	// staleTickCount is the number of consecutive ticks as a leader with Node.isFirstGroupStale set.
	staleTickCount int
}

// SetRefusesTakeovers sets whether this server ignores the requests of servers of a better rank for the leadership. They repeat
// them. A transfer that the leader starts, as for a slow disk or a move, is not affected.
func (g *Group) SetRefusesTakeovers(refuses bool) { g.transfer.refusesTakeovers.Store(refuses) }

// getRank returns a member's index in the group's order of preferred leaders. Any other member comes last.
func (g *Group) getRank(member *peer) int {
	servers := getAssignment(g.node.GetTopology(), g.index).GetServers()
	if rank := slices.Index(servers, member.name); rank >= 0 {
		return rank
	}
	return len(servers)
}

// tickTakeover hands the group away from a stalled disk, or requests it from a leader of a worse rank.
func (t *leadershipTransfer) tickTakeover() {
	g := t.group
	t.trackOutage()
	isDiskStalled := g.writer.getWriteAge() >= stalledWriteTicks
	if g.isLeader() && isDiskStalled && !t.isAwaitingLearnerForQuorum() {
		t.transferToFastestFollower()
	}
	rank := g.getRank(g.node.self)
	isLagging := isDiskStalled || !g.health.isCaughtUp()
	g.health.isLagging.Store(isLagging)
	if isLagging || rank >= g.getRank(g.leadership.Load().leader) || g.node.hasLaggingGroup() {
		t.healthyTickCount = 0
		return
	}
	if t.healthyTickCount%lagSampleTicks == 0 {
		g.node.goroutines.Go(g.node.requestCommitIndices)
	}
	takeoverTicks := cmp.Or(rank*rankDelayTicks, rebalanceTicks)
	if g.index == 0 && !t.hadLongOutage {
		takeoverTicks += firstGroupDelayTicks
	}
	switch t.healthyTickCount++; t.healthyTickCount {
	case takeoverTicks - probeWriteTicks:
		g.writer.writeRecord(nil) // An idle group has no other write that could show a slow disk.
	case takeoverTicks:
		t.healthyTickCount = 0
		if g.index == 0 && g.node.hasUnreachableGroup.Load() {
			return // It would stop that group, and then hand group 0 back.
		}
		if t.unreachableLearner.Load() != nil {
			return
		}
		// Over a slower link, the votes come after the election timeout, and each attempt would only end the leader's term.
		if g.writer.getWriteAge() < probeWriteTicks && g.node.getRoundTrip(g.leadership.Load().leader) < electionTicks*tickInterval {
			g.raft.TransferLeader(g.node.self.id)
		}
	}
}

func (t *leadershipTransfer) trackOutage() {
	t.leaderlessTickCount++
	if t.group.softState.Lead != raft.None {
		t.leaderlessTickCount = 0
	}
	t.hadLongOutage = !t.group.isLeader() && (t.hadLongOutage || t.leaderlessTickCount >= firstGroupDelayTicks)
}

// requestCommitIndices lets each replica find out whether it lags. One that waits for a snapshot gets only
// heartbeats, which do not carry the leader's commit index.
func (n *Node) requestCommitIndices() {
	for _, g := range n.getGroups() {
		if g.replica.isHeld.Load() && g.lock() {
			g.reads.joinBatch()
			g.unlock()
		}
	}
}

// hasLaggingGroup keeps a server that is still catching up from leading, because a shard's leader
// also reads its replica of the cluster group, and competes with the other replicas for the disk.
func (n *Node) hasLaggingGroup() bool {
	return slices.ContainsFunc(n.getGroups(), func(g *Group) bool { return g.health.isLagging.Load() })
}

// transferToFastestFollower hands the group to the voter that has synced the most, unless that is the leader. A voter
// with a similarly slow disk does not count, because the election would cost several syncs and gain nothing.
func (t *leadershipTransfer) transferToFastestFollower() {
	g := t.group
	var fastestID, highestMatch uint64
	g.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		isSelf := id == g.node.self.id
		if isSelf && progress.Match >= highestMatch || !progress.IsLearner && progress.Match > highestMatch && g.replicator.isResponding(id) &&
			g.replicator.findFollower(id).writeTicks <= g.writer.getWriteAge()/minWriteSpeedup {
			fastestID, highestMatch = id, progress.Match
		}
	})
	g.raft.TransferLeader(fastestID)
}
