package mount

import (
	"slices"
	"sync"
	"time"
)

const (
	// replyDelay is the time within which a thread is assumed to process a reply, or to send a request
	// that it has begun. Requests of different threads that are closer than that count as concurrent.
	replyDelay = time.Second
	// maxSizeRanges bounds kernelSize.ranges.
	maxSizeRanges = 8
)

// requestOrigin orders a request relative to others. The zero value is concurrent with all of them.
type requestOrigin struct {
	// threadID is 0 if the thread is outside the mount's PID namespace.
	threadID uint32
	arrival  time.Time
}

func newOrigin(threadID uint32) requestOrigin { return requestOrigin{threadID, time.Now()} }

type sizeRange struct{ low, high uint64 }

// extend returns the smallest range that covers both. A range whose high is 0 counts as empty.
func (r sizeRange) extend(other sizeRange) sizeRange {
	if r.high == 0 {
		return other
	}
	return sizeRange{min(r.low, other.low), max(r.high, other.high)}
}

// kernelSize holds every value that the kernel's size of an inode can have. There can be several,
// because the kernel drops the attributes in a reply if the inode changed during the request.
type kernelSize struct {
	mutex  sync.Mutex
	ranges []sizeRange
	// isReportCertain is set if the last event was a reply with reportedSize, and no earlier event was
	// concurrent with it. The next event that is not concurrent either makes that the only value.
	isReportCertain bool
	reportedSize    uint64
	// truncatingOpenCount is the number of opens with O_TRUNC that may not have returned. Each sets the
	// size to 0 once more after its reply, as soon as no write is in progress.
	truncatingOpenCount int
	// writeEnds spans the ends of the writes since the size was last certain. The kernel can apply one after a
	// later report of a smaller size, and lateEnds spans those. They are not in ranges, where every overwrite
	// after a truncate would become ambiguous.
	writeEnds, lateEnds sizeRange
	// lastThreadID caused the last event, at lastTime. otherTime is that of the last event of any other.
	lastThreadID        uint32
	lastTime, otherTime time.Time
}

// recordEvent reports whether the kernel had finished all earlier events when a request arrived.
func (s *kernelSize) recordEvent(origin requestOrigin) (isOrdered bool) {
	if origin.threadID == 0 || origin.threadID != s.lastThreadID {
		s.lastThreadID, s.otherTime = origin.threadID, s.lastTime
	}
	s.lastTime = time.Now()
	isOrdered = origin.arrival.After(s.otherTime.Add(replyDelay))
	if isOrdered && s.isReportCertain {
		s.ranges = append(s.ranges[:0], sizeRange{s.reportedSize, s.reportedSize})
		s.writeEnds, s.lateEnds = sizeRange{}, sizeRange{}
	}
	if s.truncatingOpenCount > 0 {
		s.add(0)
	}
	s.isReportCertain = false
	return isOrdered
}

func (s *kernelSize) contains(size uint64) bool {
	return slices.ContainsFunc(s.ranges, func(r sizeRange) bool { return r.low <= size && size <= r.high })
}

// recordReport precedes a reply that can set the size.
func (s *kernelSize) recordReport(origin requestOrigin, size uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isReportCertain, s.reportedSize = s.recordEvent(origin), size
	s.add(size)
	if !s.isReportCertain && s.writeEnds.high > size {
		s.lateEnds = s.lateEnds.extend(s.writeEnds)
	}
}

func (s *kernelSize) add(size uint64) {
	if s.contains(size) {
		return
	}
	if s.ranges = append(s.ranges, sizeRange{size, size}); len(s.ranges) > maxSizeRanges {
		s.ranges[1] = sizeRange{min(s.ranges[0].low, s.ranges[1].low), max(s.ranges[0].high, s.ranges[1].high)}
		s.ranges = slices.Delete(s.ranges, 0, 1)
	}
}

// recordChange precedes a reply or notification that changes the inode, and raises its size to at least end.
func (s *kernelSize) recordChange(threadID uint32, end uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.recordEvent(newOrigin(threadID))
	for index, r := range s.ranges {
		s.ranges[index] = sizeRange{max(r.low, end), max(r.high, end)}
	}
	s.ranges = slices.Compact(s.ranges)
	if end > 0 {
		s.writeEnds = s.writeEnds.extend(sizeRange{end, end})
	}
	if s.truncatingOpenCount > 0 {
		s.add(0)
	}
}

// beginTruncatingOpen precedes the reply to an open with O_TRUNC. The caller calls end at each request on
// the new handle, since that proves that the open has returned.
func (s *kernelSize) beginTruncatingOpen(threadID uint32) (end func()) {
	s.recordReport(newOrigin(threadID), 0)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.truncatingOpenCount++
	return sync.OnceFunc(func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.truncatingOpenCount--
	})
}

// mayBeBelow reports whether the kernel's size can be less than size.
func (s *kernelSize) mayBeBelow(size uint64) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.ContainsFunc(s.ranges, func(r sizeRange) bool { return r.low < size })
}

// mayEqual reports whether the kernel can have derived size, in a request that has just arrived, from its own.
func (s *kernelSize) mayEqual(threadID uint32, size uint64) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.recordEvent(newOrigin(threadID))
	return s.contains(size)
}

// mayBeLateEnd reports whether a write that raced a report of a smaller size can have set the kernel's to size.
func (s *kernelSize) mayBeLateEnd(size uint64) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return size > 0 && s.lateEnds.low <= size && size <= s.lateEnds.high
}
