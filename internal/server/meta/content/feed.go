package content

import (
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
)

const (
	// A ReadChanges response ends with the record that reaches one of these limits.
	maxReadRecords = 2048
	maxReadBytes   = 256 << 10
)

// MaxTrimRecords bounds one TrimFeed.
const MaxTrimRecords = 1024

// GetFeedSequence returns the sequence of the newest record of the change feed, or 0.
func GetFeedSequence(reader kv.Reader) uint64 { return loadSummary(reader).newestSequence }

// ReadChanges reads the change feed from a cursor.
func (s Shard) ReadChanges(reader kv.Reader, request *wire.ReadChangesRequest) (*wire.ReadChangesResponse, error) {
	isSelected := make([]bool, s.PlacementGroupCount)
	for _, group := range request.Groups {
		if err := s.validateGroup(group); err != nil {
			return nil, err
		}
		isSelected[group] = true
	}
	totals := loadSummary(reader)
	response := &wire.ReadChangesResponse{Cursor: request.Cursor, NewestIndex: totals.newestSequence}
	if request.Cursor < totals.trimmedSequence {
		// Reconciliation covers every earlier record, and a recent cursor is not trimmed again soon.
		response.Trimmed, response.Cursor = true, totals.newestSequence
		return response, nil
	}
	if request.Cursor >= totals.newestSequence {
		return response, nil
	}
	readBytes := 0
	scanFeed(reader, request.Cursor, min(totals.newestSequence, request.Cursor+maxReadRecords), func(sequence uint64, record []byte) bool {
		visitChanges(record, func(c change) {
			if isSelected[format.GetPlacementGroup(c.file.File, c.first, s.PlacementGroupCount)] {
				response.Changes = append(response.Changes, &wire.Change{Kind: c.kind, Range: c.makeRange()})
			}
		})
		response.Cursor = sequence
		readBytes += len(record)
		return readBytes < maxReadBytes
	})
	response.More = response.Cursor < totals.newestSequence
	return response, nil
}

func (s Shard) validateGroup(group uint32) error {
	if group >= s.PlacementGroupCount {
		return newInvalidError("placement group is %d, expected less than %d", group, s.PlacementGroupCount)
	}
	return nil
}

// scanFeed visits the records with sequences in (after, through].
func scanFeed(reader kv.Reader, after, through uint64, visit func(sequence uint64, record []byte) bool) {
	reader.Scan(makeIntegerKey(prefixFeed, after+1), makeIntegerKey(prefixFeed, through+1), func(key, record []byte) bool {
		return visit(decodeInteger(key[1:]), record)
	})
}

// PlanTrim returns the next step toward a feed of at most maxBytes with no record at or below
// expiredSequence, or nil if none is needed.
func PlanTrim(reader kv.Reader, expiredSequence, maxBytes uint64) *wire.TrimFeedCommand {
	totals := loadSummary(reader)
	limit := min(totals.newestSequence, totals.trimmedSequence+MaxTrimRecords)
	through := max(totals.trimmedSequence, min(expiredSequence, limit))
	if through < limit {
		scanFeed(reader, through, limit, func(sequence uint64, record []byte) bool {
			isOverLimit := totals.feedBytes-decodeInteger(record) > maxBytes
			if isOverLimit {
				through = sequence
			}
			return isOverLimit
		})
	}
	if through == totals.trimmedSequence {
		return nil
	}
	return &wire.TrimFeedCommand{FirstSequence: totals.trimmedSequence + 1, RecordCount: uint32(through - totals.trimmedSequence)}
}

// TrimFeed deletes the oldest records of the change feed. It fails with Conflict if another trim
// came first.
func (b *Batch) TrimFeed(command *wire.TrimFeedCommand) error {
	totals := loadSummary(b.tx)
	if expected := totals.trimmedSequence + 1; command.FirstSequence != expected {
		return errcode.New(errcode.Conflict, "trim starts at record %d, expected %d", command.FirstSequence, expected)
	}
	for range min(uint64(command.RecordCount), MaxTrimRecords, totals.newestSequence-totals.trimmedSequence) {
		totals.trimmedSequence++
		b.tx.Delete(makeIntegerKey(prefixFeed, totals.trimmedSequence))
	}
	totals.store(b.tx)
	return nil
}
