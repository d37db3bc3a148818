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
	// A store is idle while the puts of one reclaimInterval are below SegmentSize / idleDivisor.
	idleDivisor = 8
	// maxSpareAge is the age at which a round deletes a spare, or seals the segment that recycles it, since
	// the file can hold truncated blocks. A truncation precedes the removal by at most two reclaimIntervals, and that
	// round starts within one more, which makes 55 s.
	maxSpareAge = 25 * time.Second
	// minRetainedSpares is the number of spares that a store under load keeps even beyond reclaimPolicy.peakBytes.
	minRetainedSpares = 2
	// minGainDivisor sets the least garbage, as a fraction of a segment, that justifies copying it.
	minGainDivisor = 32
	// The active segment is sealed early once it holds 1/activeGarbageDivisor of the tolerated garbage.
	activeGarbageDivisor = 8
	// A segment is small if it has less than SegmentSize / smallSegmentDivisor bytes. Small segments
	// are merged when there are more than maxSmallSegments.
	smallSegmentDivisor = 16
	maxSmallSegments    = 16
	// interruptedCompactionTime is a segmentUsage.garbageTime that has always expired.
	interruptedCompactionTime = -1 << 62
	// typicalIndexEntrySize is the size of a fragment in a compacted index.
	typicalIndexEntrySize = 64
)

// candidate is a segment with its usage.
type candidate struct {
	segmentlog.Segment
	usedBytes int64
	isExpired bool
	// isInterrupted is set if a compaction of the segment has begun, or it cannot be erased in place.
	isInterrupted bool
	// isErasedInPlace is set for a victim that is not compacted.
	isErasedInPlace bool
}

func (c candidate) getGarbageBytes() int64 { return c.Size - c.usedBytes }

// getFreeableBytes returns the disk space that compacting the segment would free.
func (c candidate) getFreeableBytes() int64 { return c.FileSize - c.usedBytes }

// getPriority returns the space that compaction frees per byte copied, weighted by the segment's age. A young
// segment still loses blocks quickly, so it is cheaper to copy later. See journal/write-amplification.md.
func (c candidate) getPriority(activeSegment uint64) float64 {
	return float64(c.getFreeableBytes()) / float64(c.usedBytes) * math.Sqrt(float64(activeSegment-c.Number))
}

// reclaimPolicy selects the segments of one round.
type reclaimPolicy struct {
	toleratedBytes int64 // of garbage
	isExhaustive   bool  // compact any segment with garbage
	maxMovedBytes  int64
	// roundBytes is the copying after which the round ends, since copies and their sources exist together until then.
	roundBytes       int64
	usesReserveFiles bool // for the copies
	keepsSpares      bool
	// peakBytes is the planned size of the log at the end of the round's copying. Spares may fill it.
	peakBytes int64
	// defersRotation is set if the puts may yet fill the active segment before an erasure in it is due.
	defersRotation bool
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
	policy := s.choosePolicy(isExhaustive)
	// An expired spare must not become the active segment after needsRotation has checked that.
	if err := s.log.TrimSpares(math.MaxInt, maxSpareAge); err != nil {
		return false, err
	}

	if err := s.retryGaps(); err != nil && !disk.LacksSpace(err) {
		return false, err
	}

	// Removal and erasure go on when the disk is too full to copy anything.
	isComplete, compactionErr := s.compactSegments(ctx, policy)
	if compactionErr != nil && !disk.LacksSpace(compactionErr) {
		return false, compactionErr
	}
	if err := s.log.TrimSpares(s.getMaxSpareCount(policy), maxSpareAge); err != nil {
		return false, err
	}
	if err := s.removeGarbage(ctx); err != nil {
		return false, err
	}
	if !policy.keepsSpares {
		if err := s.log.ReleaseSpares(); err != nil {
			return false, err
		}
		s.indexCompactionNeeded.notify()
	}
	return isComplete, cmp.Or(compactionErr, s.refreshSpace())
}

// choosePolicy starts a round. The caller holds reclaimLock.
func (s *Store) choosePolicy(isExhaustive bool) reclaimPolicy {
	liveBytes, usage := s.GetStats().LiveBytes, s.log.GetUsage()
	s.mutex.Lock()
	space, usedBytes := s.space, s.counters.usedBytes
	s.space.roundUsedBytes = usedBytes
	s.mutex.Unlock()
	s.reclaimer.updatePutRate(space.putBytes)
	otherBytes := space.indexBytes + space.ballastBytes + usage.ReserveFileBytes + minRetainedSpares*int64(s.options.SegmentSize)
	toleratedBytes := s.reclaimer.planRound(liveBytes, usedBytes, otherBytes)

	// Each round costs a checkpoint, so one that may take extra space copies more.
	policy := reclaimPolicy{isExhaustive: isExhaustive, roundBytes: max(usedBytes/copyDivisor+s.reclaimer.extraBytes/4, int64(s.options.SegmentSize))}
	policy.maxMovedBytes, policy.usesReserveFiles = space.getCompactionBudget(usage)
	if isExhaustive || space.isExhausted() {
		return policy
	}
	// Garbage takes at most half of the headroom, and none that the largest put needs.
	policy.toleratedBytes = max(min(toleratedBytes, (space.getHeadroom(usedBytes)-maxRecordSize)/2), 0)
	policy.keepsSpares = space.canAllocate(0, false) && s.reclaimer.recentBytes >= int64(s.options.SegmentSize/idleDivisor)
	// extraBytes follows the noise of the rate, which should not delete spares and create them again.
	policy.peakBytes = usedBytes + policy.toleratedBytes + s.reclaimer.extraBytes/2 + usedBytes/copyDivisor + s.reclaimer.estimatePutBytes(s.reclaimer.interval)
	segments := s.log.ListSegments()
	policy.defersRotation = s.reclaimer.measureActiveAge(segments[len(segments)-1].Number)+s.reclaimer.interval < reclaimInterval
	return policy
}

