package history

import (
	"bytes"
	"slices"

	"github.com/bits-and-blooms/bitset"
)

// maxMarkerDistance is how far from each end of a payload a marker is looked for.
const maxMarkerDistance = 8

// marker is a byte that only one mutation can have put at its offset, and that a read has returned.
// So that mutation precedes the read, and nothing changes the byte between the two.
type marker struct {
	source *event
	offset int64
	// readers holds the indices of the reads, and lastReadTime is the latest of their calls.
	readers      *bitset.BitSet
	lastReadTime int64
}

// getByte returns the byte of Data at an offset in the file.
func (o *Operation) getByte(offset int64) (value byte, isCovered bool) {
	if offset < o.Offset || offset-o.Offset >= int64(len(o.Data)) {
		return 0, false
	}
	return o.Data[offset-o.Offset], true
}

// hasKnownOffset reports whether the operation puts Data at Offset.
func (o *Operation) hasKnownOffset() bool {
	return o.Kind == Write || o.Kind == Store || o.Kind == Replace || o.Kind == Append && o.Outcome == Succeeded && !o.IsOffsetUnknown
}

// addMarkers fills in the erased markers and the predecessors of events.
func addMarkers(events []*event) {
	var markers []*marker
	// readersBySource holds the indices of the reads that returned any marker of an event.
	readersBySource := map[*event]*bitset.BitSet{}
	for _, source := range events {
		if !source.hasKnownOffset() {
			continue
		}
		for _, offset := range findUniqueBytes(events, source) {
			if m := newMarker(events, source, offset); m.readers.Any() {
				markers = append(markers, m)
				if earlier := readersBySource[source]; earlier != nil {
					readersBySource[source] = earlier.Union(m.readers)
				} else {
					readersBySource[source] = m.readers
				}
			}
		}
	}
	for _, m := range markers {
		for _, e := range events {
			_, isCovered := e.getByte(m.offset)
			isEraser := isCovered && e.hasKnownOffset() || e.Kind == Truncate && e.Length <= m.offset
			if !isEraser || e == m.source || e.deadline < m.source.CallTime {
				continue
			}
			if readers := readersBySource[e]; e.deadline < m.lastReadTime || readers != nil && readers.IntersectionCardinality(m.readers) > 0 {
				m.source.predecessors = append(m.source.predecessors, e)
			} else {
				e.erasedMarkers = append(e.erasedMarkers, m)
			}
		}
	}
}

// findUniqueBytes returns the offsets of up to two bytes, near the ends of the payload of source, that
// no other event can produce.
func findUniqueBytes(events []*event, source *event) (offsets []int64) {
	size := int64(len(source.Data))
	for _, scan := range []struct{ start, step int64 }{{source.Offset, 1}, {source.Offset + size - 1, -1}} {
		for distance := range min(size, maxMarkerDistance) {
			offset := scan.start + distance*scan.step
			value, _ := source.getByte(offset)
			canProduce := func(e *event) bool {
				if e.hasKnownOffset() {
					other, isCovered := e.getByte(offset)
					return isCovered && other == value && e != source
				}
				return e.Kind == Append && bytes.IndexByte(e.Data, value) >= 0
			}
			if value != 0 && !slices.ContainsFunc(events, canProduce) {
				offsets = append(offsets, offset)
				break
			}
		}
	}
	return offsets
}

func newMarker(events []*event, source *event, offset int64) *marker {
	m := &marker{source: source, offset: offset, readers: new(bitset.BitSet)}
	expected, _ := source.getByte(offset)
	for _, e := range events {
		if actual, isCovered := e.getByte(offset); isCovered && e.Kind == Read && actual == expected {
			m.readers.Set(e.index)
			m.lastReadTime = e.CallTime
		}
	}
	return m
}
