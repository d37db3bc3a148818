package mount

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/blindfs/blindfs/internal/client/seal"
	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

// capacityLifetime is how long statfs reuses a report, which involves every server of the cluster.
const capacityLifetime = 10 * time.Second

type capacityCache = atomic.Pointer[capacityReport]

type capacityReport struct {
	vfs.BlockCapacity
	expiry time.Time
}

// StatFs reports the volume's quota, or else the capacity of the whole cluster after replication.
func (f *fileSystem) StatFs(interrupt <-chan struct{}, header *fuse.InHeader, out *fuse.StatfsOut) fuse.Status {
	return f.handle(interrupt, header, func(ctx context.Context, _ *node) error {
		return reportCapacity(ctx, &f.capacity, f.volume.GetCapacity, out)
	})
}

func reportCapacity(ctx context.Context, cache *capacityCache, fetch func(context.Context) (vfs.BlockCapacity, error), out *fuse.StatfsOut) error {
	report := cache.Load()
	if report == nil || time.Now().After(report.expiry) {
		capacity, err := fetch(ctx)
		if err != nil {
			return err
		}
		report = &capacityReport{capacity, time.Now().Add(capacityLifetime)}
		cache.Store(report)
	}
	*out = fuse.StatfsOut{
		Bsize:   format.BlockSize,
		Frsize:  format.BlockSize,
		Blocks:  report.TotalBlocks,
		Bfree:   report.FreeBlocks,
		Bavail:  report.AvailableBlocks,
		Files:   report.TotalBlocks, // Every file has at least one block.
		Ffree:   report.FreeBlocks,
		NameLen: seal.MaxNameLength,
	}
	return nil
}
