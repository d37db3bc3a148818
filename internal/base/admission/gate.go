// Package admission bounds the work in a FIFO stage, such as a log, by the time that it will take. Work that bypasses the
// Gate then waits for only that long. See journal/admission.md.
package admission

import (
	"context"
	"errors"
	"time"

	"github.com/blindfs/blindfs/internal/base/failstop"
)

// ErrBacklog is the result of a Request whose flow has waited for longer than its MaxBacklog.
var ErrBacklog = errors.New("earlier work of the same flow is still queued")

// Gate admits work while its total cost is below a limit. The limit follows the stage's rate, so that work takes TargetDelay
// plus twice the latency of the idle stage. The other work waits, and its flows take turns. The exported fields are constant.
type Gate struct {
	// The limit stays between MinCost and MaxCost.
	MinCost, MaxCost int64
	TargetDelay      time.Duration
	// MeasureLatency, unless it is nil, returns the current latency of the stage, and must not block. It is for work that also passes
	// other stages between Acquire and Release, whose latency a lower limit would not reduce.
	MeasureLatency func() time.Duration
	// No request is refused while the waiters of its flow cost less than FlowQueueCost, and all waiters less than QueueCost.
	FlowQueueCost, QueueCost int64

	mutex failstop.Mutex
	// The limit is MinCost plus extraCost.
	extraCost   float64
	activeCost  int64
	idleLatency time.Duration
	waiting     flow
}

// Request describes a unit of work.
type Request struct {
	Cost int64
	// Flow is a comparable key for each level of fairness, such as a volume and a device. Each flow is FIFO.
	Flow [2]any
	// MaxBacklog, unless it is 0, refuses the request if the first waiter of its flow is older, and the queue is full.
	MaxBacklog time.Duration
}

// Permit is admitted work.
type Permit struct {
	gate      *Gate
	cost      int64
	startTime time.Time
	// wasIdle is set if no other work was active at the start, and wasBusy if half of the limit was.
	wasIdle, wasBusy bool
}

// Acquire waits for the request's turn. It fails with ErrBacklog or the error of ctx.
func (g *Gate) Acquire(ctx context.Context, request Request) (Permit, error) {
	g.mutex.Lock()
	if g.hasRoom() { // Then nothing waits.
		defer g.mutex.Unlock()
		return g.newPermit(request.Cost), nil
	}
	leaf := g.waiting.getLeaf(request.Flow[:])
	isQueueFull := leaf.waitingCost >= g.FlowQueueCost || g.waiting.waitingCost >= g.QueueCost
	if first := leaf.getFirstWaiter(); first != nil && isQueueFull && request.MaxBacklog > 0 && time.Since(first.arrivalTime) > request.MaxBacklog {
		g.mutex.Unlock()
		return Permit{}, ErrBacklog
	}
	w := leaf.addWaiter(request.Cost)
	g.mutex.Unlock()
	select {
	case permit := <-w.admitted:
		return permit, nil
	case <-ctx.Done():
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if len(w.admitted) > 0 {
		return <-w.admitted, nil
	}
	w.remove()
	return Permit{}, ctx.Err()
}

func (g *Gate) getLimit() int64 { return g.MinCost + int64(g.extraCost) }

func (g *Gate) hasRoom() bool { return g.activeCost < g.getLimit() }

func (g *Gate) newPermit(cost int64) Permit {
	wasIdle := g.activeCost == 0
	g.activeCost += cost
	return Permit{gate: g, cost: cost, startTime: time.Now(), wasIdle: wasIdle, wasBusy: 2*g.activeCost >= g.getLimit()}
}

// Release must be called once, when the work has ended with err. It does not block.
func (p Permit) Release(err error) {
	g, latency := p.gate, time.Since(p.startTime)
	if g.MeasureLatency != nil {
		latency = g.MeasureLatency()
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.activeCost -= p.cost; err == nil {
		g.adjustLimit(p, latency)
	}
	for g.hasRoom() && !g.waiting.isEmpty() {
		w := g.waiting.takeNextWaiter()
		w.admitted <- g.newPermit(w.cost)
	}
}

// adjustLimit multiplies the limit, over one limit's worth of work, by the ratio of the target to the latency, and at most by 2.
func (g *Gate) adjustLimit(p Permit, latency time.Duration) {
	if g.idleLatency = min(g.idleLatency, latency); p.wasIdle {
		g.idleLatency += (latency - g.idleLatency) / 2
	}
	ratio := min(float64(g.TargetDelay+2*g.idleLatency)/float64(max(latency, 1)), 2)
	if ratio < 1 || p.wasBusy {
		g.extraCost = min(max(g.extraCost+(ratio-1)*float64(p.cost), 0), float64(g.MaxCost-g.MinCost))
	}
}
