package fragment

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"github.com/blindfs/blindfs/internal/server/disk"
	"github.com/blindfs/blindfs/internal/server/segmentlog"
)

const (
	// reclaimInterval is the time between rounds, and the time limit of the compaction in one round.
	reclaimInterval = 10 * time.Second
	// garbageDivisor sets the garbage that is tolerated at rest, as a fraction of the live data.
	garbageDivisor = 4
	// minGarbageDivisor sets the garbage that is tolerated under any load. Less would multiply the copying.
	minGarbageDivisor = 10
	// Rounds run every busyReclaimInterval while the puts of one reclaimInterval exceed 1/busyDivisor of
	// the used bytes, and every minReclaimInterval above 1/veryBusyDivisor. See journal/steady-garbage.md.
	busyReclaimInterval = 2 * time.Second
	busyDivisor         = 64
	minReclaimInterval  = 500 * time.Millisecond
	veryBusyDivisor     = 8
	// A store is idle while the puts of one reclaimInterval are below SegmentSize / idleDivisor.
	idleDivisor = 8
	// maxSpareAge is the age at which a round deletes a spare, or seals the segment that recycles it, since
	// the file can hold truncated blocks. A truncation precedes the removal by at most two reclaimIntervals, and that
	// round starts within one more, which makes 55 s.
	maxSpareAge = 25 * time.Second
	// maxRetainedSpares is the number of spares that are kept for more than one round.
	maxRetainedSpares = 2
	// minGainDivisor sets the least garbage, as a fraction of a segment, that justifies copying it.
	minGainDivisor = 32
	// A segment is small if it has less than SegmentSize / smallSegmentDivisor bytes. Small segments
	// are merged when there are more than maxSmallSegments.
	smallSegmentDivisor = 16
	maxSmallSegments    = 16
	// interruptedCompactionTime is a segmentUsage.garbageTime that has always expired.
	interruptedCompactionTime = -1 << 62
	// typicalIndexEntrySize is the size of a fragment in a compacted index.
	typicalIndexEntrySize = 64
)

// reclaimer is the state that reclaimLock guards.
type reclaimer struct {
	putBytes    int64 // space.putBytes at the previous round
	recentBytes int64 // put per reclaimInterval
	roundTime   time.Time
	interval    time.Duration // from the start of the previous round to that of the next
}

// planRound sets the interval until the next round, and returns the garbage that this one may leave and
// the bytes put per reclaimInterval. It aims at a log of at most 1.5 times the live data.
func (r *reclaimer) planRound(usedBytes, putBytes int64) (toleratedBytes, recentBytes int64) {
	// recentBytes averages the rate over at least busyReclaimInterval.
	elapsed := time.Since(r.roundTime)
	period := max(elapsed, busyReclaimInterval)
	r.recentBytes = int64(float64(r.recentBytes)*max(1-elapsed.Seconds()/period.Seconds(), 0) +
		float64(putBytes-r.putBytes)*max(reclaimInterval.Seconds()/period.Seconds(), 1))
	r.putBytes, r.roundTime, r.interval = putBytes, time.Now(), reclaimInterval
	toleratedBytes, recentBytes = usedBytes/garbageDivisor, r.recentBytes
	switch {
	case recentBytes > usedBytes/8*3:
		// At this rate the superseded blocks that await deletion put the aim out of reach. Recent blocks
		// are the likeliest to be superseded, so waiting a round avoids copying them.
		return toleratedBytes + recentBytes, recentBytes
	case recentBytes > usedBytes/veryBusyDivisor:
		r.interval = minReclaimInterval
	case recentBytes > usedBytes/busyDivisor:
		r.interval = busyReclaimInterval
	}
	// Blocks that await deletion count as used here. They are about half of recentBytes.
	return max(toleratedBytes-recentBytes/2, usedBytes/minGarbageDivisor), recentBytes
}

// candidate is a segment with its usage.
type candidate struct {
	segmentlog.Segment
	usedBytes int64
	isExpired bool
	// isInterrupted is set if a compaction of the segment has begun.
	isInterrupted bool
	// isErasedInPlace is set for a victim that is not compacted.
	isErasedInPlace bool
}

// getFreeableBytes returns the disk space that compacting the segment would free.
func (c candidate) getFreeableBytes() int64 { return c.FileSize - c.usedBytes }

// reclaimPolicy selects the segments of one round.
type reclaimPolicy struct {
	toleratedBytes   int64 // of garbage
	isExhaustive     bool  // compact any segment with garbage
	maxMovedBytes    int64
	usesReserveFiles bool // for the copies
	// spareAgeLimit is maxSpareAge if a segment takes several rounds to fill, and otherwise 0.
	spareAgeLimit time.Duration
}

