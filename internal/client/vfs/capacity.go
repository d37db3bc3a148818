package vfs

import (
	"context"

	"github.com/blindfs/blindfs/internal/protocol/format"
)

// Capacity describes a volume's quota or, if it has none, the whole cluster after replication.
type Capacity struct{ UsedBytes, AvailableBytes uint64 }

// Capacity returns what df shows for a mount of v.
func (v *Volume) Capacity(ctx context.Context) (_ Capacity, err error) {
	defer wrapPathError(ctx, "statfs", "/", &err)
	capacity, err := v.tree.GetCapacity(ctx)
	return Capacity{
		UsedBytes:      (capacity.TotalBlocks - capacity.FreeBlocks) * format.BlockSize,
		AvailableBytes: capacity.AvailableBlocks * format.BlockSize,
	}, err
}
