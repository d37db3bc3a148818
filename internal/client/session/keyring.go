package session

import (
	"context"
	"errors"
	"math"

	"github.com/blindfs/blindfs/internal/client/keyring"
	"github.com/blindfs/blindfs/internal/client/naming"
	"github.com/blindfs/blindfs/internal/protocol/chain"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// maxKeyEpochs bounds the keyring that a client downloads.
const maxKeyEpochs = 1 << 20

// CreateVolume creates an empty volume with new keys. The root must have approved this device.
func (c *Client) CreateVolume(ctx context.Context, name string, folding naming.Folding) error {
	if chain.IsGroupName(name) {
		return errcode.New(errcode.InvalidArgument, "volume name %q contains ':'", name)
	}
	volume, err := keyring.CreateWithFolding(name, folding, c.config.Identity, c.config.Trust)
	if err != nil {
		return err
	}
	return c.StoreNewVolume(ctx, volume)
}

// StoreNewVolume creates a volume whose keyring this client has made.
func (c *Client) StoreNewVolume(ctx context.Context, volume *wire.Volume) error {
	if _, err := CallCluster(ctx, c, wire.CreateVolume, volume); err != nil {
		return err
	}
	// This stores the head, so that this client never accepts an earlier volume of the same name.
	_, err := keyring.Open(volume.Name, volume, c.config.Identity, c.config.Trust)
	return err
}

// DeleteVolume ends all access to a volume. The servers purge it after wire.UndeletePeriod.
func (c *Client) DeleteVolume(ctx context.Context, name string) error {
	// A leader below this level would purge the volume at once.
	if err := c.RequireMetaFeatureLevel(ctx, format.FeatureLevel3, "deleting a volume"); err != nil {
		return err
	}
	volume, err := CallCluster(ctx, c, wire.GetVolume, &wire.GetVolumeRequest{Name: name, AfterEpoch: math.MaxUint32})
	if err == nil {
		_, err = CallCluster(ctx, c, wire.DeleteVolume, &wire.DeleteVolumeRequest{Volume: volume.Id})
	}
	return err
}

// FetchVolume returns a volume as the servers store it, with its whole keyring and this client's grant.
// Nothing in it is verified.
func (c *Client) FetchVolume(ctx context.Context, name string) (*wire.Volume, error) {
	return c.fetchVolume(ctx, &wire.GetVolumeRequest{Name: name})
}

func (c *Client) fetchVolume(ctx context.Context, request *wire.GetVolumeRequest) (*wire.Volume, error) {
	request.SupportsRenewals = c.HasCachedMetaFeatureLevel(format.FeatureLevel3)
	if c.config.Identity != nil {
		key := c.config.Identity.VerifyingKey()
		request.DeviceKey = key[:]
	}
	var records [][]byte
	for {
		volume, err := CallCluster(ctx, c, wire.GetVolume, request)
		if errors.Is(err, errcode.InvalidArgument) && !request.SupportsRenewals && c.refreshCluster(ctx) == nil && c.HasCachedMetaFeatureLevel(format.FeatureLevel3) {
			request.SupportsRenewals = true
			continue
		}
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
	return c.OpenStoredKeyring(ctx, name, false)
}

// OpenStoredKeyring is OpenKeyring, but with includeDeleted it also finds a volume that
// is deleted and not yet purged.
func (c *Client) OpenStoredKeyring(ctx context.Context, name string, includeDeleted bool) (*keyring.Keyring, error) {
	// The head is read after the reply. If another client has advanced it meanwhile, an honest reply
	// looks rolled back, and a later one does not.
	for previousEpoch := uint32(0); ; {
		volume, err := c.fetchVolume(ctx, &wire.GetVolumeRequest{Name: name, IncludeDeleted: includeDeleted})
		if err != nil {
			return nil, err
		}
		opened, err := c.openGrant(ctx, name, volume)
		if !errors.Is(err, errcode.Corrupt) || volume.KeyEpoch <= previousEpoch {
			return opened, err
		}
		previousEpoch = volume.KeyEpoch
	}
}

// maxCachedGroups exceeds the number of groups of most people.
const maxCachedGroups = 256

// openGrant verifies volume, and decrypts its grant, which can be wrapped to a group.
func (c *Client) openGrant(ctx context.Context, name string, volume *wire.Volume) (*keyring.Keyring, error) {
	if volume.GrantGroup == "" || chain.IsGroupName(volume.Name) {
		return keyring.Open(name, volume, c.config.Identity, c.config.Trust)
	}
	// A recovery can have given a cached epoch's number to another key. The grant then does not decrypt.
	if group, isCached := c.groups.Get(volume.GrantGroup); isCached && group.Epoch() >= chain.GetGroupEpoch(volume.Grant) {
		if opened, err := keyring.OpenThroughGroup(name, volume, c.config.Identity, c.config.Trust, group); !errors.Is(err, errcode.Corrupt) {
			return opened, err
		}
	}
	if !chain.IsGroupName(volume.GrantGroup) {
		return nil, errcode.New(errcode.Corrupt, "the grant of volume %q is for %q, which is not a group", volume.Name, volume.GrantGroup)
	}
	group, err := c.OpenKeyring(ctx, volume.GrantGroup)
	if err != nil {
		return nil, err
	}
	c.groups.Add(volume.GrantGroup, group)
	return keyring.OpenThroughGroup(name, volume, c.config.Identity, c.config.Trust, group)
}

// FetchGroup returns the verified chain of the group whose keyring is called name. The device need not be a member.
func (c *Client) FetchGroup(ctx context.Context, name string) (keyring.Group, error) {
	for previousEpoch := uint32(0); ; { // As in OpenStoredKeyring.
		volume, err := c.FetchVolume(ctx, name)
		if err != nil {
			return keyring.Group{}, err
		}
		group, err := keyring.VerifyGroup(name, volume, c.config.Trust)
		if !errors.Is(err, errcode.Corrupt) || volume.KeyEpoch <= previousEpoch {
			return group, err
		}
		previousEpoch = volume.KeyEpoch
	}
}
