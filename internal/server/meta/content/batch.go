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
	// OmitsCommitResponses makes Commit return nil instead of a response of status COMMITTED.
	OmitsCommitResponses bool

	shard  Shard
	tx     kv.Writer
	timeNs int64
	feed   feedEncoder
	// referencedDelta is the change in the number of referenced blocks since the last Flush.
	referencedDelta int64
	// limited is set during CommitWithinLimit.
	limited *wire.LimitedCommitCommand
	// These are the memory of one Commit at a time.
	commitEditor editor
	commitRecord wire.FileRecord
}

// NewBatch starts a batch whose commits have the given time. The caller must Flush it.
func (s Shard) NewBatch(tx kv.Writer, commitTime time.Time) *Batch {
	b := new(Batch)
	b.Reset(s, tx, commitTime)
	return b
}

// Reset is NewBatch in the memory of b.
func (b *Batch) Reset(s Shard, tx kv.Writer, commitTime time.Time) {
	*b = Batch{shard: s, tx: tx, timeNs: commitTime.UnixNano(), feed: feedEncoder{record: b.feed.record}}
}

// editForCommit is editFile in the memory of b.
func (b *Batch) editForCommit(key FileKey) *editor {
	b.commitRecord = wire.FileRecord{}
	wire.MustUnmarshal(&b.commitRecord, kv.Get(b.tx, makeFileKey(prefixFile, key)))
	b.commitEditor = editor{file: file{reader: b.tx, key: key, groupCount: b.shard.PlacementGroupCount, record: &b.commitRecord}, batch: b}
	return &b.commitEditor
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
	kv.Set(b.tx, makeIntegerKey(prefixFeed, totals.newestSequence), record)
	totals.store(b.tx)
}
