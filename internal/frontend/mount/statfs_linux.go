package mount

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/blindfs/blindfs/internal/client/seal"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/metaclient"
	"github.com/blindfs/blindfs/internal/protocol/placement"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// capacityLifetime is how long statfs reuses a report, which involves every server of the cluster.
const capacityLifetime = 10 * time.Second

type capacityCache = atomic.Pointer[capacityReport]

type capacityReport struct {
	totalBlocks, freeBlocks uint64
	// availableBlocks is below freeBlocks if the cluster has less space than the quota leaves.
	availableBlocks uint64
	expiry          time.Time
}

// StatFs reports the volume's quota, or else the capacity of the whole cluster after replication.
func (f *fileSystem) StatFs(interrupt <-chan struct{}, header *fuse.InHeader, out *fuse.StatfsOut) fuse.Status {
	return f.handle(interrupt, header, func(ctx context.Context, _ *node) error {
		report := f.capacity.Load()
		if report == nil || time.Now().After(report.expiry) {
			usage, err := metaclient.Call(ctx, f.options.Meta, format.ClusterGroup, wire.GetCapacity, &wire.Empty{})
			if err != nil {
				return err
			}
			quota, err := f.volume.GetQuota(ctx)
			if err != nil {
				return err
			}
			report = summarizeCapacity(usage, quota)
			f.capacity.Store(report)
		}
		*out = fuse.StatfsOut{
			Bsize:   format.BlockSize,
			Frsize:  format.BlockSize,
			Blocks:  report.totalBlocks,
			Bfree:   report.freeBlocks,
			Bavail:  report.availableBlocks,
			Files:   report.totalBlocks, // Every file has at least one block.
			Ffree:   report.freeBlocks,
			NameLen: seal.MaxNameLength,
		}
		return nil
	})
}

func summarizeCapacity(usage *wire.StorageUsage, quota *wire.Quota) *capacityReport {
	const bytesPerBlock = placement.ReplicaCount * format.SealedBlockSize
	freeBlocks := (usage.CapacityBytes - min(usage.CapacityBytes, usage.DiskBytes)) / bytesPerBlock
	report := &capacityReport{
		totalBlocks:     usage.CapacityBytes / bytesPerBlock,
		freeBlocks:      freeBlocks,
		availableBlocks: freeBlocks,
		expiry:          time.Now().Add(capacityLifetime),
	}
	if limit := quota.LimitBlocks; limit > 0 {
		report.totalBlocks, report.freeBlocks = limit, limit-min(limit, quota.UsedBlocks)
		report.availableBlocks = min(report.availableBlocks, report.freeBlocks)
	}
	return report
}
