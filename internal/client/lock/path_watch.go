package lock

import (
	"context"
	"math/rand/v2"
	"sync"

	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

const watchConcurrency = 32

// WatchPath makes each later rename, removal or replacement of an entry of inodes raise the freeze count of file first, until
// unwatch is called or the session has ended. The caller calls unwatch even after an error. Below feature level 4 it has no effect.
func (m *Manager) WatchPath(ctx context.Context, file format.FileID, inodes []format.FileID) (unwatch func(), err error) {
	if isSupported, err := m.volume.Client.HasMetaFeatureLevel(ctx, format.FeatureLevel4); !isSupported {
		return func() {}, err
	}
	locks, owner := m.NewAuxiliaryManager(), rand.Uint64()
	err = session.RunWithConcurrency(ctx, watchConcurrency, inodes, func(ctx context.Context, inode format.FileID) error {
		for {
			conflict, err := locks.SetLock(ctx, wire.DerivePathWatchID(m.volume.ID, inode), Lock{Mode: Shared, Owner: owner, isFreeze: true, watchingFile: &file})
			if conflict == nil {
				return err
			}
			if err := conflict.Wait(ctx); err != nil { // Another call has yet to release a watch of an earlier session.
				return err
			}
		}
	})
	return func() {
		var releases sync.WaitGroup
		for _, inode := range inodes {
			// A release that times out continues in the background.
			releases.Go(func() {
				_, _ = locks.SetLock(context.WithoutCancel(ctx), wire.DerivePathWatchID(m.volume.ID, inode), Lock{Owner: owner})
			})
		}
		releases.Wait()
	}, err
}

func (s lockSet) listWatchingFiles() (files [][]byte) {
	for _, held := range s {
		if held.watchingFile != nil {
			files = append(files, held.watchingFile[:])
		}
	}
	return files
}
