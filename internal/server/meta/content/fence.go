package content

import (
	"cmp"
	"encoding/binary"
	"math"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
	"github.com/blindfs/blindfs/internal/server/meta/snapshot"
)

var placementFenceKey = []byte{prefixPlacementFence}

// placementFence is the epoch of a placement map followed by the epoch of each of its groups. It is
// nil until the shard has copied a map.
type placementFence []byte

func loadPlacementFence(reader kv.Reader) placementFence { return reader.Get(placementFenceKey) }

func (fence placementFence) getGroupEpoch(group uint32) uint64 {
	if fence == nil {
		return 0
	}
	return decodeInteger(fence[8*(1+group):])
}

// GetFenceEpoch returns the epoch of the last placement map that a shard has copied. It skips maps in which no group moves.
func GetFenceEpoch(reader kv.Reader) uint64 { return decodeInteger(loadPlacementFence(reader)) }

// FencePlacement makes the shard enforce a newer placement map. No group's epoch ever decreases.
func (b *Batch) FencePlacement(command *wire.FencePlacementCommand) error {
	groupCount := b.shard.PlacementGroupCount
	if count, expected := len(command.GroupEpochs), cmp.Or(len(command.Groups), int(groupCount)); count != expected {
		return newInvalidError("placement map has %d groups, expected %d", count, expected)
	}
	previous := loadPlacementFence(b.tx)
	if command.MapEpoch <= decodeInteger(previous) {
		return nil
	}
	fence := make([]byte, 8*(1+groupCount))
	copy(fence, previous)
	binary.BigEndian.PutUint64(fence, command.MapEpoch)
	for index, epoch := range command.GroupEpochs {
		group := uint32(index)
		if len(command.Groups) > 0 {
			group = command.Groups[index]
		}
		if group >= groupCount {
			return newInvalidError("placement group is %d, expected less than %d", group, groupCount)
		}
		binary.BigEndian.PutUint64(fence[8*(1+group):], max(epoch, previous.getGroupEpoch(group)))
	}
	b.tx.Set(placementFenceKey, fence)
	return nil
}

// deletedKeyEpoch is the fence of a deleted volume.
const deletedKeyEpoch = math.MaxUint64

// IsVolumeDeleted reports whether the shard has fenced a volume as deleted.
func IsVolumeDeleted(reader kv.Reader, volume format.VolumeID) bool {
	return GetKeyEpochFence(reader, volume) == deletedKeyEpoch
}

// VolumeFence is what a shard checks each change of a volume against. It is one record, so that a volume
// without snapshots spends no read on them.
type VolumeFence struct {
	// KeyEpoch is the lowest that is accepted.
	KeyEpoch uint64
	// ExposedKeyEpoch is refused in changes too, but not in lookups. It is stored in the high half of KeyEpoch.
	ExposedKeyEpoch uint32
	snapshot.State
}

// GetLowestNewKeyEpoch returns the lowest key epoch that a change may have.
func (fence *VolumeFence) GetLowestNewKeyEpoch() uint64 {
	if fence.ExposedKeyEpoch == 0 {
		return fence.KeyEpoch
	}
	return max(fence.KeyEpoch, uint64(fence.ExposedKeyEpoch)+1)
}

// LoadVolumeFence returns the fence of a volume, which is zero at first.
func LoadVolumeFence(reader kv.Reader, volume format.VolumeID) VolumeFence {
	value := kv.Get(reader, makeIntegerKey(prefixVolumeFence, uint64(volume)))
	if value == nil {
		return VolumeFence{}
	}
	fence := VolumeFence{KeyEpoch: decodeInteger(value), State: snapshot.DecodeState(value[8:])}
	if fence.KeyEpoch != deletedKeyEpoch {
		fence.KeyEpoch, fence.ExposedKeyEpoch = fence.KeyEpoch&math.MaxUint32, uint32(fence.KeyEpoch>>32)
	}
	return fence
}

func (fence *VolumeFence) store(tx kv.Writer, volume format.VolumeID) {
	tx.Set(makeIntegerKey(prefixVolumeFence, uint64(volume)), fence.AppendTo(binary.BigEndian.AppendUint64(nil, fence.KeyEpoch|uint64(fence.ExposedKeyEpoch)<<32)))
}

// GetKeyEpochFence returns the lowest key epoch that a shard accepts for a volume.
func GetKeyEpochFence(reader kv.Reader, volume format.VolumeID) uint64 {
	return LoadVolumeFence(reader, volume).KeyEpoch
}

// checkFences refuses extents that were sealed under a retired key epoch, or put before the
// servers of one of their placement groups changed.
func (f *file) checkFences(extents []*wire.Extent, keyEpoch uint64) error {
	fence := loadPlacementFence(f.reader)
	for _, e := range extents {
		if uint64(e.KeyEpoch) < keyEpoch {
			return errcode.New(errcode.StaleKeyEpoch, "extent at block %d has key epoch %d, expected at least %d", e.FirstBlock, e.KeyEpoch, keyEpoch)
		}
		for block := range format.SplitRange(e.FirstBlock, uint64(e.BlockCount), format.StripeBlocks) {
			group := f.getGroup(block)
			if epoch := fence.getGroupEpoch(group); e.PlacementEpoch < epoch {
				return errcode.New(errcode.StalePlacement, "block %d was put under placement epoch %d, but group %d moved at epoch %d",
					block, e.PlacementEpoch, group, epoch)
			}
		}
	}
	return nil
}
