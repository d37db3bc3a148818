package consensus

import (
	"context"
	"math/rand/v2"

	"go.etcd.io/raft/v3"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/server/kv"
)

// electionWaitTimeout is how long AwaitLeader waits for an election.
const electionWaitTimeout = 2 * electionTicks * tickInterval

// leadership is an immutable view of who leads a group.
type leadership struct {
	term     uint64
	leader   *peer // nil if unknown
	isLeader bool
}

// leaderTerm tracks the terms in which this server serves as the leader.
type leaderTerm struct {
	group *Group
	// ctx is not nil from when a leader has applied its term's first entry until the term ends.
	ctx    context.Context
	cancel context.CancelFunc
	// started is closed and replaced when ctx is set.
	started chan struct{}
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
		if ready := g.node.config.Ready; ready != nil {
			select {
			case <-ready:
			case <-g.node.ctx.Done():
				return
			}
		}
		for g.lock() {
			term, nextTermStarted := g.leaderTerm.ctx, g.leaderTerm.started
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

// observeLeadership publishes a change of term or leader.
func (g *Group) observeLeadership() {
	current := leadership{term: g.term, isLeader: g.softState.RaftState == raft.StateLeader}
	if id := g.softState.Lead; id != raft.None {
		current.leader, g.lastLeaderID = g.node.self, id
		if f := g.replicator.findFollower(id); f != nil {
			current.leader = f.peer
		}
	}
	previous := g.leadership.Load()
	if current == *previous {
		return
	}
	g.leadership.Store(new(current))
	g.transfer.healthyTickCount = 0
	if previous.isLeader {
		g.leaderTerm.end()
		g.proposer.rejectProposals(g.commitIndex, g.newNotLeaderError())
		g.logger.Info("lost leadership", "term", previous.term)
	}
	if current.isLeader {
		for _, f := range g.replicator.followers {
			f.healthyTicks = 0 // It is from an earlier term.
		}
		g.logger.Info("became leader", "term", g.term)
	}
}

func (t *leaderTerm) start(appliedTerm uint64) {
	g := t.group
	if t.ctx == nil && g.isLeader() && appliedTerm == g.term {
		t.ctx, t.cancel = context.WithCancel(g.node.ctx)
		close(t.started)
		t.started = make(chan struct{})
	}
}

func (t *leaderTerm) end() {
	if t.ctx != nil {
		t.cancel()
		t.ctx, t.cancel = nil, nil
	}
}
