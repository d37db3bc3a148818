package client

import (
	"context"
	"errors"

	"github.com/blindfs/blindfs/internal/client/seal"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

// fileKeys are a file's keys up to an epoch.
type fileKeys struct {
	*seal.FileKeys
	epoch uint32
}

// getKeys returns the file's keys under the newest keyring that the volume has loaded.
func (f *file) getKeys() *fileKeys {
	volumeKeys, keys := f.volume.keys.Load(), f.keys.Load()
	if keys == nil || keys.epoch != volumeKeys.Epoch() {
		keys = &fileKeys{FileKeys: volumeKeys.File(f.id), epoch: volumeKeys.Epoch()}
		f.keys.Store(keys)
	}
	return keys
}

// useKeys calls use with the file's newest keys, under retryStaleKeys.
func (f *file) useKeys(ctx context.Context, use func(*seal.FileKeys) error) error {
	return f.volume.retryStaleKeys(ctx, func() error { return use(f.getKeys().FileKeys) })
}

func (v *Volume) useKeys(ctx context.Context, id format.FileID, use func(*seal.FileKeys) error) error {
	return v.getFile(id).useKeys(ctx, use)
}

// retryStaleKeys calls attempt, and again with a reloaded keyring for as long as it reports StaleKeyEpoch.
func (v *Volume) retryStaleKeys(ctx context.Context, attempt func() error) error {
	for {
		epoch := v.keys.Load().Epoch()
		if err := attempt(); !errors.Is(err, errcode.StaleKeyEpoch) {
			return err
		}
		if err := v.loadKeys(ctx, epoch+1); err != nil {
			return err
		}
	}
}

// loadKeys reloads the keyring unless the volume has the keys of epoch already.
func (v *Volume) loadKeys(ctx context.Context, epoch uint32) error {
	for v.keys.Load().Epoch() < epoch {
		if err := v.reloadKeyring(ctx, epoch); err != nil {
			return err
		}
	}
	return nil
}

// reloadKeyring fetches the keyring, which must have the keys of epoch.
func (v *Volume) reloadKeyring(ctx context.Context, epoch uint32) error {
	current := v.keys.Load()
	opened, err := v.client.OpenKeyring(ctx, v.name)
	switch {
	case err != nil:
		return err
	case format.VolumeID(opened.VolumeID()) != v.id:
		return errcode.New(errcode.FileDeleted, "volume %q was deleted and created again", v.name)
	case opened.Epoch() < epoch:
		return errcode.New(errcode.Corrupt, "data names key epoch %d or later, but the keyring of volume %q ends at epoch %d", epoch, v.name, opened.Epoch())
	case opened.Epoch() > current.Epoch():
		v.keys.CompareAndSwap(current, opened.Keys())
	}
	v.isReadOnly.Store(opened.IsReadOnly())
	return nil
}

// CheckWritable fails with PermissionDenied if the member is a reader. It sends a request only if the
// member was one when the keyring was last loaded.
func (v *Volume) CheckWritable(ctx context.Context) error {
	if err := v.checkLive(); err != nil || !v.isReadOnly.Load() {
		return err
	}
	if err := v.reloadKeyring(ctx, 0); err != nil || !v.isReadOnly.Load() {
		return err
	}
	return errcode.New(errcode.PermissionDenied, "the member has the role reader in volume %q", v.name)
}
