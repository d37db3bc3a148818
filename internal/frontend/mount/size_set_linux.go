package mount

import (
	"math"
	"slices"
	"sync/atomic"
)

// maxSizeRanges bounds a sizeSet.
const maxSizeRanges = 8

// logicalTime orders the events of this process. 0 precedes all of them.
type logicalTime uint64

var logicalClock atomic.Uint64

func advanceClock() logicalTime { return logicalTime(logicalClock.Add(1)) }

// sizeRange holds the sizes from low to high, inclusive, and the time of the last event that produced one.
type sizeRange struct {
	low, high uint64
	time      logicalTime
}

func newSingleSize(size uint64) sizeRange { return sizeRange{size, size, advanceClock()} }

func (r sizeRange) merge(other sizeRange) sizeRange {
	return sizeRange{min(r.low, other.low), max(r.high, other.high), max(r.time, other.time)}
}

// sizeSet is a superset of the ranges that were added: beyond maxSizeRanges, it merges the oldest two.
type sizeSet []sizeRange

func (s *sizeSet) add(added sizeRange) {
	if index := slices.IndexFunc(*s, func(r sizeRange) bool { return r.low == added.low && r.high == added.high }); index >= 0 {
		(*s)[index] = (*s)[index].merge(added)
	} else if *s = append(*s, added); len(*s) > maxSizeRanges {
		*s = slices.Replace(*s, 0, 2, (*s)[0].merge((*s)[1]))
	}
}

// remove deletes and returns the ranges that match.
func (s *sizeSet) remove(matches func(sizeRange) bool) (removed sizeSet) {
	*s = slices.DeleteFunc(*s, func(r sizeRange) bool {
		isMatch := matches(r)
		if isMatch {
			removed = append(removed, r)
		}
		return isMatch
	})
	return removed
}

func (s sizeSet) containsSince(size uint64, since logicalTime) bool {
	return slices.ContainsFunc(s, func(r sizeRange) bool { return r.low <= size && size <= r.high && r.time >= since })
}

func (s sizeSet) exceedsSince(size uint64, since logicalTime) bool {
	return slices.ContainsFunc(s, func(r sizeRange) bool { return r.high > size && r.time >= since })
}

// getMinimum returns math.MaxUint64 for an empty set.
func (s sizeSet) getMinimum() uint64 {
	minimum := uint64(math.MaxUint64)
	for _, r := range s {
		minimum = min(minimum, r.low)
	}
	return minimum
}
