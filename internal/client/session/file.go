package session

import (
	"context"
	"sync/atomic"

	"github.com/blindfs/blindfs/internal/client/seal"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

// File identifies an inode, and caches the keys that are derived for it. Its exported fields never change.
type File struct {
	Volume *Volume
	ID     format.FileID
	// Shard holds the file's contents and locks.
	Shard uint32

	keys atomic.Pointer[FileKeys]
	// changeCount counts the calls of RecordChange. checkedChangeCount is one more than its value before the
	// last check of CheckAfterChange that succeeded, or 0.
	changeCount, checkedChangeCount atomic.Uint64
}

// FileKeys are a file's keys up to an epoch.
type FileKeys struct {
	*seal.FileKeys
	Epoch uint32
}

// GetFile returns the cached File of an inode, or a new one. It sends no request.
func (v *Volume) GetFile(id format.FileID) *File {
	f, ok := v.files.Get(id)
	if !ok {
		f = &File{Volume: v, ID: id, Shard: format.GetFileShard(id, v.Client.shardCount)}
		v.files.Add(id, f)
	}
	return f
}

// TrimFiles applies TrimCache to the results of GetFile.
func (v *Volume) TrimFiles() { TrimCache(v.files) }

// GetKeys returns the file's keys under the newest keyring that the volume has loaded.
func (f *File) GetKeys() *FileKeys {
	volumeKeys, keys := f.Volume.Keys(), f.keys.Load()
	if keys == nil || keys.Epoch != volumeKeys.Epoch() {
		keys = &FileKeys{FileKeys: volumeKeys.File(f.ID), Epoch: volumeKeys.Epoch()}
		f.keys.Store(keys)
	}
	return keys
}

// UseKeys calls use with the file's newest keys, under Volume.Retry.
func (f *File) UseKeys(ctx context.Context, use func(*seal.FileKeys) error) error {
	return f.Volume.Retry(ctx, func() error { return use(f.GetKeys().FileKeys) })
}

// BeginOperation starts an operation in the file's shard.
func (f *File) BeginOperation(ctx context.Context, guard Guard) (*Operation, error) {
	if err := f.Volume.CheckLive(); err != nil {
		return nil, err
	}
	return f.Volume.Client.BeginOperation(ctx, f.Shard, f.Volume.guardKeys(guard))
}

// RecordChange records that the client has seen a generation of the file that another client committed.
// If the client has locked the file, that can mean that it has lost the lock.
func (f *File) RecordChange() { f.changeCount.Add(1) }

// CheckAfterChange calls check, unless a check that started after the last RecordChange has succeeded.
func (f *File) CheckAfterChange(check func() error) error {
	changeCount := f.changeCount.Load()
	if f.checkedChangeCount.Load() == changeCount+1 {
		return nil
	}
	err := check()
	if err == nil {
		f.checkedChangeCount.Store(changeCount + 1)
	}
	return err
}
