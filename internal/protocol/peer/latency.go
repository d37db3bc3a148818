package peer

import (
	"math"
	"sync"
	"time"

	"github.com/blindfs/blindfs/internal/base/timing"
)

const (
	peakHalfLife     = 40 * timing.Tick
	maxSlowThreshold = 2 * peakHalfLife
	minHedgeDelay    = timing.Tick / 20
)

// Latency estimates the time that servers take to answer one kind of request. Another server is asked only once a
// request is slow by that measure, because fixed delays multiply the load as soon as a queue exceeds them
// (journal/overload.md). The zero value is ready, and safe for concurrent use.
type Latency struct {
	mutex sync.Mutex
	// mean and deviation are smoothed like the round-trip estimate of TCP.
	mean, deviation time.Duration
	// peak rises at once and decays from peakTime on. It ignores latencies below a tick.
	peak     time.Duration
	peakTime time.Time
}

// Record takes the latency of one copy of a request, without the time spent on earlier copies.
func (l *Latency) Record(now time.Time, latency time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if latency >= timing.Tick {
		l.peak, l.peakTime = max(latency, l.getPeakLocked(now)), now
	}
	if l.mean == 0 {
		l.mean, l.deviation = max(latency, 1), latency/2
		return
	}
	// One stalled request must not disable hedging for the next ones.
	difference := min(latency, 4*l.mean+minHedgeDelay) - l.mean
	l.deviation += (difference.Abs() - l.deviation) / 4
	l.mean += difference / 8
}

// GetHedgeDelay returns how long to wait before a cheap copy of a request, or initialDelay before the first Record. It
// is at most a tick, which keeps the stall on a hung server short, unless requests usually take over half as long.
func (l *Latency) GetHedgeDelay(initialDelay time.Duration) time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.mean == 0 {
		return initialDelay
	}
	return max(minHedgeDelay, 2*l.mean, min(l.mean+4*l.deviation, timing.Tick))
}

// GetMean returns the smoothed latency, or 0 before the first Record.
func (l *Latency) GetMean() time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.mean
}

// GetPeak returns the highest recent latency.
func (l *Latency) GetPeak(now time.Time) time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.getPeakLocked(now)
}

// GetSlowThreshold returns the age from which a request is slower than congestion explains.
func (l *Latency) GetSlowThreshold(now time.Time) time.Duration {
	return min(3*l.GetPeak(now), maxSlowThreshold)
}

func (l *Latency) getPeakLocked(now time.Time) time.Duration {
	if l.peak == 0 {
		return 0
	}
	return time.Duration(float64(l.peak) * math.Exp2(-float64(max(now.Sub(l.peakTime), 0))/float64(peakHalfLife)))
}
