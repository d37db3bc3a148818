package consensus

// Proposals, reads and messages only queue. A round, on the executor, turns the queues of all groups into entries, read
// index requests and one message per peer, and its records share one write of the log. So the cost of Raft is per round.

import (
	"sync/atomic"
	"time"

	"github.com/blindfs/blindfs/internal/base/executor"
	"github.com/blindfs/blindfs/internal/base/failstop"
)

// roundScheduler runs a node's rounds and ticks.
type roundScheduler struct {
	node *Node
	hook *executor.Hook
	// hasDeferredMessages is set if a follower has got a deferred message since the last round.
	hasDeferredMessages atomic.Bool

	mutex     failstop.Mutex
	dueGroups []*Group

	// The executor owns these.
	takenGroups              []*Group
	deferralTimer, tickTimer *executor.Timer
	isDeferralTimerRunning   bool
	nextTickTime             time.Time
}

func (r *roundScheduler) initialize(n *Node) {
	r.node = n
	r.hook = n.executor.NewHook(r.runRound)
	r.deferralTimer, r.tickTimer = n.executor.NewTimer(r.sendDeferred), n.executor.NewTimer(r.tickGroups)
}

// requestRound may be called on any goroutine.
func (r *roundScheduler) requestRound() { r.hook.Schedule() }

// addGroup makes the next round visit g, which is locked.
func (r *roundScheduler) addGroup(g *Group) {
	if g.isInNextRound {
		return
	}
	g.isInNextRound = true
	r.mutex.Lock()
	r.dueGroups = append(r.dueGroups, g)
	r.mutex.Unlock()
	r.requestRound()
}

// runRound runs on the executor.
func (r *roundScheduler) runRound() {
	r.proposeDueGroups()
	r.node.flushPeers()
	if r.hasDeferredMessages.Swap(false) && !r.isDeferralTimerRunning {
		r.isDeferralTimerRunning = true
		r.deferralTimer.Reset(deferralInterval)
	}
}

func (r *roundScheduler) proposeDueGroups() {
	r.mutex.Lock()
	r.dueGroups, r.takenGroups = r.takenGroups[:0], r.dueGroups
	r.mutex.Unlock()
	for _, g := range r.takenGroups {
		if !g.lock() {
			continue
		}
		g.isInNextRound = false
		for g.proposer.proposeNextEntry() || g.reads.requestReadIndex() {
			g.drainRaft()
		}
		g.unlock()
	}
}

// sendDeferred queues the deferred messages of all groups.
func (r *roundScheduler) sendDeferred() {
	r.isDeferralTimerRunning = false
	for _, g := range r.node.getGroups() {
		if g.replica.isHeld.Load() && g.lock() {
			for _, f := range g.replicator.followers {
				f.sendDeferred()
			}
			g.mutex.Unlock()
		}
	}
	r.requestRound()
}

func (r *roundScheduler) startTicks() {
	r.nextTickTime = time.Now()
	r.node.executor.Post(r.scheduleTick)
}

// scheduleTick skips the ticks that the executor has missed.
func (r *roundScheduler) scheduleTick() {
	now := r.node.executor.Now()
	delay := tickInterval - max(now.Sub(r.nextTickTime), 0)%tickInterval
	r.nextTickTime = now.Add(delay)
	r.tickTimer.Reset(delay)
}

// tickGroups ticks all groups together, so that their heartbeats share batches.
func (r *roundScheduler) tickGroups() {
	if r.node.ctx.Err() != nil {
		return
	}
	r.node.measureHealth()
	r.node.applyLoad.recordTick()
	for _, g := range r.node.getGroups() {
		if g.replica.isHeld.Load() && g.lock() {
			g.tick()
			g.unlock()
		}
	}
	r.scheduleTick()
}
