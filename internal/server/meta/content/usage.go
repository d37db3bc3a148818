package content

import (
	"encoding/binary"
	"fmt"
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

// GetUsedBlocks returns the sum of the block counts of a volume's files in a shard and of its reservations there, or the largest
// uint64 if it is larger.
func GetUsedBlocks(reader kv.Reader, volume format.VolumeID) uint64 {
	if used := loadUsage(reader, volume); used.high == 0 {
		return used.low
	}
	return math.MaxUint64
}

// recordResize must precede every change of the file's block count. A deleted file has 0.
func (e *editor) recordResize(blockCount uint64) {
	if previous := e.record.State.GetBlockCount(); blockCount != previous && !e.record.IsTrashed {
		e.batch.changeUsage(e.key.Volume, previous, blockCount)
	}
}

// changeUsage replaces previous with blockCount in the usage of volume.
func (b *Batch) changeUsage(volume format.VolumeID, previous, blockCount uint64) {
	used, key := loadUsage(b.tx, volume), makeIntegerKey(prefixUsage, uint64(volume))
	sum, carry := bits.Add64(used.low, blockCount, 0)
	low, borrow := bits.Sub64(sum, previous, 0)
	if used = (usage{used.high + carry - borrow, low}); used == (usage{}) {
		b.tx.Delete(key)
		return
	}
	b.tx.Set(key, binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(make([]byte, 0, 16), used.high), used.low))
}

// ShareError refuses a commit that needs a larger or newer share of its volume's quota.
type ShareError struct{ Request *wire.QuotaShareRequest }

func (e *ShareError) Error() string {
	return fmt.Sprintf("the quota share of shard %d does not allow %d more blocks", e.Request.Shard, e.Request.GrowthBlocks)
}

// CommitWithinLimit is Commit, but fails if the file would grow and its volume would then use more than
// the limit in this shard: with a ShareError if the limit is a share, and otherwise with NoSpace.
func (b *Batch) CommitWithinLimit(command *wire.LimitedCommitCommand) (*wire.CommitResponse, error) {
	if command.Commit == nil {
		return nil, newInvalidError("the command has no commit")
	}
	b.limited = command
	defer func() { b.limited = nil }()
	return b.Commit(command.Commit)
}

func (e *editor) checkQuota(growth uint64) error {
	if e.record.IsTrashed {
		return nil
	}
	command := e.batch.limited
	if command == nil || growth == 0 {
		return nil
	}
	limit := command.ShardLimitBlocks
	if command.ShareVersion == nil {
		return CheckGrowth(growth, limit-min(limit, GetUsedBlocks(e.reader, e.key.Volume)))
	}
	return e.batch.checkShare(e.key.Volume, growth, limit, *command.ShareVersion)
}

func (b *Batch) checkShare(volume format.VolumeID, growth, share, shareVersion uint64) error {
	used := GetUsedBlocks(b.tx, volume)
	if minVersion := getMinShareVersion(b.tx, uint64(volume)); growth > share-min(share, used) || shareVersion < minVersion {
		return &ShareError{&wire.QuotaShareRequest{Volume: uint64(volume), Shard: b.shard.Index, UsedBlocks: used, GrowthBlocks: growth, MinVersion: minVersion}}
	}
	return nil
}

// CheckGrowth fails with NoSpace if a file's growth exceeds the free blocks of a quota.
func CheckGrowth(growthBlocks, freeBlocks uint64) error {
	if growthBlocks > freeBlocks {
		return errcode.New(errcode.NoSpace, "the volume's quota has %d free blocks of %d bytes, and the file would grow by %d", freeBlocks, format.BlockSize, growthBlocks)
	}
	return nil
}

func getMinShareVersion(reader kv.Reader, volume uint64) uint64 {
	if value := reader.Get(makeIntegerKey(prefixQuotaFence, volume)); value != nil {
		return decodeInteger(value)
	}
	return 0
}

// FenceQuotaShare raises a volume's fence, and returns its usage.
func (b *Batch) FenceQuotaShare(fence *wire.QuotaFence) (*wire.ShardQueryResponse, error) {
	if fence.MinVersion > getMinShareVersion(b.tx, fence.Volume) {
		b.tx.Set(makeIntegerKey(prefixQuotaFence, fence.Volume), binary.BigEndian.AppendUint64(nil, fence.MinVersion))
	}
	return &wire.ShardQueryResponse{UsedBlocks: []uint64{GetUsedBlocks(b.tx, format.VolumeID(fence.Volume))}}, nil
}
