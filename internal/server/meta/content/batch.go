package content

import (
	"time"

	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
)

// Batch applies the mutations of one Raft entry. They share a record of the change feed.
type Batch struct {
	// RecoveryNumber is that of the Raft entry.
	RecoveryNumber uint32

	shard  Shard
	tx     kv.Writer
	timeNs int64
	feed   feedEncoder
	// referencedDelta is the change in the number of referenced blocks since the last Flush.
	referencedDelta int64
	// limited is set during CommitWithinLimit.
	limited *wire.LimitedCommitCommand
	// commitEditor spares each Commit an allocation.
	commitEditor editor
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
