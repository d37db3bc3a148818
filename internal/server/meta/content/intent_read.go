package content

import (
	"bytes"
	"fmt"
	"math"
	"slices"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
)

// BlockedError means that a request had no effect, and can be repeated once Intents are resolved.
type BlockedError struct {
	Key     FileKey
	Intents []*wire.Intent
}

func (e *BlockedError) Error() string {
	return fmt.Sprintf("the request involves the blocks of %d unresolved intents of file %s", len(e.Intents), e.Key.File)
}

func (f *file) newBlockedError(intents []*wire.Intent) error {
	if len(intents) == 0 {
		return nil
	}
	return &BlockedError{Key: f.key, Intents: intents}
}

// selectIntents returns the intents whose blocks [first, end) satisfy isSelected.
func (f *file) selectIntents(isSelected func(first, end uint64) bool) (intents []*wire.Intent) {
	for index, span := range f.record.IntentSpans {
		if span != 0 && isSelected(decodeSpan(span)) {
			intents = append(intents, f.loadIntent(index))
		}
	}
	return intents
}

// blockRange is a wire.Extent or a wire.BlockRange. A nil one is empty.
type blockRange interface {
	GetFirstBlock() uint64
	GetBlockCount() uint32
}

func hasOverlap[Range blockRange](first, end uint64, ranges ...Range) bool {
	return slices.ContainsFunc(ranges, func(r Range) bool {
		return max(first, r.GetFirstBlock()) < min(end, r.GetFirstBlock()+uint64(r.GetBlockCount()))
	})
}

// checkNotBlocked fails with a BlockedError if a commit reads, writes or cuts a block of an intent. Every attempt
// of an overwrite writes the same blocks, so this also keeps an operation from applying beside its own intent.
func (f *file) checkNotBlocked(request *wire.CommitRequest) error {
	cutBlockCount := request.Edge.GetCutBlockCount()
	return f.newBlockedError(f.selectIntents(func(first, end uint64) bool {
		isRead := func(version *wire.BlockVersion) bool { return first <= version.BlockIndex && version.BlockIndex < end }
		return cutBlockCount > 0 && end > cutBlockCount || hasOverlap(first, end, request.Hole) ||
			hasOverlap(first, end, request.Extents...) || slices.ContainsFunc(request.ReadSet, isRead)
	}))
}

// CheckRange fails with a BlockedError if blocks, which can be nil, overlap an intent.
func (s Shard) CheckRange(reader kv.Reader, key FileKey, blocks *wire.BlockRange) error {
	f := s.loadFile(reader, key)
	return f.newBlockedError(f.selectIntents(func(first, end uint64) bool { return hasOverlap(first, end, blocks) }))
}

// getConfirmedExtents returns the extents of the intents that a lookup at a generation covers. It fails with a
// BlockedError unless the request confirms them all, or only asks for a prediction.
func (f *file) getConfirmedExtents(request *wire.LookupRequest, generation uint64) (confirmed []extent, err error) {
	var unconfirmed []*wire.Intent
	for _, intent := range f.selectIntents(func(first, end uint64) bool { return hasOverlap(first, end, request.Ranges...) }) {
		switch {
		case intent.Generation > generation:
		case request.AllowStale || slices.ContainsFunc(request.ConfirmedWriteIds, func(id []byte) bool { return bytes.Equal(id, intent.Extent.WriteId) }):
			confirmed = append(confirmed, newExtent(intent.Extent, intent.Generation))
		default:
			unconfirmed = append(unconfirmed, intent)
		}
	}
	return confirmed, f.newBlockedError(unconfirmed)
}

// overlayExtent replaces the blocks of top in extents. The result is not sorted.
func overlayExtent(extents []extent, top extent) []extent {
	result := []extent{top}
	for _, e := range extents {
		result = append(result, e.clip(0, top.first), e.clip(top.end, format.MaxBlockCount))
	}
	return slices.DeleteFunc(result, extent.isEmpty)
}

// ListIntents returns a file's current generation, and its intents up to maxGeneration.
func (s Shard) ListIntents(reader kv.Reader, key FileKey, maxGeneration uint64) (generation uint64, intents []*wire.Intent) {
	f := s.loadFile(reader, key)
	intents = f.selectIntents(func(_, _ uint64) bool { return true })
	return f.record.State.GetGeneration(), slices.DeleteFunc(intents, func(intent *wire.Intent) bool { return intent.Generation > maxGeneration })
}

// hasGroupIntents reports whether any intent has its fragment in a placement group.
func (s Shard) hasGroupIntents(reader kv.Reader, group uint32) bool {
	return slices.ContainsFunc(ListIntentTables(reader, FileKey{}, math.MaxInt), func(key FileKey) bool {
		f := s.loadFile(reader, key)
		return len(f.selectIntents(func(first, _ uint64) bool { return f.getGroup(first) == group })) > 0
	})
}
