package client

import (
	"fmt"
	"slices"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// Every draft discloses whether its appends add a block, even if its commit is then refused. A server that
// could have one append drafted on many bases, or in many batches, would find its size by bisection. This
// file bounds those disclosures (journal/length-oracle.md).

// maxDisclosureCount leaves at least half of the 12 bits of an append's size within a block unknown. An
// honest cluster needs more than three only if combiners or leases are lost.
const maxDisclosureCount = 6

var errDisclosureLimit = errcode.New(errcode.Unavailable, "%d attempts have failed, and more would reveal the size of the data", maxDisclosureCount)

// disclosures counts the drafts that a transaction's mutations may be part of: its own, and one for each
// copy that it seals for a combiner.
type disclosures struct {
	count int
	// lastEdgeWriteID identifies the base of the last draft. Another draft on it discloses nothing new.
	lastEdgeWriteID format.WriteID
}

// recordDraft precedes a draft on start. It fails if that would exceed maxDisclosureCount.
func (t *transaction) recordDraft(start *base) error {
	hasAppend := slices.ContainsFunc(t.mutations, func(m mutation) bool { return m.kind == kindAppend })
	if !hasAppend || start.state.edgeWriteID == t.disclosures.lastEdgeWriteID {
		return nil
	}
	if t.disclosures.count == maxDisclosureCount {
		return fmt.Errorf("append to file %v: %w", t.file.id, errDisclosureLimit)
	}
	t.disclosures = disclosures{count: t.disclosures.count + 1, lastEdgeWriteID: start.state.edgeWriteID}
	return nil
}

// canSealCopy keeps the last disclosure for the client's own attempt, which no change of combiner can void.
func (d *disclosures) canSealCopy() bool { return d.count < maxDisclosureCount-1 }

// replayFilter lets a combiner draft each sealed copy once. It holds the latest copy of each slot.
type replayFilter map[slotKey]copyPosition

type slotKey struct {
	session uint64
	slot    uint32
}

type copyPosition struct {
	sequence   uint64
	copyNumber uint32
}

// admitCopy reports whether an authenticated copy is later than all others of its slot, and records it.
func (f replayFilter) admitCopy(queued *wire.QueuedOperation) bool {
	key := slotKey{queued.Operation.GetSession(), queued.Operation.GetSlot()}
	last, next := f[key], copyPosition{queued.Operation.GetSequence(), queued.CopyNumber}
	if next.sequence < last.sequence || next.sequence == last.sequence && next.copyNumber <= last.copyNumber {
		return false
	}
	f[key] = next
	return true
}
