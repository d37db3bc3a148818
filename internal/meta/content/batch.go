package content

import (
	"encoding/binary"
	"time"

	"github.com/blindfs/blindfs/internal/kv"
)

// Batch applies the mutations of one Raft entry. They share a record of the change feed.
type Batch struct {
	shard  Shard
	tx     kv.Writer
	timeNs int64
	feed   feedEncoder
	// referencedDelta is the change in the number of referenced blocks since the last Flush.
	referencedDelta int64
	// limitBlocks is set during CommitWithinLimit.
	limitBlocks *uint64
}

// NewBatch starts a batch whose commits have the given time. The caller must Flush it.
func (s Shard) NewBatch(tx kv.Writer, commitTime time.Time) *Batch {
	return &Batch{shard: s, tx: tx, timeNs: commitTime.UnixNano()}
}

// Flush appends the batch's changes to the feed.
func (b *Batch) Flush() {
	if b.feed.changeCount == 0 {
		return
	}
	totals := loadSummary(b.tx)
	record := b.feed.finishRecord(totals.feedBytes)
	totals.newestSequence++
	totals.feedBytes += uint64(len(record))
	totals.referencedBlocks += uint64(b.referencedDelta)
	b.referencedDelta = 0
	b.tx.Set(makeIntegerKey(prefixFeed, totals.newestSequence), record)
	totals.store(b.tx)
}

// summary holds a shard's counters. The feed's records have the consecutive sequences
// (trimmedSequence, newestSequence].
type summary struct {
	trimmedSequence, newestSequence uint64
	// feedBytes is the size of all records ever appended.
	feedBytes        uint64
	referencedBlocks uint64
}

var summaryKey = []byte{prefixSummary}

func loadSummary(reader kv.Reader) summary {
	value := reader.Get(summaryKey)
	if value == nil {
		return summary{}
	}
	return summary{decodeInteger(value), decodeInteger(value[8:]), decodeInteger(value[16:]), decodeInteger(value[24:])}
}

func (s summary) store(tx kv.Writer) {
	value := make([]byte, 0, 32)
	for _, field := range []uint64{s.trimmedSequence, s.newestSequence, s.feedBytes, s.referencedBlocks} {
		value = binary.BigEndian.AppendUint64(value, field)
	}
	tx.Set(summaryKey, value)
}

// GetReferencedBlocks returns the number of block versions that storage must keep for a shard.
func GetReferencedBlocks(reader kv.Reader) uint64 { return loadSummary(reader).referencedBlocks }