// Compact frees all the space that can be freed now, and completes the pending erasures.
func (s *Store) Compact(ctx context.Context) error {
	for {
		if isComplete, err := s.runReclaimRound(ctx, true); err != nil {
			return err
		} else if isComplete {
			return cmp.Or(s.compactIndex(ctx), s.measureIndex())
		}
	}
}

func (s *Store) runReclaimer(ctx context.Context) error {
	for timeout := reclaimInterval; ; {
		if err := s.reclaimNeeded.wait(ctx, timeout); err != nil {
			return err
		}
		start := time.Now()
		isComplete, err := s.runReclaimRound(ctx, false)
		s.reclaimLock.acquire()
		timeout = s.reclaimer.interval - time.Since(start)
		s.reclaimLock.release()
		switch {
		case disk.LacksSpace(err):
			s.noteDiskFull()
		case err != nil:
			return err
		case !isComplete:
			timeout = 0
		}
	}
}

// runReclaimRound compacts segments, writes a checkpoint, removes the segments without live blocks and
// erases queued ranges. It reports whether it has compacted all that it selected.
func (s *Store) runReclaimRound(ctx context.Context, isExhaustive bool) (isComplete bool, err error) {
	s.reclaimLock.acquire()
	defer s.reclaimLock.release()
	space := s.getSpace()
	s.mutex.Lock()
	toleratedBytes, recentBytes := s.reclaimer.planRound(s.counters.usedBytes, space.putBytes)
	s.mutex.Unlock()
	policy := reclaimPolicy{isExhaustive: isExhaustive}
	policy.maxMovedBytes, policy.usesReserveFiles = space.getCompactionBudget(s.log.GetUsage())
	if !isExhaustive && !space.isLow() {
		policy.toleratedBytes = toleratedBytes
	}
	keepsSpares := !isExhaustive && !space.isLow() && recentBytes >= int64(s.options.SegmentSize/idleDivisor)
	if keepsSpares && recentBytes < int64(s.options.SegmentSize) {
		policy.spareAgeLimit = maxSpareAge
	}
	// An expired spare must not become the active segment after needsRotation has checked that.
	if err := s.log.TrimSpares(math.MaxInt, maxSpareAge); err != nil {
		return false, err
	}

	// Removal and erasure go on when the disk is too full to copy anything.
	isComplete, compactionErr := s.compactSegments(ctx, policy)
	if compactionErr != nil && !disk.LacksSpace(compactionErr) {
		return false, compactionErr
	}
	// Spares that neither the puts of a whole round nor its copies have used are surplus, and they hold
	// deleted blocks. A segment that takes several rounds to fill may still need one as its successor.
	if err := s.log.TrimSpares(maxRetainedSpares, policy.spareAgeLimit); err != nil {
		return false, err
	}
	if err := s.removeGarbage(ctx); err != nil {
		return false, err
	}
	if !keepsSpares {
		if err := s.log.ReleaseSpares(); err != nil {
			return false, err
		}
		s.indexCompactionNeeded.notify()
	}
	return isComplete, cmp.Or(compactionErr, s.refreshSpace())
}

// compactSegments empties the segments that policy selects, until it has copied policy.maxMovedBytes
// or run for reclaimInterval.
func (s *Store) compactSegments(ctx context.Context, policy reclaimPolicy) (isComplete bool, err error) {
	if s.needsRotation(policy) {
		if err := s.rotateLog(policy); err != nil {
			return false, err
		}
	}
	c, deadline := s.newCompactor(policy.usesReserveFiles), time.Now().Add(reclaimInterval)
	for _, victim := range s.selectVictims(policy) {
		if victim.isErasedInPlace {
			if time.Now().After(deadline) {
				return false, nil
			}
			if isQueued, err := s.queueDeadBlocks(ctx, victim); err != nil {
				return false, err
			} else if isQueued {
				continue
			}
		}
		if victim.usedBytes > max(policy.maxMovedBytes, 0) {
			continue // A partial copy frees nothing, and takes the space that truncates and the index need.
		}
		if c.movedBytes > 0 && c.movedBytes+victim.usedBytes > policy.maxMovedBytes || time.Now().After(deadline) {
			return false, nil
		}
		if err := c.emptySegment(ctx, victim.Number); err != nil {
			return false, err
		}
	}
	return true, nil
}

// rotateLog seals the active segment, unless that is a reserve file whose unused space would be lost.
func (s *Store) rotateLog(policy reclaimPolicy) error {
	if !policy.usesReserveFiles {
		return s.log.Rotate()
	}
	if err := s.log.UseReserveFile(0); err != nil {
		return err
	}
	return s.log.Sync()
}