// getMaxSpareCount returns how many spares outlast a round's copying. A put to a new file costs several times one to a spare.
func (s *Store) getMaxSpareCount(policy reclaimPolicy) int {
	if !policy.keepsSpares {
		return 0
	}
	return minRetainedSpares + int(max(policy.peakBytes-s.log.GetUsage().FileBytes, 0)/int64(s.options.SegmentSize))
}

// compactSegments empties the segments that policy selects, until it has copied as much as policy allows
// or run for reclaimInterval.
func (s *Store) compactSegments(ctx context.Context, policy reclaimPolicy) (isComplete bool, err error) {
	if s.needsRotation(policy) {
		if err := s.rotateLog(policy); err != nil {
			return false, err
		}
	}
	c, deadline := s.newCompactor(policy.usesReserveFiles), time.Now().Add(reclaimInterval)
	hasFreedGarbage := false
	for _, victim := range s.selectVictims(policy) {
		if time.Now().After(deadline) {
			return false, nil
		}
		if victim.isErasedInPlace {
			if isQueued, err := s.queueDeadBlocks(ctx, victim); err != nil {
				return false, err
			} else if isQueued {
				continue
			}
		}
		if victim.usedBytes > max(policy.maxMovedBytes, 0) {
			continue // A partial copy frees nothing, and takes the space that truncates and the index need.
		}
		if c.movedBytes > 0 && c.movedBytes+victim.usedBytes > policy.maxMovedBytes || c.movedBytes > policy.roundBytes {
			// Copies can have as much padding as their sources, so rounds that free only padding need not end.
			return !hasFreedGarbage, nil
		}
		if err := c.emptySegment(ctx, victim); err != nil {
			return false, err
		}
		hasFreedGarbage = hasFreedGarbage || victim.getGarbageBytes() > 0 && s.getSegmentUsage(victim.Number).usedBytes == 0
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
	checkpointErr := s.persistChanges(isAlwaysNeeded, true)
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
// new garbage. It omits those with a gap. The caller holds reclaimLock.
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
		isExpired := hasGarbage && (usage.usedBytes == 0 || segment.IsDamaged || now-usage.garbageTime >= int64(s.options.MaxGarbageAge/time.Second))
		isInterrupted := usage.garbageTime == interruptedCompactionTime || segment.IsDamaged
		candidates[index] = candidate{Segment: segment, usedBytes: usage.usedBytes, isExpired: isExpired, isInterrupted: isInterrupted}
	}
	sealed, active = candidates[:len(candidates)-1], candidates[len(candidates)-1]
	return slices.DeleteFunc(sealed, func(c candidate) bool { return s.hasGap(c.Number) }), active
}

// needsRotation reports whether the active segment holds bytes that can be erased or freed only
// after it is sealed.
func (s *Store) needsRotation(policy reclaimPolicy) bool {
	_, active := s.listCandidates()
	if active.Recycled && (!policy.keepsSpares || time.Since(active.RemovalTime) >= maxSpareAge) || active.isExpired {
		return true
	}
	s.mutex.Lock()
	hasErasures := s.lastErasureSegment >= active.Number && !policy.defersRotation
	s.mutex.Unlock()
	return hasErasures || policy.isWorthCopying(active.getGarbageBytes(), active.Size) && active.getGarbageBytes() > policy.toleratedBytes/activeGarbageDivisor &&
		s.GetStats().GarbageBytes > policy.toleratedBytes
}

func (p reclaimPolicy) isWorthCopying(freeableBytes, size int64) bool {
	return freeableBytes > 0 && (p.isExhaustive || freeableBytes >= size/minGainDivisor)
}

// selectVictims returns the segments to compact or erase: those with expired garbage, then others by priority
// until the remaining garbage is tolerable.
func (s *Store) selectVictims(policy reclaimPolicy) (victims []candidate) {
	sealed, active := s.listCandidates()
	s.countUnfreeableBytes(policy, sealed, active)
	isSmall := func(c candidate) bool { return c.Size < int64(s.options.SegmentSize/smallSegmentDivisor) }
	excessBytes, smallCount := active.getGarbageBytes()-policy.toleratedBytes, 0
	var others []candidate
	for _, c := range sealed {
		if c.isExpired && !c.isCheaperToErase() || c.usedBytes == 0 {
			victims = append(victims, c)
			continue
		}
		if !c.isExpired && !policy.isExhaustive && s.reclaimer.isPostponed(c.Number) {
			continue
		}
		others = append(others, c)
		excessBytes += c.getFreeableBytes()
		if isSmall(c) {
			smallCount++
		}
	}
	slices.SortFunc(others, func(a, b candidate) int {
		return cmp.Compare(b.getPriority(active.Number), a.getPriority(active.Number))
	})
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
	rank := map[bool]int{true: 0, false: 1}
	slices.SortStableFunc(victims, func(a, b candidate) int { return rank[a.isExpired] - rank[b.isExpired] })
	return victims
}

// countUnfreeableBytes records the garbage that compaction leaves even on a full disk, so that no put waits for it.
func (s *Store) countUnfreeableBytes(policy reclaimPolicy, sealed []candidate, active candidate) {
	var byteCount int64
	for _, c := range append(sealed, active) {
		if !policy.isWorthCopying(c.getGarbageBytes(), c.Size) || c.usedBytes > policy.maxMovedBytes || c.usedBytes > 0 && s.reclaimer.isPostponed(c.Number) {
			byteCount += c.getGarbageBytes()
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.space.unfreeableBytes = byteCount
}
