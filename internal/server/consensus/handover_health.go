package consensus

// Each replica measures its health, and reports it in heartbeat responses. The leader passes the reports to selectSuccessor.

import (
	"cmp"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// attemptMemoryTicks is how long a chosen successor comes after the other candidates.
const attemptMemoryTicks = 10 * rebalanceTicks

// leadershipTransfer measures the input of selectSuccessor, and acts on its result.
type leadershipTransfer struct {
	group *Group
	// healthyTickCount is replicaHealth.healthyTicks, staleTickCount leaderHealth.staleTicks, and termTickCount leaderHealth.termTicks.
	healthyTickCount, staleTickCount, termTickCount uint64
	// leaderlessTickCount is the number of consecutive ticks without a known leader.
	leaderlessTickCount uint64
	hadLongOutage       bool
	// attemptTick is when this replica last started a transfer, or 0.
	attemptTick uint64
	// countedRequests is the part of Group.requestCount that serverHealth has.
	countedRequests uint64
	refusalCount    atomic.Int64
	candidates      []candidateHealth
	// expectedLeader is the last known leader, or the successor during a transfer. The ticks own it.
	expectedLeader *peer
	// offerTarget is nil unless this leader offers its shard. isOffered is set if the last heartbeat had an offer (shard_offer.go).
	offerTarget *follower
	isOffered   bool
}

// AddTakeoverRefusals changes the number of reasons for which this leader keeps the group from servers of a better rank. It takes
// no lock. No other handover is affected.
func (g *Group) AddTakeoverRefusals(delta int64) { g.transfer.refusalCount.Add(delta) }

// countLedShards fills serverHealth.shardCounts and preferredCounts. A shard without a replica here counts for its preferred leader.
func (n *Node) countLedShards() {
	counts, topology := n.health.shardCounts, n.GetTopology()
	clear(counts)
	clear(n.health.preferredCounts)
	for _, g := range n.getGroups() {
		servers := getAssignment(topology, g.index).GetServers()
		if g.index != 0 && len(servers) > 0 {
			n.health.preferredCounts[servers[0]]++
		}
		switch {
		case g.index == 0:
		case g.replica.isHeld.Load() && g.transfer.expectedLeader != nil:
			counts[g.transfer.expectedLeader.name]++
		case len(servers) > 0:
			counts[servers[0]]++
		}
	}
}

// isPreferredByFirstGroup stands for leading group 0. All servers agree on it, also while that group changes its leader.
func (n *Node) isPreferredByFirstGroup(name string) bool {
	return n.GetTopology().Groups[0].Servers[0] == name
}

// getShardLimit returns leaderHealth.shardLimit.
func (n *Node) getShardLimit() int {
	shardCount, otherServerCount := len(n.GetTopology().Groups)-1, max(len(n.getView().members)-1, 1)
	return (shardCount + otherServerCount - 1) / otherServerCount
}

// getRank returns a member's index in the group's order of preferred leaders. Any other member comes last.
func (g *Group) getRank(member *peer) int {
	servers := getAssignment(g.node.GetTopology(), g.index).GetServers()
	if rank := slices.Index(servers, member.name); rank >= 0 {
		return rank
	}
	return len(servers)
}

func (t *leadershipTransfer) tick() {
	g, server := t.group, &t.group.node.health
	server.requestCount, t.countedRequests = server.requestCount+g.requestCount-t.countedRequests, g.requestCount
	isLagging := g.writer.getWriteAge() >= stalledWriteTicks || !g.health.isCaughtUp()
	g.health.isLagging.Store(isLagging)
	if g.index == 0 {
		g.node.isFirstGroupStale.Store(!g.health.hasLeaderContact() || !g.isLeader() && g.appliedIndex < g.health.commitSamples[0])
	}
	t.staleTickCount = countIf(t.staleTickCount, g.isLeader() && g.node.isFirstGroupStale.Load())
	// A server that is still catching up competes with a leader for its disk.
	t.healthyTickCount = countIf(t.healthyTickCount, !g.isLeader() && !isLagging && !server.hasLaggingGroup)
	t.termTickCount = countIf(t.termTickCount, g.isLeader())
	t.leaderlessTickCount = countIf(t.leaderlessTickCount, g.softState.Lead == raft.None)
	t.hadLongOutage = !g.isLeader() && (t.hadLongOutage || t.leaderlessTickCount >= firstGroupDelayTicks)
	if g.isLeader() {
		t.handOver()
		return
	}
	t.expectedLeader, t.offerTarget = cmp.Or(g.leadership.Load().leader, t.expectedLeader), nil
	if t.healthyTickCount%lagSampleTicks == 1 && g.getRank(g.node.self) < g.getRank(g.leadership.Load().leader) {
		// An idle group shows neither a slow disk, nor that a replica which waits for a snapshot lags.
		g.writer.writeRecord(nil)
		g.node.goroutines.Go(g.node.requestCommitIndices)
	}
}

// countIf returns the next value of a count of consecutive ticks.
func countIf(count uint64, condition bool) uint64 {
	if condition {
		return count + 1
	}
	return 0
}

// requestCommitIndices lets each replica find out whether it lags. Heartbeats do not carry the leader's commit index.
func (n *Node) requestCommitIndices() {
	for _, g := range n.getGroups() {
		if g.replica.isHeld.Load() && g.lock() {
			g.reads.joinBatch()
			g.unlock()
		}
	}
}

// reportHealth completes a heartbeat response.
func (t *leadershipTransfer) reportHealth(m *wire.RaftMessage) {
	n := t.group.node
	m.Lagging, m.FollowsClusterGroup, m.HealthyTicks = t.group.health.isLagging.Load(), !n.isFirstGroupStale.Load(), t.healthyTickCount
	m.TickDelayMicroseconds, m.DeclinesLoad = uint32(n.health.getTickDelay().Microseconds()), n.health.declinesLoad.Load()
	m.HadLongOutage, m.WriteTicks = t.hadLongOutage, t.group.writer.getWriteTicks()
	m.LedShardCount, m.HasShardOffer = n.health.shardLoad.getReport(t.group)
}

func decodeHealth(m *wire.RaftMessage) replicaHealth {
	return replicaHealth{
		writeTicks: m.WriteTicks, isLagging: m.Lagging, followsClusterGroup: m.FollowsClusterGroup, healthyTicks: m.HealthyTicks,
		tickDelay: time.Duration(m.TickDelayMicroseconds) * time.Microsecond, declinesLoad: m.DeclinesLoad, hadLongOutage: m.HadLongOutage,
		reportsShardCount: m.LedShardCount != nil, reportedShardCount: int(m.GetLedShardCount()), hasRecordedOffer: m.HasShardOffer,
	}
}

func (t *leadershipTransfer) handOver() {
	g := t.group
	if g.raft.BasicStatus().LeadTransferee != raft.None {
		return
	}
	t.expectedLeader = g.node.self
	id, reason := selectSuccessor(t.measureLeader(), t.candidates)
	successor := g.replicator.findFollower(id)
	if reason == nil || !reason.needsOffer {
		t.offerTarget = nil
	}
	if reason == nil || reason.needsOffer && !t.offerShard(successor) {
		return
	}
	t.attemptTick, successor.attemptTick = g.tickCount, g.tickCount
	t.expectedLeader = successor.peer
	g.node.countLedShards() // The other groups decide in the same tick.
	if reason.shedsLoad {
		g.node.health.startCooldown(time.Now())
	}
	g.logger.Info("handing the group over", "successor", successor.name, "reason", reason.name, "tick_delay", g.node.health.getTickDelay())
	g.raft.TransferLeader(id)
}

// measureLeader also fills t.candidates.
func (t *leadershipTransfer) measureLeader() leaderHealth {
	g, n := t.group, t.group.node
	leader := leaderHealth{
		rank: g.getRank(n.self), writeAge: g.writer.getWriteAge(), tickDelay: n.health.getTickDelay(),
		staleTicks: t.staleTickCount, hasFirstGroupLeader: n.Group(0).health.hadLeaderContact.Load(), isLeaving: g.configurator.isLeaving,
		isCutOff: n.health.isCutOff, refusesRebalancing: t.refusalCount.Load() > 0, ticksSinceAttempt: math.MaxUint64, isFirstGroup: g.index == 0,
		shardCount: n.health.shardCounts[n.self.name], shardLimit: n.getShardLimit(), termTicks: t.termTickCount,
		hasLastingDelay: n.health.hasLastingDelay, isPreferredByFirstGroup: n.isPreferredByFirstGroup(n.self.name),
	}
	if t.attemptTick != 0 {
		leader.ticksSinceAttempt = g.tickCount - t.attemptTick
	}
	assignedCount, hasLearner := len(getAssignment(n.GetTopology(), g.index).GetServers()), false
	t.candidates = t.candidates[:0]
	g.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		switch f := g.replicator.findFollower(id); {
		case id == n.self.id:
			leader.matchIndex = progress.Match
		case f == nil || !f.isVoter || !g.replicator.isResponding(id):
		case id == f.learnerID:
			hasLearner = true
		default:
			candidate := candidateHealth{
				replicaHealth: f.replicaHealth, id: id, rank: g.getRank(f.peer), matchIndex: progress.Match,
				shardCount: max(n.health.shardCounts[f.name], f.reportedShardCount), preferredCount: n.health.preferredCounts[f.name],
				isUpToDate: progress.State == tracker.StateReplicate && progress.Match >= max(g.configurator.lastConfiguration.index, g.health.commitSamples[0]),
				isDistant:  n.getRoundTrip(f.peer) >= electionTicks*tickInterval, isPreferredByFirstGroup: n.isPreferredByFirstGroup(f.name),
			}
			if candidate.isAssigned = candidate.rank < assignedCount; g.tickCount-f.attemptTick < attemptMemoryTicks {
				candidate.attemptTick = f.attemptTick
			}
			t.candidates = append(t.candidates, candidate)
		}
	})
	leader.isInEveryQuorum, leader.hasLearner = len(t.candidates) <= g.configurator.voterCount/2, hasLearner
	leader.refusesRebalancing = leader.refusesRebalancing || !t.hasFastQuorum()
	return leader
}

// hasFastQuorum reports whether an election needs no stalled disk. Otherwise it would interrupt the group for seconds.
func (t *leadershipTransfer) hasFastQuorum() bool {
	fastCount := 0
	if t.group.writer.getWriteTicks() < stalledWriteTicks {
		fastCount++
	}
	for _, candidate := range t.candidates {
		if candidate.writeTicks < stalledWriteTicks {
			fastCount++
		}
	}
	return fastCount > t.group.configurator.voterCount/2
}

// getWriteTicks returns replicaHealth.writeTicks.
func (w *logWriter) getWriteTicks() uint64 { return max(w.lastWriteTicks, w.getWriteAge()) }
