package client

import (
	"slices"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

// Every draft discloses whether its appends add a block, even if its commit is then refused. A server that
// could have one append drafted on many bases, or in many batches, would find its size by bisection. This
// file bounds those disclosures (journal/length-oracle.md).

const (
	// maxDisclosureCount leaves at least half of the 12 bits of an append's size within a block unknown.
	// An honest cluster needs more than two attempts only if leases are lost.
	maxDisclosureCount = 6
	// maxFilteredSlotCount bounds a replayFilter.
	maxFilteredSlotCount = 1 << 16
)

// disclosures counts the drafts that a transaction's appends may be part of.
type disclosures struct {
	count int
	// lastEdgeWriteID identifies the base of the last draft. Another draft on it discloses nothing new.
	lastEdgeWriteID format.WriteID
}

// recordDraft precedes a draft on start. It fails if that would exceed maxDisclosureCount.
func (t *transaction) recordDraft(start *base, queued []mutation) error {
	hasAppend := slices.ContainsFunc(t.mutations, func(m mutation) bool { return m.kind == kindAppend })
	if !hasAppend || len(queued) == 0 && start.state.edgeWriteID == t.disclosures.lastEdgeWriteID {
		return nil
	}
	if t.disclosures.count == maxDisclosureCount {
		return errcode.New(errcode.Overloaded, "append to file %v failed in %d attempts, and more would reveal its size", t.file.id, maxDisclosureCount)
	}
	t.disclosures = disclosures{count: t.disclosures.count + 1, lastEdgeWriteID: start.state.edgeWriteID}
	return nil
}

// replayFilter lets a client draft each operation of another client once. The sequence numbers of a slot
// increase, so it stores one per slot.
type replayFilter struct {
	mutex     sync.Mutex
	sequences *lru.Cache[slotKey, uint64]
}

type slotKey struct {
	session uint64
	slot    uint32
}

// admitBatch reports whether all operations of batch are new.
func (f *replayFilter) admitBatch(batch []mutation) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.sequences == nil {
		f.sequences = newCache[slotKey, uint64](maxFilteredSlotCount)
	}
	for _, m := range batch {
		key := slotKey{m.operation.GetSession(), m.operation.GetSlot()}
		if last, _ := f.sequences.Peek(key); m.operation.GetSequence() <= last {
			return false
		}
		f.sequences.Add(key, m.operation.GetSequence())
	}
	return true
}
