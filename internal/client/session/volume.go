package session

import (
	"context"
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/semaphore"

	"github.com/blindfs/blindfs/internal/client/keyring"
	"github.com/blindfs/blindfs/internal/client/seal"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

// Volume identifies an open volume, or a snapshot of one, and holds its keys. Its exported fields never change.
type Volume struct {
	Client *Client
	ID     format.VolumeID
	// Shard holds the directory tree.
	Shard uint32
	// SnapshotID is 0 unless the Volume is from OpenSnapshot.
	SnapshotID uint64
	// HasOwnKeyring is set for a snapshot or backup whose keys are not the live volume's. They never change.
	HasOwnKeyring bool

	name  string
	keys  atomic.Pointer[loadedKeys]
	files *lru.Cache[format.FileID, *File]
	// isReadOnly is that of the keyring loaded last.
	isReadOnly        atomic.Bool
	isRecoveryEnabled atomic.Bool
	// replacementLock lets one call at a time replace a retired key.
	replacementLock chan struct{}
	// verification lets one call at a time verify keys.
	verification *semaphore.Weighted
}

// OpenVolume returns a volume with its verified keys.
func (c *Client) OpenVolume(ctx context.Context, name string) (*Volume, error) {
	sessionID := c.GetLastSessionID()
	opened, err := c.OpenKeyring(ctx, name)
	if err != nil {
		return nil, err
	}
	v := c.newVolume(name, format.VolumeID(opened.VolumeID()), newLoadedKeys(opened, sessionID))
	v.followRole(opened)
	return v, nil
}

// NewVolumeFromKeyring returns a volume with the keys of opened, which only decrypts. It sends no request.
func (c *Client) NewVolumeFromKeyring(name string, opened *keyring.Keyring) *Volume {
	v := c.newVolume(name, format.VolumeID(opened.VolumeID()), newLoadedKeys(opened, 0))
	v.HasOwnKeyring = true
	return v
}

// followRole subjects v to the device's role, even if the client's certificate administers the cluster.
func (v *Volume) followRole(opened *keyring.Keyring) {
	v.isReadOnly.Store(opened.IsReadOnly())
	if opened.NeedsDeviceKey() {
		v.Client.restrictToDevice(v.ID)
	} else {
		v.Client.restrictAfterUpgrade(v.ID, v.name)
	}
}

func (c *Client) newVolume(name string, id format.VolumeID, keys *loadedKeys) *Volume {
	v := &Volume{Client: c, ID: id, Shard: format.GetVolumeShard(id, c.shardCount), name: name, files: NewCache[format.FileID, *File](MaxCachedFiles)}
	v.replacementLock, v.verification = make(chan struct{}, 1), semaphore.NewWeighted(1)
	v.keys.Store(keys)
	return v
}

// CheckLive fails with PermissionDenied if v is a snapshot. It must precede every mutation.
func (v *Volume) CheckLive() error {
	if v.SnapshotID != 0 {
		return errcode.New(errcode.PermissionDenied, "a snapshot of volume %q is read-only", v.name)
	}
	return nil
}

// SetRecoveryEnabled sets whether the locks and open files of v outlast a session that expires.
func (v *Volume) SetRecoveryEnabled(isEnabled bool) { v.isRecoveryEnabled.Store(isEnabled) }

// IsRecoveryEnabled returns the last argument of SetRecoveryEnabled.
func (v *Volume) IsRecoveryEnabled() bool { return v.isRecoveryEnabled.Load() }

// Keys returns the keys of the newest keyring that v has loaded.
func (v *Volume) Keys() *seal.Keys { return v.keys.Load().Keys }

// RefreshKeys loads the keys of the volume's current epoch, and returns that epoch. It first renews an exposed key.
func (v *Volume) RefreshKeys(ctx context.Context) (epoch uint32, err error) {
	current, err := v.Client.OpenKeyring(ctx, v.name)
	if err != nil {
		return 0, err
	}
	if current.IsKeyRenewable() {
		return current.Epoch() + 1, v.loadOrStartEpoch(ctx, current.Epoch()+1)
	}
	return current.Epoch(), v.LoadKeys(ctx, current.Epoch())
}

// LoadKeys reloads the keyring unless the volume has the keys of epoch already.
func (v *Volume) LoadKeys(ctx context.Context, epoch uint32) error {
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
	if v.HasOwnKeyring {
		return errcode.New(errcode.Corrupt, "data names key epoch %d or later, but the keyring of the snapshot or backup ends at epoch %d", epoch, current.Epoch())
	}
	sessionID := v.Client.GetLastSessionID()
	opened, err := v.Client.OpenKeyring(ctx, v.name)
	switch {
	case err != nil:
		return err
	case format.VolumeID(opened.VolumeID()) != v.ID:
		return v.newRecreatedError()
	case !opened.HasRecord(current.lastRecord):
		return v.newLostKeyError(current)
	case opened.Epoch() < epoch && opened.IsKeyRenewable() && opened.IsReadOnly():
		return errcode.New(errcode.PermissionDenied, "a device that holds the key of volume %q has lost its access, so a reader can take no lock until a writer changes the volume, or every server is upgraded", v.name)
	case opened.Epoch() < epoch && (opened.IsKeyRenewable() || opened.IsKeyRetired() && opened.NeedsPrivateEpochs() && opened.CheckAdministrator() == nil):
		return errKeyReplacementNeeded
	case opened.Epoch() < epoch && opened.IsKeyRetired():
		return errcode.New(errcode.PermissionDenied, "volume %q was restored or recovered, so a revoked device may hold its key; it accepts no change "+
			"until 'blindfs backup confirm' and then an administrator's 'blindfs volume rekey --rotate'", v.name)
	case opened.Epoch() < epoch:
		return errcode.New(errcode.Corrupt, "data names key epoch %d or later, but the keyring of volume %q ends at epoch %d", epoch, v.name, opened.Epoch())
	case opened.Epoch() > current.Epoch():
		v.keys.CompareAndSwap(current, newLoadedKeys(opened, sessionID))
	}
	v.followRole(opened)
	return nil
}

// CheckWritable fails with PermissionDenied if the member is a reader. It sends a request only if the
// member was one when the keyring was last loaded.
func (v *Volume) CheckWritable(ctx context.Context) error {
	if err := v.CheckLive(); err != nil || !v.isReadOnly.Load() {
		return err
	}
	if err := v.reloadKeyring(ctx, 0); err != nil || !v.isReadOnly.Load() {
		return err
	}
	return errcode.New(errcode.PermissionDenied, "the member has the role reader in volume %q", v.name)
}
