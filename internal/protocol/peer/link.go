package peer

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/blindfs/blindfs/internal/base/timing"
)

const (
	// targetTransitTime is how much of the link's time the admitted transfers take, beyond targetRoundTrips.
	targetTransitTime = timing.TransferPause / 2
	targetRoundTrips  = 4
	// initialWindowSize applies again after rateLifetime without a transfer, because a laptop may have changed its network.
	initialWindowSize = 1 << 20
	rateLifetime      = 10 * targetTransitTime
	minWindowSize     = 256 << 10
	// maxWindowGrowth bounds the window by the bytes that were measured, because a burst says little about a rate.
	maxWindowGrowth = 8
)

// Link is what the Monitors of one node know together. The zero value is ready, and safe for concurrent use.
type Link struct {
	// nearest is the Monitor with the shortest round trip.
	nearest atomic.Pointer[Monitor]

	mutex sync.Mutex
	// receiveTime is when a server last sent anything, and transferTime when a connection last moved bulk bytes,
	// each to within a tick.
	receiveTime, transferTime time.Time
	// saturationEndTime is until when the link, and not a server, counts as the bottleneck of downloads.
	saturationEndTime time.Time
}

// GetShortestRoundTrip returns the time of the fastest ping or call to the nearest responsive server, or 0 before
// the first. It reflects distance, and hardly load.
func (l *Link) GetShortestRoundTrip() time.Duration {
	if nearest := l.nearest.Load(); nearest != nil {
		return time.Duration(nearest.shortestRoundTrip.Load())
	}
	return 0
}

// IsWAN reports whether the servers are beyond the local network.
func (l *Link) IsWAN() bool { return l.GetShortestRoundTrip() >= timing.WANRoundTrip }

// GetReceiveTime returns when a server last sent anything, to within a tick, or zero.
func (l *Link) GetReceiveTime() time.Time {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.receiveTime
}

// GetStallTime returns the time since which a transfer must have progressed to count against its window. It does not
// advance while the link itself is silent. isIdle reports that no transfer has progressed since then.
func (l *Link) GetStallTime() (stallTime time.Time, isIdle bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	stallTime = l.receiveTime.Add(-targetTransitTime/2 - targetRoundTrips*l.GetShortestRoundTrip())
	return stallTime, l.transferTime.Before(stallTime)
}

func (l *Link) recordActivity(now time.Time, hasReceived, hasTransferred bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if hasReceived {
		l.receiveTime = now
	}
	if hasTransferred {
		l.transferTime = now
	}
}

// Rate estimates the rate of a Link in one direction, as the bytes that it carries in about targetTransitTime. It is
// not safe for concurrent use.
type Rate struct {
	// WindowSize is the estimate. It is valid after the first BeginTransfer.
	WindowSize int64
	// NeedsConcurrency is set while the link has both high latency and a high rate: the last transfer of
	// initialWindowSize took less than a quarter of targetTransitTime beyond the round trip of a WAN.
	NeedsConcurrency bool
	// deliveredBytes counts the transfers that have succeeded.
	deliveredBytes int64
	activeCount    int
	lastEndTime    time.Time
}

// Transfer is a Rate's record of a transfer in flight.
type Transfer struct {
	StartTime time.Time
	// priorBytes is the Rate's deliveredBytes at StartTime.
	priorBytes int64
}

// BeginTransfer must be followed by EndTransfer.
func (r *Rate) BeginTransfer(now time.Time) Transfer {
	if r.activeCount == 0 && !now.Before(r.lastEndTime.Add(rateLifetime)) {
		r.WindowSize = initialWindowSize
	}
	r.activeCount++
	return Transfer{now, r.deliveredBytes}
}

// EndTransfer takes the rate of delivery during a transfer of deliveredSize bytes, which is 0 if it failed. That lowers
// the estimate only if progressTime shows that the link delayed the transfer, and not if a server did, or if there was little to send.
func (r *Rate) EndTransfer(now time.Time, link *Link, transfer Transfer, deliveredSize int64, progressTime time.Time) {
	r.activeCount--
	if r.lastEndTime = now; deliveredSize == 0 {
		return
	}
	link.recordActivity(now, true, false)
	r.deliveredBytes += deliveredSize
	if deliveredSize >= initialWindowSize {
		r.NeedsConcurrency = link.IsWAN() && now.Sub(transfer.StartTime) < link.GetShortestRoundTrip()+targetTransitTime/4
	}
	target := targetTransitTime + targetRoundTrips*link.GetShortestRoundTrip()
	duration := max(now.Sub(transfer.StartTime), target/maxWindowGrowth)
	measured := int64(float64(r.deliveredBytes-transfer.priorBytes) * float64(target) / float64(duration))
	if measured > r.WindowSize || progressTime.Sub(transfer.StartTime) > target {
		r.WindowSize = max(measured, minWindowSize)
	}
}
