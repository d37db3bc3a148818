package fragment

import (
	"encoding/binary"
	"maps"

	"github.com/blindfs/blindfs/internal/protocol/format"
)

// GroupStats counts the contents of a placement group.
type GroupStats struct {
	// LiveBytes is the size of the live sealed blocks.
	LiveBytes     int64
	FragmentCount int64
	// UnconfirmedCount and DamagedCount are the numbers of fragments that have such blocks.
	UnconfirmedCount int64
	DamagedCount     int64
}

// Add adds other to s.
func (s *GroupStats) Add(other GroupStats) {
	s.LiveBytes += other.LiveBytes
	s.FragmentCount += other.FragmentCount
	s.UnconfirmedCount += other.UnconfirmedCount
	s.DamagedCount += other.DamagedCount
}

// Stats describes a store.
type Stats struct {
	GroupStats // of all groups
	// CapacityBytes is 0 if neither the options nor the file system give one.
	CapacityBytes int64
	// DiskBytes is the size of the store's files.
	DiskBytes int64
	// AvailableBytes is the space that ordinary puts can still take, with the garbage that compaction would free for them.
	AvailableBytes int64
	// GarbageBytes is the log space that compaction can free.
	GarbageBytes int64
	// PutBytes and MovedBytes are the records that puts and compaction have written since Open.
	PutBytes, MovedBytes int64
}

// segmentUsage describes a segment that has live blocks.
type segmentUsage struct {
	// usedBytes is the log space that the live and damaged blocks would need after compaction.
	usedBytes int64
	// garbageTime is the Unix time in seconds at which garbage was first seen in the segment, or 0.
	garbageTime int64
}

// counters are sums over the index entries. They are saved with each checkpoint.
type counters struct {
	segments      map[uint64]segmentUsage
	groups        map[uint32]*groupCounters // keeps the groups that have become empty
	usedBytes     int64                     // of all segments
	dirtySegments map[uint64]struct{}
}

type groupCounters struct {
	GroupStats
	isDirty bool
	digest  groupDigest // not saved
}

func newCounters() counters {
	return counters{segments: map[uint64]segmentUsage{}, dirtySegments: map[uint64]struct{}{}, groups: map[uint32]*groupCounters{}}
}

// getGroup creates the counters of a group on first use.
func (c *counters) getGroup(group uint32) *groupCounters {
	counters := c.groups[group]
	if counters == nil {
		counters = new(groupCounters)
		c.groups[group] = counters
	}
	return counters
}

// getStats returns the share of e in the counters of its group.
func (e *entry) getStats() (stats GroupStats) {
	flags := e.getFlags()
	if flags&hasUnconfirmed != 0 {
		stats.UnconfirmedCount = 1
	}
	if flags&hasDamaged != 0 {
		stats.DamagedCount = 1
	}
	if flags != 0 {
		stats.FragmentCount, stats.LiveBytes = 1, int64(e.getLive().Count())*format.SealedBlockSize
	}
	return stats
}

// replaceEntry accounts for a changed entry, and reports whether its group has no fragment left.
func (c *counters) replaceEntry(key Key, previous, next *entry) (isGroupEmpty bool) {
	// Adding first keeps the counters of a segment that holds live blocks throughout.
	for _, l := range next.locations {
		c.addUsedBytes(l.position.Segment, getUsedBytes(l.live)-getUsedBytes(previous.getLiveAt(l.position)))
	}
	for _, l := range previous.locations {
		if next.getLiveAt(l.position).IsEmpty() {
			c.addUsedBytes(l.position.Segment, -getUsedBytes(l.live))
		}
	}
	group, removed := c.getGroup(key.Group), previous.getStats()
	if before, after := previous.getConfirmed(), next.getConfirmed(); before != after {
		group.digest.delta += key.GetDigest(after.AndNot(before)) - key.GetDigest(before.AndNot(after))
	}
	group.Add(next.getStats())
	group.Add(GroupStats{-removed.LiveBytes, -removed.FragmentCount, -removed.UnconfirmedCount, -removed.DamagedCount})
	group.isDirty = true
	return group.FragmentCount == 0
}

// getUsedBytes returns the log space that the live blocks of a record would need after compaction.
func getUsedBytes(live Bitmap) int64 {
	if live.IsEmpty() {
		return 0
	}
	return getRecordSize(live)
}

