package retry

import (
	"math"
	"sync"
	"time"
)

const (
	// minRecordedLatency is the latency below which no threshold is affected.
	minRecordedLatency = 100 * time.Millisecond
	latencyHalfLife    = 4 * time.Second
	maxSlowThreshold   = 8 * time.Second
)

// LatencyPeak is the highest recent latency of answered requests. Another server is asked only once a
// request is slow by that measure, because fixed delays multiply the load as soon as a queue exceeds
// them (journal/overload.md). The peak rises at once and decays with time. The zero value is ready, and
// safe for concurrent use.
type LatencyPeak struct {
	mutex      sync.Mutex
	peak       time.Duration
	recordTime time.Time
}

// Record takes the latency of one copy of a request, without the time spent on earlier copies.
func (l *LatencyPeak) Record(latency time.Duration) {
	if latency < minRecordedLatency {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.peak, l.recordTime = max(latency, l.getPeakLocked()), time.Now()
}

// GetPeak returns the peak as it has decayed by now.
func (l *LatencyPeak) GetPeak() time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.getPeakLocked()
}

// GetSlowThreshold returns the age from which a request is slower than congestion explains.
func (l *LatencyPeak) GetSlowThreshold() time.Duration {
	return min(3*l.GetPeak(), maxSlowThreshold)
}

func (l *LatencyPeak) getPeakLocked() time.Duration {
	return time.Duration(float64(l.peak) * math.Exp2(-float64(time.Since(l.recordTime))/float64(latencyHalfLife)))
}
