package content

import (
	"encoding/binary"
	"math"
	"math/bits"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
)

// usage is a sum of block counts. It has 128 bits, because 65,536 sparse files of the largest size
// overflow 64.
type usage struct{ high, low uint64 }

func loadUsage(reader kv.Reader, volume format.VolumeID) usage {
	if value := reader.Get(makeIntegerKey(prefixUsage, uint64(volume))); value != nil {
		return usage{decodeInteger(value), decodeInteger(value[8:])}
	}
	return usage{}
}

// GetUsedBlocks returns the sum of the block counts of a volume's files in a shard, or the largest
// uint64 if it is larger.
func GetUsedBlocks(reader kv.Reader, volume format.VolumeID) uint64 {
	if used := loadUsage(reader, volume); used.high == 0 {
		return used.low
	}
	return math.MaxUint64
}

// recordResize must precede every change of the file's block count. A deleted file has 0.
func (e *editor) recordResize(blockCount uint64) {
	previous := e.record.State.GetBlockCount()
	if blockCount == previous {
		return
	}
	used, key := loadUsage(e.reader, e.key.Volume), makeIntegerKey(prefixUsage, uint64(e.key.Volume))
	sum, carry := bits.Add64(used.low, blockCount, 0)
	low, borrow := bits.Sub64(sum, previous, 0)
	if used = (usage{used.high + carry - borrow, low}); used == (usage{}) {
		e.batch.tx.Delete(key)
		return
	}
	e.batch.tx.Set(key, binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(make([]byte, 0, 16), used.high), used.low))
}

// CommitWithinLimit is Commit, but fails with NoSpace if the file would grow and its volume would
// then use more than the limit in this shard.
func (b *Batch) CommitWithinLimit(command *wire.LimitedCommitCommand) (*wire.CommitResponse, error) {
	if command.Commit == nil {
		return nil, newInvalidError("the command has no commit")
	}
	b.limitBlocks = &command.ShardLimitBlocks
	defer func() { b.limitBlocks = nil }()
	return b.Commit(command.Commit)
}

func (e *editor) checkQuota(edge *wire.EdgeChange) error {
	limit, current := e.batch.limitBlocks, e.record.State.BlockCount
	if limit == nil || edge.GetBlockCount() <= current {
		return nil
	}
	growth, available := edge.BlockCount-current, *limit-min(*limit, GetUsedBlocks(e.reader, e.key.Volume))
	if growth > available {
		return errcode.New(errcode.NoSpace, "the volume's quota has %d free blocks of %d bytes, and the file would grow by %d", available, format.BlockSize, growth)
	}
	return nil
}
