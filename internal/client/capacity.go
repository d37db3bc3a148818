package client

import (
	"context"
	"math"
	"time"

	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/placement"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// Capacity describes a volume's quota or, if it has none, the whole cluster after replication.
type Capacity struct {
	TotalBlocks, FreeBlocks uint64
	// AvailableBlocks is below FreeBlocks if the cluster has less space than the quota leaves.
	AvailableBlocks uint64
}

func (v *Volume) getQuota(ctx context.Context) (*wire.Quota, error) {
	return session.CallCluster(ctx, v.opened.Client, wire.GetQuota, &wire.Quota{Volume: uint64(v.opened.ID)})
}

// MayHaveQuota reports false only if the cluster confirms within a second that the volume has no quota.
func (v *Volume) MayHaveQuota(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	quota, err := v.getQuota(ctx)
	return err != nil || quota.LimitBlocks > 0
}

// GetFreeQuotaBlocks returns math.MaxUint64 if the volume has no quota.
func (v *Volume) GetFreeQuotaBlocks(ctx context.Context) (uint64, error) {
	quota, err := v.getQuota(ctx)
	if err != nil || quota.LimitBlocks == 0 {
		return math.MaxUint64, err
	}
	return quota.LimitBlocks - min(quota.LimitBlocks, quota.UsedBlocks), nil
}

// GetClusterCapacity is GetCapacity without regard to the quota.
func (v *Volume) GetClusterCapacity(ctx context.Context) (Capacity, error) {
	return v.client.GetClusterCapacity(ctx)
}

// GetClusterCapacity involves every server of the cluster, so frequent callers cache its result.
func (c *Client) GetClusterCapacity(ctx context.Context) (Capacity, error) {
	usage, err := session.CallCluster(ctx, c.Client, wire.GetCapacity, &wire.Empty{})
	if err != nil {
		return Capacity{}, err
	}
	const bytesPerBlock = placement.ReplicaCount * format.SealedBlockSize
	freeBlocks := (usage.CapacityBytes - min(usage.CapacityBytes, usage.DiskBytes)) / bytesPerBlock
	return Capacity{TotalBlocks: usage.CapacityBytes / bytesPerBlock, FreeBlocks: freeBlocks, AvailableBlocks: freeBlocks}, nil
}

// GetCapacity involves every server of the cluster, so frequent callers cache its result.
func (v *Volume) GetCapacity(ctx context.Context) (Capacity, error) {
	capacity, err := v.GetClusterCapacity(ctx)
	if err != nil {
		return Capacity{}, err
	}
	quota, err := v.getQuota(ctx)
	if err != nil {
		return Capacity{}, err
	}
	if limit := quota.LimitBlocks; limit > 0 {
		capacity.TotalBlocks, capacity.FreeBlocks = limit, limit-min(limit, quota.UsedBlocks)
	}
	capacity.AvailableBlocks = min(capacity.AvailableBlocks, capacity.FreeBlocks)
	return capacity, nil
}
