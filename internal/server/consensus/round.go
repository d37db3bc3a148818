package consensus

// Proposals, reads and messages only queue. A round, on the executor, turns the queues of all groups into entries, read
// index requests and one message per peer, and its records share one write of the log. So the cost of Raft is per round.
//
// Under load a round waits for the previous write, which its records would have to wait for anyway. To Raft that is a
// slower network, so safety does not depend on it (journal/metadata-rounds.md).

import (
	"sync/atomic"
	"time"

	"github.com/blindfs/blindfs/internal/base/executor"
	"github.com/blindfs/blindfs/internal/base/failstop"
)

const (
	// minHoldingWriteBytes is the size from which a write delays the next round. It is that of about 12 commits. With
	// fewer, few requests would share the round.
	minHoldingWriteBytes = 2 << 10
	// maxHoldDuration bounds that delay, so that a slow disk stalls neither reads nor the commits of the other servers.
	maxHoldDuration = time.Millisecond
)

// roundScheduler runs a node's rounds and ticks.
type roundScheduler struct {
	node *Node
	hook *executor.Hook
	// isRequested is set while work waits for a round.
	isRequested atomic.Bool
	// isHolding is set while a round runs, and then until its write ends or holdTimer expires.
	isHolding atomic.Bool
	// hasDeferredMessages is set if a follower has got a deferred message since the last round.
	hasDeferredMessages atomic.Bool
	// pendingWriteBytes is the size of the records of all groups that are not durable yet.
	pendingWriteBytes atomic.Int64

	mutex     failstop.Mutex
	dueGroups []*Group

	// The executor owns these.
	takenGroups                         []*Group
	holdTimer, deferralTimer, tickTimer *executor.Timer
	isDeferralTimerRunning              bool
	nextTickTime                        time.Time
}

func (r *roundScheduler) initialize(n *Node) {
	r.node = n
	r.hook = n.executor.NewHook(func() {
		if !r.isHolding.Load() {
			r.runRound()
		}
	})
	r.holdTimer, r.deferralTimer, r.tickTimer = n.executor.NewTimer(r.runRound), n.executor.NewTimer(r.sendDeferred), n.executor.NewTimer(r.tickGroups)
}

// requestRound may be called on any goroutine.
func (r *roundScheduler) requestRound() {
	if !r.isRequested.Load() && !r.isRequested.Swap(true) && !r.isHolding.Load() {
		r.hook.Schedule()
	}
}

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

// runRound also ends a hold. It runs on the executor.
func (r *roundScheduler) runRound() {
	r.isHolding.Store(true)
	if r.isRequested.Swap(false) {
		r.proposeDueGroups()
		r.node.log.Submit()
		r.node.flushPeers()
		if r.hasDeferredMessages.Swap(false) && !r.isDeferralTimerRunning {
			r.isDeferralTimerRunning = true
			r.deferralTimer.Reset(deferralInterval)
		}
		if r.pendingWriteBytes.Load() >= minHoldingWriteBytes {
			r.holdTimer.Reset(maxHoldDuration)
			return
		}
	}
	r.holdTimer.Stop()
	if r.isHolding.Store(false); r.isRequested.Load() {
		r.hook.Schedule()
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
