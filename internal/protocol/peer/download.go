package peer

import (
	"time"

	"github.com/blindfs/blindfs/internal/base/timing"
)

const (
	// saturationFactor is for how many times the latency of a large read its client trusts that its own link is the
	// bottleneck. It bounds the share of a slow link that redundant copies take.
	saturationFactor = 16
	// slowServerFactor is how many times more bytes another connection must deliver for a server to count as slow.
	slowServerFactor = 4
)

// Source is a server that can answer a large read.
type Source struct {
	Status
	// PriorBytes is Status.ReceivedBytes at the start of the read.
	PriorBytes int64
	// SendTime is zero unless the server has a copy of the request in flight.
	SendTime time.Time
}

func (s *Source) getDeliveredBytes() int64 { return s.ReceivedBytes - s.PriorBytes }

// RecordRedundantCopy takes the latency of a large read that finished before its later copies, which so have only taken
// bandwidth from it. After a short read, the copy has more probably lost because its own server is slow.
func (l *Link) RecordRedundantCopy(now time.Time, latency time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if latency >= targetTransitTime/2 {
		l.saturationEndTime = now.Add(saturationFactor * latency)
	}
}

// IsDownloadCopyRedundant reports whether a large read that is late should go on waiting for the sources that it has asked.
// If its bytes move, either the server or the link is slow, and only one copy to another server can tell which.
func (l *Link) IsDownloadCopyRedundant(schedule *timing.Schedule, sources []Source) bool {
	pendingCount, isMoving := 0, false
	for index, source := range sources {
		if source.SendTime.IsZero() {
			continue
		}
		if pendingCount++; source.isInTransit(schedule, source.SendTime) {
			if isMoving = true; isSharingLink(schedule, sources, index) {
				return true
			}
		}
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return isMoving && (pendingCount > 1 || !schedule.IsDue(l.saturationEndTime))
}

// isSharingLink reports whether sources[index] delivers while other sources deliver other responses at no much
// higher rate. A copy would then only wait behind those.
func isSharingLink(schedule *timing.Schedule, sources []Source, index int) bool {
	hasBusySource := false
	for otherIndex, other := range sources {
		if other.getDeliveredBytes() > slowServerFactor*sources[index].getDeliveredBytes() {
			return false
		}
		hasBusySource = hasBusySource || otherIndex != index && !schedule.HasElapsed(other.TransferTime, timing.Tick)
	}
	return hasBusySource && !schedule.HasElapsed(sources[index].TransferTime, timing.Tick)
}
