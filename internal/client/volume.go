package client

import (
	"context"
	"fmt"
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/blindfs/blindfs/internal/errcode"
	"github.com/blindfs/blindfs/internal/format"
	"github.com/blindfs/blindfs/internal/keyring"
	"github.com/blindfs/blindfs/internal/metaclient"
	"github.com/blindfs/blindfs/internal/seal"
	"github.com/blindfs/blindfs/internal/wire"
)

// maxCachedFiles is the number of files per volume whose keys and last state are remembered.
const maxCachedFiles = 16384

// Volume is an open volume, with its keys.
type Volume struct {
	client *Client
	name   string
	id     format.VolumeID
	// shard holds the directory tree.
	shard uint32
	keys  atomic.Pointer[seal.Keys]
	files *lru.Cache[format.FileID, *file]
	// directoryHints predicts the subdirectory of an entry. Every use is checked by a server.
	directoryHints *lru.Cache[entryName, format.FileID]
	// recentChildren and recentInodes save Rename and SetAttributes a read. A server checks them too.
	recentChildren *lru.Cache[entryName, format.FileID]
	recentInodes   *lru.Cache[format.FileID, *wire.Inode]
	handles        handleTable
	spares         spareFiles
}

// CreateVolume creates an empty volume with new keys.
func (c *Client) CreateVolume(ctx context.Context, name string) error {
	volume, err := keyring.Create(name, c.config.Identity, c.config.Trust)
	if err != nil {
		return err
	}
	ctx, cancel := c.withTimeout(ctx)
	defer cancel()
	_, err = metaclient.Call(ctx, c.meta, format.ClusterGroup, wire.CreateVolume, volume)
	return err
}

// OpenVolume fetches and verifies the keyring of a volume.
func (c *Client) OpenVolume(ctx context.Context, name string) (*Volume, error) {
	id, keys, err := c.fetchKeys(ctx, name)
	if err != nil {
		return nil, err
	}
	v := &Volume{
		client: c,
		name:   name,
		id:     id,
		shard:  format.GetVolumeShard(id, c.shardCount),
		files:  newCache[format.FileID, *file](maxCachedFiles),

		directoryHints: newCache[entryName, format.FileID](maxDirectoryHints),
		recentChildren: newCache[entryName, format.FileID](maxRecentHints),
		recentInodes:   newCache[format.FileID, *wire.Inode](maxRecentHints),
	}
	v.keys.Store(keys)
	return v, nil
}

func (c *Client) fetchKeys(ctx context.Context, name string) (format.VolumeID, *seal.Keys, error) {
	ctx, cancel := c.withTimeout(ctx)
	defer cancel()
	volume, err := metaclient.Call(ctx, c.meta, format.ClusterGroup, wire.GetVolume, &wire.GetVolumeRequest{Name: name})
	if err != nil {
		return 0, nil, fmt.Errorf("open volume %q: %w", name, err)
	}
	keys, err := keyring.Open(name, volume, c.config.Identity, c.config.Trust)
	return format.VolumeID(volume.Id), keys, err
}

// loadKeys reloads the keyring unless the volume has the keys of epoch already.
func (v *Volume) loadKeys(ctx context.Context, epoch uint32) error {
	for current := v.keys.Load(); current.Epoch() < epoch; current = v.keys.Load() {
		id, keys, err := v.client.fetchKeys(ctx, v.name)
		switch {
		case err != nil:
			return err
		case id != v.id:
			return errcode.New(errcode.FileDeleted, "volume %q was deleted and created again", v.name)
		case keys.Epoch() < epoch:
			return errcode.New(errcode.Corrupt, "data names key epoch %d or later, but the keyring of volume %q ends at epoch %d", epoch, v.name, keys.Epoch())
		}
		v.keys.CompareAndSwap(current, keys)
	}
	return nil
}

func (v *Volume) getFile(id format.FileID) *file {
	f, ok := v.files.Get(id)
	if !ok {
		f = &file{volume: v, id: id, shard: format.GetFileShard(id, v.client.shardCount)}
		v.files.Add(id, f)
	}
	return f
}
