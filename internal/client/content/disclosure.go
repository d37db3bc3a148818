package content

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/blindfs/blindfs/internal/base/periodic"
	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// Every draft discloses whether its appends add a block, even if its commit is then refused. A server that
// could have one append drafted on many bases, or in many batches, would find its size by bisection. This
// file bounds those disclosures (journal/length-oracle.md).

const (
	// maxDisclosureCount leaves at least half of the 12 bits of an append's size within a block unknown.
	maxDisclosureCount = 6
	// reservedDraftCount of those drafts are kept for the client's own commits. Any number of copies for combiners
	// can be wasted without a fault, because combiners exit. Two drafts let the client then commit under its own
	// lease, and again if a failover ends that lease.
	reservedDraftCount = 2
	// The first draft past maxDisclosureCount waits for extraDraftDelay, and each further one
	// 1<<extraDraftDelayShift times as long. A call with session.DefaultTimeout fails during the first delay. A
	// call without a timeout continues, but a server needs two years to obtain 12 drafts from it.
	extraDraftDelay      = time.Minute
	extraDraftDelayShift = 4
)

// errDisclosureLimit means that awaitExtraDraft must precede the next draft.
var errDisclosureLimit = fmt.Errorf("%w: more attempts would reveal the size of the data", session.ErrAttemptLimit)

// disclosures counts the drafts that a transaction's mutations may be part of: its own, and one for each
// copy that it seals for a combiner.
type disclosures struct {
	count int
	// extraCount is the number of drafts that awaitExtraDraft has allowed.
	extraCount int
	// lastEdgeWriteID identifies the base of the last draft. Another draft on it discloses nothing new.
	lastEdgeWriteID format.WriteID
	// lastBlockCount is the number of blocks in that draft.
	lastBlockCount int
	// undisclosedCount is the number of drafts that ended in uploadPrefix, and are not in count.
	undisclosedCount int
}

func (d *disclosures) isExhausted() bool { return d.count == maxDisclosureCount+d.extraCount }

func (t *transaction) isNewDisclosure(start *base) bool {
	hasAppend := slices.ContainsFunc(t.mutations, func(m mutation) bool { return m.kind == kindAppend })
	return hasAppend && start.state.edgeWriteID != t.disclosures.lastEdgeWriteID
}

// recordDraft precedes a draft on start. It fails with errDisclosureLimit if none is left.
func (t *transaction) recordDraft(start *base) error {
	if !t.isNewDisclosure(start) {
		return nil
	}
	if t.disclosures.isExhausted() {
		return errDisclosureLimit
	}
	t.disclosures.count++
	t.disclosures.lastEdgeWriteID = start.state.edgeWriteID
	return nil
}

// awaitExtraDraft allows one more draft after a delay, unless the call times out first. The caller holds no lease.
func (t *transaction) awaitExtraDraft(ctx context.Context) error {
	client, delay := t.file.Volume.Client, extraDraftDelay<<(extraDraftDelayShift*t.disclosures.extraCount)
	client.Config().Logger.Warn("delaying an append, because more attempts would reveal its size", "file", t.file.ID, "attempts", t.disclosures.count, "delay", delay)
	ctx, cancel := client.WithTimeout(ctx)
	defer cancel()
	if err := periodic.Sleep(ctx, delay); err != nil {
		return fmt.Errorf("%w: %w", errcode.New(errcode.Unavailable, "append to file %v after %d attempts: %v", t.file.ID, t.disclosures.count, err), errDisclosureLimit)
	}
	t.disclosures.extraCount++
	return nil
}

func (d *disclosures) hasSpareDraft() bool { return d.count < maxDisclosureCount-1 }

func (d *disclosures) canSealCopy() bool { return d.count < maxDisclosureCount-reservedDraftCount }

// replayFilter lets a combiner draft each sealed copy once. It holds the latest copy of each slot.
type replayFilter map[slotKey]copyPosition

type slotKey struct {
	sessionID uint64
	slot      uint32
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
