package consensus

// Proposals, reads and messages only queue. A round, on the executor, turns the queues of all groups into entries, read
// index requests and one message per peer, and its records share one write of the log. So the cost of Raft is per round.
// Under load, entries and read index requests therefore start at intervals, without waiting for earlier ones. Responses
// do not wait for that interval (journal/round-pacing.md).

import (
	"sync/atomic"
	"time"

	"github.com/blindfs/blindfs/internal/base/executor"
	"github.com/blindfs/blindfs/internal/base/failstop"
)

const (
	// The interval between rounds with proposals or reads is the round trip to a quorum divided by roundsPerRoundTrip. So
	// a request waits for a sixth of a round trip on average, and a congested network gets fewer packets.
	roundsPerRoundTrip = 3
	minRoundInterval   = 600 * time.Microsecond
	maxRoundInterval   = 5 * time.Millisecond
	// The round trip moves by 1/roundTripWeight toward each sample, and toward 0 in each tick, because only reads supply samples.
	roundTripWeight = 16
)

// urgency says when the waiting commands or reads of a group start.
type urgency uint8

const (
	urgencyNone      urgency = iota // not before some other event
	urgencyPaced                    // after the interval, or with another group's
	urgencyImmediate                // at once, unless the executors are paced
)

// roundScheduler runs a node's rounds and ticks.
type roundScheduler struct {
	node *Node
	hook *executor.Hook
	// hasDeferredMessages is set if a follower has got a deferred message since the last round.
	hasDeferredMessages atomic.Bool
	// roundTrip is the recent mean time in which this leader's read indices were confirmed.
	roundTrip atomic.Int64
	// promotionCount is the highest peer.promotionNumber.
	promotionCount atomic.Uint64

	mutex     failstop.Mutex
	dueGroups []*Group
	// dueUrgency is the highest of dueGroups.
	dueUrgency urgency

	// The executor owns these.
	takenGroups                             []*Group
	intervalTimer, deferralTimer, tickTimer *executor.Timer
	isDeferralTimerRunning                  bool
	intervalEndTime, nextTickTime           time.Time
}

func (r *roundScheduler) initialize(n *Node) {
	r.node = n
	r.hook = n.executor.NewHook(r.runRound)
	r.intervalTimer = n.executor.NewTimer(r.requestRound)
	r.deferralTimer, r.tickTimer = n.executor.NewTimer(r.sendDeferred), n.executor.NewTimer(r.tickGroups)
}

// requestRound may be called on any goroutine.
func (r *roundScheduler) requestRound() { r.hook.Schedule() }

// addGroup makes a round visit g, which is locked, unless level is urgencyNone.
func (r *roundScheduler) addGroup(g *Group, level urgency) {
	if level <= g.roundUrgency {
		return
	}
	r.mutex.Lock()
	if g.roundUrgency == urgencyNone {
		r.dueGroups = append(r.dueGroups, g)
	}
	isRaised := level > r.dueUrgency
	g.roundUrgency, r.dueUrgency = level, max(r.dueUrgency, level)
	if r.mutex.Unlock(); isRaised {
		r.requestRound()
	}
}

// runRound runs on the executor.
func (r *roundScheduler) runRound() {
	r.proposeDueGroups()
	r.node.flushPeers()
	if r.hasDeferredMessages.Swap(false) && !r.isDeferralTimerRunning {
		r.isDeferralTimerRunning = true
		r.deferralTimer.Reset(max(time.Duration(r.roundTrip.Load()), deferralInterval))
	}
}

// recordRoundTrip may be called on any goroutine.
func (r *roundScheduler) recordRoundTrip(sample time.Duration) {
	r.roundTrip.Add((int64(min(sample, roundsPerRoundTrip*maxRoundInterval)) - r.roundTrip.Load()) / roundTripWeight)
}

func (r *roundScheduler) getInterval() time.Duration {
	return max(time.Duration(r.roundTrip.Load())/roundsPerRoundTrip, minRoundInterval)
}

// takeDueGroups returns no group before the work of one is due, and then all.
func (r *roundScheduler) takeDueGroups() []*Group {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.dueUrgency == urgencyNone {
		return nil
	}
	now := r.node.executor.Now()
	if delay := r.intervalEndTime.Sub(now); delay > 0 && (r.dueUrgency == urgencyPaced || r.node.config.Pacer.IsActive(now)) {
		r.intervalTimer.Reset(delay)
		return nil
	}
	r.intervalTimer.Stop()
	r.intervalEndTime, r.dueUrgency = now.Add(r.getInterval()), urgencyNone
	r.dueGroups, r.takenGroups = r.takenGroups[:0], r.dueGroups
	return r.takenGroups
}

func (r *roundScheduler) proposeDueGroups() {
	for _, g := range r.takeDueGroups() {
		if !g.lock() {
			continue
		}
		g.roundUrgency = urgencyNone
		for g.proposer.proposeNextEntry() || g.reads.requestReadIndex() {
			g.drainRaft()
		}
		g.unlock()
	}
}

// sendDeferred queues the deferred messages of all groups. It ends the interval, because their packets can carry a round too.
func (r *roundScheduler) sendDeferred() {
	r.isDeferralTimerRunning, r.intervalEndTime = false, time.Time{}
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
	r.recordRoundTrip(0)
	for _, g := range r.node.getGroups() {
		if g.replica.isHeld.Load() && g.lock() {
			g.tick()
			g.unlock()
		}
	}
	r.scheduleTick()
}
