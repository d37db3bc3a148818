package session

import (
	"context"
	"errors"
	"fmt"

	"github.com/blindfs/blindfs/internal/client/keyring"
	"github.com/blindfs/blindfs/internal/protocol/chain"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// ErrNoSnapshotKey refuses a snapshot whose own keyring has no grant for the device.
var ErrNoSnapshotKey = fmt.Errorf("%w: a failback has replaced the keys of the snapshot, so only the devices that had them and the recovery identity can read it", errcode.PermissionDenied)

// OpenSnapshot returns a read-only Volume for a snapshot of v.
func (v *Volume) OpenSnapshot(ctx context.Context, info *wire.SnapshotInfo) (*Volume, error) {
	keys := v.keys.Load()
	if info.HasOwnKeyring || v.HasOwnKeyring {
		open := v.Client.OpenKeyring
		if info.HasOwnKeyring {
			open = func(ctx context.Context, name string) (*keyring.Keyring, error) {
				return v.Client.openSnapshotKeyring(ctx, name, info.Id)
			}
		}
		opened, err := open(ctx, v.name)
		if err != nil {
			return nil, err
		}
		if format.VolumeID(opened.VolumeID()) != v.ID {
			return nil, v.newRecreatedError()
		}
		keys = newLoadedKeys(opened, 0)
	}
	snapshot := v.Client.newVolume(v.name, v.ID, keys)
	snapshot.SnapshotID, snapshot.HasOwnKeyring = info.Id, info.HasOwnKeyring
	return snapshot, nil
}

// openSnapshotKeyring neither checks nor changes the stored heads: the keyring is a known fork, and its keys seal nothing.
func (c *Client) openSnapshotKeyring(ctx context.Context, name string, snapshotID uint64) (*keyring.Keyring, error) {
	volume, err := c.fetchVolume(ctx, &wire.GetVolumeRequest{Name: name, Snapshot: snapshotID})
	if err != nil {
		return nil, err
	}
	var group *keyring.Keyring
	if chain.IsGroupName(volume.GrantGroup) && !chain.IsGroupName(name) {
		if group, err = c.openSnapshotKeyring(ctx, volume.GrantGroup, snapshotID); err != nil {
			return nil, err
		}
	}
	opened, err := keyring.OpenThroughGroup(name, volume, c.config.Identity, keyring.Trust{Root: c.config.Trust.Root}, group)
	if errors.Is(err, errcode.PermissionDenied) {
		return nil, ErrNoSnapshotKey
	}
	return opened, err
}
