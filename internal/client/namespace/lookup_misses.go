package namespace

// A listing gives a leased directory the facts that answer every later lookup in it, of missing names too. So a
// directory is listed once its lookups have cost about as much as that (journal/laptop-round-trips.md).

import (
	"context"
	"sync"

	"github.com/blindfs/blindfs/internal/client/readlease"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

const (
	// minMissesForListing keeps a path walk from leasing the siblings of each component.
	minMissesForListing = 2
	// entriesPerMiss is how many entries of a listing cost as much as one lookup.
	entriesPerMiss = 32
)

// startListingAfterMisses counts a lookup that no lease has answered, and may list its directory at the same time. The
// caller waits for that, because an own change of the directory that overtook the listing would void it.
func (t *Tree) startListingAfterMisses(ctx context.Context, missed entryName) (wait func()) {
	var listing sync.WaitGroup
	if t.countMiss(missed) {
		listing.Go(func() { _, _, _ = t.ReadDirectory(ctx, missed.parent, NewDirectoryCursor(0)) }) // A failure caches nothing.
	}
	return listing.Wait
}

// countMiss reports whether the directory should be listed. A contended directory has no lease, and a contended child
// has a known entry, so neither counts.
func (t *Tree) countMiss(missed entryName) bool {
	var entryCount uint64
	isUnknownName := t.leases.View(func(view *readlease.View) bool {
		_, directory, isLeased := getLeasedInfo(view, missed.parent)
		_, isKnown := t.getLeasedChild(view, missed)
		entryCount = directory.GetEntryCount()
		return isLeased && !isKnown
	})
	if !isUnknownName || entryCount > wire.MaxEntriesPerPage { // Only a listing of one page proves that a name is missing.
		return false
	}
	missCount, _ := t.missCounts.Get(missed.parent)
	missCount = (missCount + 1) % (minMissesForListing + entryCount/entriesPerMiss)
	t.missCounts.Add(missed.parent, missCount)
	return missCount == 0
}
