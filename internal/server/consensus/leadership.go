package consensus

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/server/kv"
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
	// electionWaitTimeout is how long AwaitLeader waits for an election.
	electionWaitTimeout = 2 * electionTicks * tickInterval
	// stalledWriteTicks is the age of a pending write at which a leader gives way to a faster follower.
	stalledWriteTicks = 20
	// minWriteSpeedup is how much faster that follower must write. On equal disks the ratio reaches 2, because a write
	// can wait for the sync before its own.
	minWriteSpeedup = 3
	// probeWriteTicks is the time within which a preferred leader must sync a record before it takes
	// over. The group accepts no command until it has synced the log and its vote.
	probeWriteTicks = 4
	// maxVoteWriteTicks bounds the time for which a write suspends the election timeout. A candidate with a hung disk
	// must step down, because it blocks the surveys of rejoining servers.
	maxVoteWriteTicks = 100
)

// leadership is an immutable view of who leads a group.
type leadership struct {
	term     uint64
	leader   *peer // nil if unknown
	isLeader bool
}

type electionState struct {
	// lastLeaderID survives restartRaft, which forgets the leader.
	lastLeaderID uint64
	// leaderTerm is not nil from when a leader has applied its term's first entry until the term ends.
	leaderTerm       context.Context
	cancelLeaderTerm context.CancelFunc
	// leaderTermStarted is closed and replaced when leaderTerm is set.
	leaderTermStarted chan struct{}
	// earlyCampaignTick, if not zero, is when to start campaigning without an election timeout.
	earlyCampaignTick uint64
	// isLagging is set while this replica is not caught up or its disk is stalled. Other groups read it.
	isLagging atomic.Bool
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
}

// Leadership returns the current term, and whether this server believes that it leads in it.
func (g *Group) Leadership() (term uint64, isLeader bool) {
	current := g.leadership.Load()
	return current.term, current.isLeader
}

// CheckLeader returns nil if this server believes that it leads the group, and otherwise NotLeader.
func (g *Group) CheckLeader() error {
	if g.isLeader() {
		return nil
	}
	return g.newNotLeaderError()
}

// AwaitLeader is like CheckLeader, but a follower first waits until a quorum has confirmed some leader.
// During an election it holds requests, which their clients would otherwise repeat in a loop.
func (g *Group) AwaitLeader(ctx context.Context) error {
	if g.isLeader() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, electionWaitTimeout)
	defer cancel()
	_ = g.Read(ctx, func(kv.Reader) error { return nil }) // After a failure, the redirect is only less reliable.
	return g.CheckLeader()
}

func (g *Group) isLeader() bool { return g.leadership.Load().isLeader }

func (g *Group) newNotLeaderError() error {
	err := errcode.New(errcode.NotLeader, "metadata server %s does not lead group %d", g.node.self.name, g.index)
	if current := g.leadership.Load(); current.leader != nil && !current.isLeader {
		err.Redirect = current.leader.getAddress()
	} else if servers := getAssignment(g.node.GetTopology(), g.index).GetServers(); len(servers) > 0 && !g.HasReplica() {
		// Any of them knows the leader, and the preferred one may be down.
		if holder := g.node.getView().peers[servers[rand.N(len(servers))]]; holder != nil {
			err.Redirect = holder.getAddress()
		}
	}
	return err
}

// RunAsLeader returns at once, and calls run once in each term in which this server leads the
// group, after everything committed in earlier terms has applied. The context ends with the term.
// Calls of one run function never overlap.
func (g *Group) RunAsLeader(run func(ctx context.Context)) {
	g.startGoroutine(func() {
		for g.lock() {
			term, nextTermStarted := g.leaderTerm, g.leaderTermStarted
			g.mutex.Unlock()
			if term != nil {
				run(term)
			}
			select {
			case <-nextTermStarted:
			case <-g.node.ctx.Done():
				return
			}
		}
	})
}

// SetRefusesTakeovers sets whether this server ignores the requests of servers of a better rank for the leadership. They repeat
// them. A transfer that the leader starts, as for a slow disk or a move, is not affected.
func (g *Group) SetRefusesTakeovers(refuses bool) { g.refusesTakeovers.Store(refuses) }

// observeLeadership publishes a change of term or leader.
func (g *Group) observeLeadership() {
	current := leadership{term: g.term, isLeader: g.softState.RaftState == raft.StateLeader}
	if id := g.softState.Lead; id != raft.None {
		current.leader, g.lastLeaderID = g.node.self, id
		if f := g.findFollower(id); f != nil {
			current.leader = f.peer
		}
	}
	previous := g.leadership.Load()
	if current == *previous {
		return
	}
	g.leadership.Store(new(current))
	g.healthyTickCount = 0
	if previous.isLeader {
		g.endLeaderTerm()
		g.rejectProposals(g.commitIndex, g.newNotLeaderError())
		g.logger.Info("lost leadership", "term", previous.term)
	}
	if current.isLeader {
		g.logger.Info("became leader", "term", g.term)
	}
}

