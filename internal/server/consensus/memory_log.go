package consensus

import (
	"slices"
	"sort"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// entryOverheadBytes approximates the memory that an entry takes besides its data.
const entryOverheadBytes = 128

// position identifies a log entry.
type position struct{ term, index uint64 }

// reaches reports whether a log that ends at p is at least as up to date as one that ends at other.
func (p position) reaches(other position) bool {
	return p.term > other.term || p.term == other.term && p.index >= other.index
}

// memoryLog is a suffix of a group's log. Unlike raft.MemoryStorage, it measures any range in
// constant time and compacts without copying.
type memoryLog struct {
	// slots[0] stands for the last compacted entry, of which only the index and term are valid.
	slots []logSlot
}

type logSlot struct {
	entry *raftpb.Entry
	// endOffset is the total size of the entries up to and including this one.
	endOffset int
}

func newEntry(at position, data []byte) *raftpb.Entry {
	return &raftpb.Entry{Index: &at.index, Term: &at.term, Data: data}
}

// reset empties the log, so that its next entry follows base.
func (l *memoryLog) reset(base position) { l.slots = []logSlot{{entry: newEntry(base, nil)}} }

func (l *memoryLog) getBaseIndex() uint64 { return l.slots[0].entry.GetIndex() }

func (l *memoryLog) getLastIndex() uint64 { return l.getBaseIndex() + uint64(len(l.slots)) - 1 }

func (l *memoryLog) getSlot(index uint64) *logSlot { return &l.slots[index-l.getBaseIndex()] }

func (l *memoryLog) getPosition(index uint64) position {
	return position{term: l.getSlot(index).entry.GetTerm(), index: index}
}

func (l *memoryLog) getLastPosition() position { return l.getPosition(l.getLastIndex()) }

func (l *memoryLog) contains(at position) bool {
	term, err := l.Term(at.index)
	return err == nil && term == at.term
}

// measureBytes returns the size of the entries in (after, last].
func (l *memoryLog) measureBytes(after, last uint64) int {
	return l.getSlot(last).endOffset - l.getSlot(after).endOffset
}

// put stores entry and removes the entries after it. The log must contain its predecessor.
func (l *memoryLog) put(entry *raftpb.Entry) {
	kept := entry.GetIndex() - l.getBaseIndex()
	clear(l.slots[kept:])
	endOffset := l.slots[kept-1].endOffset + len(entry.Data) + entryOverheadBytes
	l.slots = append(l.slots[:kept], logSlot{entry: entry, endOffset: endOffset})
}

// findSuffix returns the lowest index such that the entries in (index, last] fit in maxBytes.
func (l *memoryLog) findSuffix(last uint64, maxBytes int) uint64 {
	base := l.getBaseIndex()
	return base + uint64(sort.Search(int(last-base), func(offset int) bool {
		return l.measureBytes(base+uint64(offset), last) <= maxBytes
	}))
}

// compact removes the entries up to and including index.
func (l *memoryLog) compact(index uint64) {
	if index <= l.getBaseIndex() {
		return
	}
	base, removed := l.getPosition(index), index-l.getBaseIndex()
	clear(l.slots[:removed])
	l.slots = l.slots[removed:]
	l.slots[0].entry = newEntry(base, nil)
}

// Entries implements raft.Storage.
func (l *memoryLog) Entries(low, high, maxBytes uint64) ([]*raftpb.Entry, error) {
	if low <= l.getBaseIndex() {
		return nil, raft.ErrCompacted
	}
	if high > l.getLastIndex()+1 {
		return nil, raft.ErrUnavailable
	}
	var entries []*raftpb.Entry
	for index := low; index < high && (index == low || uint64(l.measureBytes(low-1, index)) <= maxBytes); index++ {
		entries = append(entries, l.getSlot(index).entry)
	}
	return slices.Clip(entries), nil
}

// Term implements raft.Storage.
func (l *memoryLog) Term(index uint64) (uint64, error) {
	if index < l.getBaseIndex() {
		return 0, raft.ErrCompacted
	}
	if index > l.getLastIndex() {
		return 0, raft.ErrUnavailable
	}
	return l.getSlot(index).entry.GetTerm(), nil
}

// FirstIndex implements raft.Storage.
func (l *memoryLog) FirstIndex() (uint64, error) { return l.getBaseIndex() + 1, nil }

// LastIndex implements raft.Storage.
func (l *memoryLog) LastIndex() (uint64, error) { return l.getLastIndex(), nil }
