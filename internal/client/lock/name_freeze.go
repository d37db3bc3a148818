package lock

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/blindfs/blindfs/internal/base/periodic"
	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/metaclient"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

const (
	nameFreezeConcurrency = 32
	// The interval of WaitForFreeze doubles between these.
	minFreezePollInterval, maxFreezePollInterval = 50 * time.Millisecond, time.Second
)

// FreezeNames makes renames, removals and replacements of the entries of inodes wait until unfreeze is called. The caller calls
// it even after an error. Below feature level 4 it has no effect.
func (m *Manager) FreezeNames(ctx context.Context, inodes []format.FileID) (unfreeze func(), err error) {
	if isSupported, err := m.volume.Client.HasMetaFeatureLevel(ctx, format.FeatureLevel4); !isSupported {
		return func() {}, err
	}
	tables := make([]format.FileID, len(inodes))
	for index, inode := range inodes {
		tables[index] = wire.DeriveNameFreezeID(m.volume.ID, inode)
	}
	var mutex sync.Mutex
	var releases []func()
	call := m.StartFreezeCall(ctx, tables...)
	err = session.RunWithConcurrency(ctx, nameFreezeConcurrency, tables, func(ctx context.Context, table format.FileID) error {
		release, err := call.Freeze(ctx, table)
		mutex.Lock()
		defer mutex.Unlock()
		releases = append(releases, release)
		return err
	})
	return sync.OnceFunc(func() {
		var releasing sync.WaitGroup
		for _, release := range releases {
			releasing.Go(release)
		}
		releasing.Wait()
	}), err
}

// WaitForFreeze polls until any client has a freeze of the contents of a file, or ctx ends.
func (m *Manager) WaitForFreeze(ctx context.Context, id format.FileID) error {
	request := &wire.ReadLocksRequest{Volume: uint64(m.volume.ID), File: id[:]}
	for interval := minFreezePollInterval; periodic.Sleep(ctx, interval) == nil; interval = min(2*interval, maxFreezePollInterval) {
		table, err := metaclient.Call(ctx, m.volume.Client.Meta(), m.volume.GetFile(id).Shard, wire.ReadLocks, request)
		if err == nil && slices.ContainsFunc(table.Records, (*wire.LockRecord).GetFreeze) {
			return nil
		}
	}
	return ctx.Err()
}