func (g *Group) startLeaderTerm(appliedTerm uint64) {
	if g.leaderTerm == nil && g.isLeader() && appliedTerm == g.term {
		g.leaderTerm, g.cancelLeaderTerm = context.WithCancel(g.node.ctx)
		close(g.leaderTermStarted)
		g.leaderTermStarted = make(chan struct{})
	}
}

func (g *Group) endLeaderTerm() {
	if g.leaderTerm != nil {
		g.cancelLeaderTerm()
		g.leaderTerm, g.cancelLeaderTerm = nil, nil
	}
}

// getRank returns a member's index in the group's order of preferred leaders. Any other member comes last.
func (g *Group) getRank(member *peer) int {
	servers := getAssignment(g.node.GetTopology(), g.index).GetServers()
	if rank := slices.Index(servers, member.name); rank >= 0 {
		return rank
	}
	return len(servers)
}

// scheduleEarlyCampaign shortens the first election of a group that is known to have no leader.
// The delay lets the other servers finish their surveys, and lets the preferred leader go first.
func (g *Group) scheduleEarlyCampaign() {
	g.earlyCampaignTick = g.tickCount + 2 + 3*uint64(g.getRank(g.node.self))
}

// isElectionAwaitingSync reports whether the election timeout is suspended. A vote counts only once it is durable, so a
// timeout that included the sync would end every election on slow disks.
func (g *Group) isElectionAwaitingSync() bool {
	return g.softState.Lead == raft.None && len(g.pendingWrites) > 0 && g.getWriteAge() < maxVoteWriteTicks
}

func (g *Group) tickElection() {
	// Once an election is under way, only Raft's randomized timeouts ensure that it ends.
	if g.vote != raft.None || g.softState.Lead != raft.None || !g.raftMembers[g.getRaftID()] {
		g.earlyCampaignTick = 0
	}
	if g.earlyCampaignTick != 0 && g.tickCount >= g.earlyCampaignTick {
		_ = g.raft.Campaign()
	}

	g.trackOutage()
	isDiskStalled := g.getWriteAge() >= stalledWriteTicks
	if g.isLeader() && isDiskStalled && !g.isAwaitingLearnerForQuorum() {
		g.transferToFastestFollower()
	}
	rank := g.getRank(g.node.self)
	isLagging := isDiskStalled || !g.isCaughtUp()
	g.isLagging.Store(isLagging)
	if isLagging || rank >= g.getRank(g.leadership.Load().leader) || g.node.hasLaggingGroup() {
		g.healthyTickCount = 0
		return
	}
	if g.healthyTickCount%lagSampleTicks == 0 {
		g.node.goroutines.Go(g.node.requestCommitIndices)
	}
	takeoverTicks := cmp.Or(rank*rankDelayTicks, rebalanceTicks)
	if g.index == 0 && !g.hadLongOutage {
		takeoverTicks += firstGroupDelayTicks
	}
	switch g.healthyTickCount++; g.healthyTickCount {
	case takeoverTicks - probeWriteTicks:
		g.writeRecord(nil) // An idle group has no other write that could show a slow disk.
	case takeoverTicks:
		g.healthyTickCount = 0
		if g.index == 0 && g.node.hasUnreachableGroup.Load() {
			return // It would stop that group, and then hand group 0 back.
		}
		if g.unreachableLearner.Load() != nil {
			return
		}
		// Over a slower link, the votes come after the election timeout, and each attempt would only end the leader's term.
		if g.getWriteAge() < probeWriteTicks && g.node.getRoundTrip(g.leadership.Load().leader) < electionTicks*tickInterval {
			g.raft.TransferLeader(g.node.self.id)
		}
	}
}

func (g *Group) trackOutage() {
	g.leaderlessTickCount++
	if g.softState.Lead != raft.None {
		g.leaderlessTickCount = 0
	}
	g.hadLongOutage = !g.isLeader() && (g.hadLongOutage || g.leaderlessTickCount >= firstGroupDelayTicks)
}

// requestCommitIndices lets each replica find out whether it lags. One that waits for a snapshot gets only
// heartbeats, which do not carry the leader's commit index.
func (n *Node) requestCommitIndices() {
	for _, g := range n.getGroups() {
		if g.isHeld.Load() && g.lock() {
			g.joinReadBatch()
			g.unlock()
		}
	}
}

// hasLaggingGroup keeps a server that is still catching up from leading, because a shard's leader
// also reads its replica of the cluster group, and competes with the other replicas for the disk.
func (n *Node) hasLaggingGroup() bool {
	return slices.ContainsFunc(n.getGroups(), func(g *Group) bool { return g.isLagging.Load() })
}

// transferToFastestFollower hands the group to the voter that has synced the most, unless that is the leader. A voter
// with a similarly slow disk does not count, because the election would cost several syncs and gain nothing.
func (g *Group) transferToFastestFollower() {
	var fastestID, highestMatch uint64
	g.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		isSelf := id == g.node.self.id
		if isSelf && progress.Match >= highestMatch || !progress.IsLearner && progress.Match > highestMatch && g.isResponding(id) &&
			g.findFollower(id).writeTicks <= g.getWriteAge()/minWriteSpeedup {
			fastestID, highestMatch = id, progress.Match
		}
	})
	g.raft.TransferLeader(fastestID)
}
