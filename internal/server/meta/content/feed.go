package content

import (
	"slices"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
)

const (
	// A scan of the feed ends with the record that reaches one of these limits.
	maxReadRecords = 2048
	maxReadBytes   = 256 << 10
)

// MaxTrimRecords bounds one TrimFeed.
const MaxTrimRecords = 1024

// GetFeedSequence returns the sequence of the newest record of the change feed, or 0.
func GetFeedSequence(reader kv.Reader) uint64 { return loadSummary(reader).newestSequence }

// ViewFunc calls read with a replica's state. Commits wait until read returns.
type ViewFunc func(read func(kv.Reader) error) error

// loadFeedRecords returns the consecutive records that follow cursor, up to the limits of a scan.
// It returns none if cursor was trimmed.
func loadFeedRecords(view ViewFunc, cursor uint64) (records [][]byte, err error) {
	err = view(func(reader kv.Reader) error {
		if totals := loadSummary(reader); cursor >= totals.trimmedSequence && cursor < totals.newestSequence {
			readBytes := 0
			scanFeed(reader, cursor, min(totals.newestSequence, cursor+maxReadRecords), func(_ uint64, record []byte) bool {
				records, readBytes = append(records, record), readBytes+len(record)
				return readBytes < maxReadBytes
			})
		}
		return nil
	})
	return records, err
}

// scanChanges decodes the stored records after cursor, and returns the changes of sortedGroups.
func (s Shard) scanChanges(view ViewFunc, cursor uint64, sortedGroups []uint32) (changes []change, nextCursor uint64, err error) {
	records, err := loadFeedRecords(view, cursor)
	for _, record := range records {
		visitChanges(record, func(c change) {
			if _, isSelected := slices.BinarySearch(sortedGroups, s.getChangeGroup(c)); isSelected {
				changes = append(changes, c)
			}
		})
	}
	return changes, cursor + uint64(len(records)), err
}

func (s Shard) getChangeGroup(c change) uint32 {
	return format.GetPlacementGroup(c.file.File, c.first, s.PlacementGroupCount)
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