// removeGarbage removes the sealed segments without live blocks and erases the queued ranges.
func (s *Store) removeGarbage(ctx context.Context) error {
	sealed, active := s.listCandidates()
	var unused []uint64
	for _, c := range sealed {
		if c.usedBytes == 0 {
			unused = append(unused, c.Number)
		}
	}
	// Freeing space must not need any, so removal goes on without the checkpoint.
	checkpointErr := s.Checkpoint()
	if checkpointErr != nil && !disk.LacksSpace(checkpointErr) {
		return checkpointErr
	}
	if err := cmp.Or(s.removeSegments(unused, checkpointErr != nil), checkpointErr); err != nil {
		return err
	}
	return s.eraseQueuedRanges(ctx, active.Number)
}

// removeSegments refills the reserve files first if the disk is full, since another program may take
// whatever is freed. If not even a checkpoint fits, it fills them to their limit.
func (s *Store) removeSegments(numbers []uint64, isIndexBlocked bool) error {
	switch space := s.getSpace(); {
	case len(numbers) == 0:
		return nil
	case isIndexBlocked:
		return s.log.RemoveIntoReserve(space.getMaxReserveFileBytes(), numbers...)
	case space.isExhausted():
		return s.log.RemoveIntoReserve(s.getReserveFileTarget()/4*3-s.log.GetUsage().ReservedTailBytes, numbers...)
	}
	return s.log.Remove(numbers...)
}

// listCandidates returns the segments with their usage, and starts the garbage age of those that have
// new garbage.
func (s *Store) listCandidates() (sealed []candidate, active candidate) {
	segments, now := s.log.ListSegments(), s.options.WallClock().Unix()
	candidates := make([]candidate, len(segments))
	for index, segment := range segments {
		s.mutex.Lock()
		usage := s.counters.segments[segment.Number]
		hasGarbage := usage.usedBytes < segment.Size && usage.garbageTime != erasedGarbageTime+usage.usedBytes
		// An age that started in the future, before the clock jumped back, starts again.
		if usage.usedBytes > 0 && hasGarbage && (usage.garbageTime == 0 || usage.garbageTime > now) {
			usage.garbageTime = now
			s.counters.setSegment(segment.Number, usage)
		}
		s.mutex.Unlock()
		isExpired := hasGarbage && (usage.usedBytes == 0 || now-usage.garbageTime >= int64(s.options.MaxGarbageAge/time.Second))
		candidates[index] = candidate{Segment: segment, usedBytes: usage.usedBytes, isExpired: isExpired, isInterrupted: usage.garbageTime == interruptedCompactionTime}
	}
	return candidates[:len(candidates)-1], candidates[len(candidates)-1]
}

// needsRotation reports whether the active segment holds bytes that can be erased or freed only
// after it is sealed.
func (s *Store) needsRotation(policy reclaimPolicy) bool {
	_, active := s.listCandidates()
	garbageBytes := active.Size - active.usedBytes
	if active.Recycled && time.Since(active.RemovalTime) >= policy.spareAgeLimit || active.isExpired {
		return true
	}
	s.mutex.Lock()
	hasErasures := s.lastErasureSegment >= active.Number
	s.mutex.Unlock()
	return hasErasures || policy.isWorthCopying(garbageBytes, active.Size) && s.GetStats().GarbageBytes > policy.toleratedBytes
}

func (p reclaimPolicy) isWorthCopying(freeableBytes, size int64) bool {
	return freeableBytes > 0 && (p.isExhaustive || freeableBytes >= size/minGainDivisor)
}

// selectVictims returns the segments to compact or erase: those with expired garbage, then the emptiest ones
// until the remaining garbage is tolerable.
func (s *Store) selectVictims(policy reclaimPolicy) (victims []candidate) {
	sealed, _ := s.listCandidates()
	isSmall := func(c candidate) bool { return c.Size < int64(s.options.SegmentSize/smallSegmentDivisor) }
	excessBytes, smallCount := -policy.toleratedBytes, 0
	var others []candidate
	for _, c := range sealed {
		if c.isExpired && !c.isCheaperToErase() || c.usedBytes == 0 {
			victims = append(victims, c)
			continue
		}
		others = append(others, c)
		excessBytes += c.getFreeableBytes()
		if isSmall(c) {
			smallCount++
		}
	}
	slices.SortFunc(others, func(a, b candidate) int { return cmp.Compare(a.usedBytes*b.FileSize, b.usedBytes*a.FileSize) })
	for _, c := range others {
		if excessBytes > 0 && policy.isWorthCopying(c.getFreeableBytes(), c.FileSize) || smallCount > maxSmallSegments && isSmall(c) {
			victims = append(victims, c)
			excessBytes -= c.getFreeableBytes()
		} else if c.isExpired {
			c.isErasedInPlace = true
			victims = append(victims, c)
		}
	}
	// The deadline of expired garbage must not wait for a compaction that never catches up.
	isUnexpired := func(c candidate) bool { return !c.isExpired }
	expired := slices.DeleteFunc(slices.Clone(victims), isUnexpired)
	return append(expired, slices.DeleteFunc(victims, func(c candidate) bool { return c.isExpired })...)
}