func (c *counters) addUsedBytes(segment uint64, delta int64) {
	if delta != 0 {
		usage := c.segments[segment]
		usage.usedBytes += delta
		c.setSegment(segment, usage)
	}
}

func (c *counters) setSegment(number uint64, usage segmentUsage) {
	c.usedBytes += usage.usedBytes - c.segments[number].usedBytes
	c.dirtySegments[number] = struct{}{}
	if usage.usedBytes == 0 {
		delete(c.segments, number)
	} else {
		c.segments[number] = usage
	}
}

// takeChanges returns a copy of the counters that have changed since the last call.
func (c *counters) takeChanges() counters {
	changed := newCounters()
	for number := range c.dirtySegments {
		changed.segments[number] = c.segments[number]
	}
	clear(c.dirtySegments)
	for group, counters := range c.groups {
		if counters.isDirty {
			counters.isDirty = false
			changed.groups[group] = new(*counters)
		}
	}
	return changed
}

// writeChanges writes a result of takeChanges, from which omitted entries may have been subtracted.
func (c *counters) writeChanges(batch *indexBatch) {
	writeSegment := func(number uint64) {
		usage := c.segments[number]
		batch.writeKey(binary.BigEndian.AppendUint64([]byte{segmentTable}, number), encodeIntegers(usage.usedBytes, usage.garbageTime), usage.usedBytes > 0, true)
	}
	for number := range c.segments {
		writeSegment(number)
	}
	for number := range c.dirtySegments { // The subtraction may have removed it from segments.
		writeSegment(number)
	}
	for group, stats := range c.groups {
		value := encodeIntegers(stats.LiveBytes, stats.FragmentCount, stats.UnconfirmedCount, stats.DamagedCount)
		batch.writeKey(binary.BigEndian.AppendUint32([]byte{groupTable}, group), value, stats.FragmentCount > 0, true)
	}
}

// finishCommit takes the counters that were written. The next commit again writes those that lack omitted entries.
func (c *counters) finishCommit(written *counters) {
	maps.Copy(c.dirtySegments, written.dirtySegments)
	for group, saved := range written.groups {
		counters := c.groups[group]
		counters.digest.publishedDelta, counters.isDirty = saved.digest.delta, counters.isDirty || saved.isDirty
	}
}

func (c *counters) loadSegment(key, value []byte) (bool, error) {
	d := decoder{data: value}
	usage := segmentUsage{usedBytes: d.readInt(), garbageTime: d.readInt()}
	c.segments[binary.BigEndian.Uint64(key[1:])] = usage
	c.usedBytes += usage.usedBytes
	return true, d.finish("segment counter")
}

func (c *counters) loadGroup(key, value []byte) (bool, error) {
	d := decoder{data: value}
	c.getGroup(binary.BigEndian.Uint32(key[1:])).GroupStats = GroupStats{
		LiveBytes: d.readInt(), FragmentCount: d.readInt(), UnconfirmedCount: d.readInt(), DamagedCount: d.readInt(),
	}
	return true, d.finish("group counter")
}

// GetGroupStats returns the counters of each group that has fragments.
func (s *Store) GetGroupStats() map[uint32]GroupStats {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	stats := make(map[uint32]GroupStats, len(s.counters.groups))
	for group, counters := range s.counters.groups {
		if counters.FragmentCount > 0 {
			stats[group] = counters.GroupStats
		}
	}
	return stats
}

// GetStats returns the store's counters. The index's share of DiskBytes is up to a second old.
func (s *Store) GetStats() Stats {
	usage := s.log.GetUsage()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	stats := Stats{
		GroupStats:    s.counters.sumGroups(),
		CapacityBytes: s.space.capacityBytes,
		DiskBytes:     usage.FileBytes + usage.SpareBytes + usage.ReserveFileBytes + s.space.indexBytes + s.space.ballastBytes,
		GarbageBytes:  max(usage.RecordBytes-s.counters.usedBytes, 0),
		PutBytes:      s.space.putBytes,
		MovedBytes:    s.space.chargedBytes - s.space.putBytes,
	}
	if !s.space.isExhausted() {
		stats.AvailableBytes = max(s.space.getHeadroom(s.counters.usedBytes)-s.space.unfreeableBytes, 0)
	}
	return stats
}

func (c *counters) sumGroups() (total GroupStats) {
	for _, group := range c.groups {
		total.Add(group.GroupStats)
	}
	return total
}
