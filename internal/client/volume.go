package client

import (
	"context"
	"errors"
	"math"
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/blindfs/blindfs/internal/client/keyring"
	"github.com/blindfs/blindfs/internal/client/seal"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// maxCachedFiles is the number of files per volume whose keys and last state are remembered.
const maxCachedFiles = 16384

// maxKeyEpochs bounds the keyring that a client downloads.
const maxKeyEpochs = 1 << 20

// Volume is an open volume, with its keys.
type Volume struct {
	client *Client
	name   string
	id     format.VolumeID
	// snapshotID is 0 unless the Volume is from OpenSnapshot.
	snapshotID uint64
	// shard holds the directory tree.
	shard uint32
	keys  atomic.Pointer[seal.Keys]
	files *lru.Cache[format.FileID, *file]
	// directoryHints predicts the subdirectory of an entry. Every use is checked by a server.
	directoryHints *lru.Cache[entryName, format.FileID]
	// recentChildren and recentInodes save Rename and SetAttributes a read. A server checks them too.
	recentChildren *lru.Cache[entryName, format.FileID]
	recentInodes   *lru.Cache[format.FileID, *wire.Inode]
	// nameEpochs and retiredHashes stay empty in the first key epoch. See name_hash.go.
	nameEpochs    *lru.Cache[epochDirectory, []uint32]
	retiredHashes *lru.Cache[epochName, []byte]
	handles       handleTable
	spares        spareFiles
	// isReadOnly is that of the keyring loaded last.
	isReadOnly atomic.Bool
	// isRecoveryEnabled is set by EnableSessionRecovery.
	isRecoveryEnabled atomic.Bool
}

// CreateVolume creates an empty volume with new keys.
func (c *Client) CreateVolume(ctx context.Context, name string) error {
	volume, err := keyring.Create(name, c.config.Identity, c.config.Trust)
	if err != nil {
		return err
	}
	if _, err = callCluster(ctx, c, wire.CreateVolume, volume); err != nil {
		return err
	}
	// This stores the head, so that this client never accepts an earlier volume of the same name.
	_, err = keyring.Open(name, volume, c.config.Identity, c.config.Trust)
	return err
}

// DeleteVolume deletes a volume with its keys. Its blocks are collected in the background.
func (c *Client) DeleteVolume(ctx context.Context, name string) error {
	volume, err := callCluster(ctx, c, wire.GetVolume, &wire.GetVolumeRequest{Name: name, AfterEpoch: math.MaxUint32})
	if err == nil {
		_, err = callCluster(ctx, c, wire.DeleteVolume, &wire.DeleteVolumeRequest{Volume: volume.Id})
	}
	return err
}

// FetchVolume returns a volume as the servers store it, with its whole keyring and this client's grant.
// Nothing in it is verified.
func (c *Client) FetchVolume(ctx context.Context, name string) (*wire.Volume, error) {
	request := &wire.GetVolumeRequest{Name: name}
	if c.config.Identity != nil {
		key := c.config.Identity.VerifyingKey()
		request.DeviceKey = key[:]
	}
	var records [][]byte
	for {
		volume, err := callCluster(ctx, c, wire.GetVolume, request)
		if err != nil {
			return nil, err
		}
		records = append(records, volume.Keyring...)
		if request.AfterEpoch = uint32(len(records)); len(volume.Keyring) == 0 || request.AfterEpoch >= min(volume.KeyEpoch, maxKeyEpochs) {
			volume.Keyring = records
			return volume, nil
		}
	}
}

// OpenKeyring fetches and verifies the keyring of a volume.
func (c *Client) OpenKeyring(ctx context.Context, name string) (*keyring.Keyring, error) {
	// The head is read after the reply. If another client has advanced it meanwhile, an honest reply
	// looks rolled back, and a later one does not.
	for previousEpoch := uint32(0); ; {
		volume, err := c.FetchVolume(ctx, name)
		if err != nil {
			return nil, err
		}
		opened, err := keyring.Open(name, volume, c.config.Identity, c.config.Trust)
		if !errors.Is(err, errcode.Corrupt) || volume.KeyEpoch <= previousEpoch {
			return opened, err
		}
		previousEpoch = volume.KeyEpoch
	}
}

// OpenVolume returns a volume with its verified keys.
func (c *Client) OpenVolume(ctx context.Context, name string) (*Volume, error) {
	opened, err := c.OpenKeyring(ctx, name)
	if err != nil {
		return nil, err
	}
	v := c.newVolume(name, format.VolumeID(opened.VolumeID()), opened.Keys())
	v.isReadOnly.Store(opened.IsReadOnly())
	return v, nil
}

func (c *Client) newVolume(name string, id format.VolumeID, keys *seal.Keys) *Volume {
	v := &Volume{
		client: c,
		name:   name,
		id:     id,
		shard:  format.GetVolumeShard(id, c.shardCount),
		files:  newCache[format.FileID, *file](maxCachedFiles),

		directoryHints: newCache[entryName, format.FileID](maxDirectoryHints),
		recentChildren: newCache[entryName, format.FileID](maxRecentHints),
		recentInodes:   newCache[format.FileID, *wire.Inode](maxRecentHints),
		nameEpochs:     newCache[epochDirectory, []uint32](maxDirectoryHints),
		retiredHashes:  newCache[epochName, []byte](maxDirectoryHints),
	}
	v.keys.Store(keys)
	return v
}

func (v *Volume) getFile(id format.FileID) *file {
	f, ok := v.files.Get(id)
	if !ok {
		f = &file{volume: v, id: id, shard: format.GetFileShard(id, v.client.shardCount)}
		v.files.Add(id, f)
	}
	return f
}
