package fragment

import (
	"github.com/bits-and-blooms/bitset"

	"github.com/blindfs/blindfs/internal/server/segmentlog"
)

// trackedSegmentCount bounds the memory of deadRecords, to 8 MiB with segments of 256 MiB.
const trackedSegmentCount = 1024

// deadRecords is a subset of the records without live blocks, which spares compaction an index lookup
// for each. It covers the newest segments, where most records die, and is not persisted.
type deadRecords [trackedSegmentCount]struct {
	segment uint64
	// offsets holds record offsets divided by slotSize, which every record's size exceeds.
	offsets bitset.BitSet
}

func (d *deadRecords) addRecord(position segmentlog.Position) {
	tracked := &d[position.Segment%trackedSegmentCount]
	if position.Segment > tracked.segment {
		tracked.segment = position.Segment
		tracked.offsets.ClearAll()
	}
	if position.Segment == tracked.segment {
		tracked.offsets.Set(uint(position.Offset / slotSize))
	}
}

func (d *deadRecords) hasRecord(position segmentlog.Position) bool {
	tracked := &d[position.Segment%trackedSegmentCount]
	return position.Segment == tracked.segment && tracked.offsets.Test(uint(position.Offset/slotSize))
}
