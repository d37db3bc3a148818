package content

import (
	"encoding/binary"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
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

// GetFenceEpoch returns the epoch of the placement map that a shard enforces.
func GetFenceEpoch(reader kv.Reader) uint64 { return decodeInteger(loadPlacementFence(reader)) }

// FencePlacement makes the shard enforce a newer placement map. No group's epoch ever decreases.
func (b *Batch) FencePlacement(command *wire.FencePlacementCommand) error {
	if count := len(command.GroupEpochs); count != int(b.shard.PlacementGroupCount) {
		return newInvalidError("placement map has %d groups, expected %d", count, b.shard.PlacementGroupCount)
	}
	previous := loadPlacementFence(b.tx)
	if command.MapEpoch <= decodeInteger(previous) {
		return nil
	}
	fence := binary.BigEndian.AppendUint64(make([]byte, 0, 8*(1+len(command.GroupEpochs))), command.MapEpoch)
	for group, epoch := range command.GroupEpochs {
		fence = binary.BigEndian.AppendUint64(fence, max(epoch, previous.getGroupEpoch(uint32(group))))
	}
	b.tx.Set(placementFenceKey, fence)
	return nil
}

// GetKeyEpochFence returns the lowest key epoch that a shard accepts for a volume.
func GetKeyEpochFence(reader kv.Reader, volume format.VolumeID) uint64 {
	return decodeInteger(reader.Get(makeIntegerKey(prefixKeyFence, uint64(volume))))
}

// checkFences refuses extents that were sealed under a retired key epoch, or put before the
// servers of one of their placement groups changed.
func (f *file) checkFences(extents []*wire.Extent) error {
	fence := loadPlacementFence(f.reader)
	keyEpoch := GetKeyEpochFence(f.reader, f.key.Volume)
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
