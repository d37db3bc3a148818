package session

import (
	"context"

	"github.com/blindfs/blindfs/internal/protocol/chain"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// SignDeviceProof returns the proof of this client's device for a request about volume, or nil for an operator.
func (c *Client) SignDeviceProof(volume uint64) []byte {
	if c.config.Identity == nil {
		return nil
	}
	return chain.SignDeviceProof(volume, c.config.Identity.SigningKey())
}

// CallWithDeviceProof sets proof, a field of the request that call sends. That field exists only from feature level 3, which
// can begin while the request is under way. So a denied request without a proof is repeated if it can have one now.
func (c *Client) CallWithDeviceProof(ctx context.Context, volume uint64, proof *[]byte, call func() error) (err error) {
	if *proof, err = c.signSupportedDeviceProof(ctx, volume); err != nil {
		return err
	}
	if err = call(); *proof == nil && errcode.GetCode(err) == errcode.PermissionDenied {
		if *proof, _ = c.signSupportedDeviceProof(ctx, volume); *proof != nil {
			return call()
		}
	}
	return err
}

// signSupportedDeviceProof is SignDeviceProof, but returns nil below feature level 3.
func (c *Client) signSupportedDeviceProof(ctx context.Context, volume uint64) ([]byte, error) {
	if !c.HasCachedMetaFeatureLevel(format.FeatureLevel3) {
		if err := c.refreshCluster(ctx); err != nil || !c.HasCachedMetaFeatureLevel(format.FeatureLevel3) {
			return nil, err
		}
	}
	return c.SignDeviceProof(volume), nil
}

// ListDeletedVolumes returns the volumes that are deleted and not yet purged.
func (c *Client) ListDeletedVolumes(ctx context.Context) (volumes []*wire.Volume, err error) {
	for request := (&wire.ListVolumesRequest{Deleted: true}); ; request.After = volumes[len(volumes)-1].Name {
		page, err := CallCluster(ctx, c, wire.ListVolumes, request)
		if err != nil || len(page.Volumes) == 0 {
			return volumes, err
		}
		volumes = append(volumes, page.Volumes...)
	}
}

// GetDeletedVolume returns a volume that is deleted and not yet purged.
func (c *Client) GetDeletedVolume(ctx context.Context, name string) (*wire.Volume, error) {
	volumes, err := c.ListDeletedVolumes(ctx)
	if err != nil {
		return nil, err
	}
	for _, volume := range volumes {
		if volume.Name == name {
			return volume, nil
		}
	}
	return nil, errcode.New(errcode.NotFound, "no deleted volume %q awaits its purge", name)
}

// UndeleteVolume undoes DeleteVolume.
func (c *Client) UndeleteVolume(ctx context.Context, name string) error {
	volume, err := c.GetDeletedVolume(ctx, name)
	if err == nil {
		_, err = CallCluster(ctx, c, wire.EndDeletion, &wire.EndDeletionRequest{Volume: volume.Id, PurgeTime: volume.PurgeTime})
	}
	return err
}

// PurgeVolume erases the keys of a deleted volume, which this client's device must administer. Its blocks are collected
// in the background.
func (c *Client) PurgeVolume(ctx context.Context, name string) error {
	volume, err := c.GetDeletedVolume(ctx, name)
	if err != nil {
		return err
	}
	request := &wire.EndDeletionRequest{Volume: volume.Id, PurgeTime: volume.PurgeTime, Purge: true}
	return c.CallWithDeviceProof(ctx, volume.Id, &request.DeviceProof, func() error {
		_, err := CallCluster(ctx, c, wire.EndDeletion, request)
		return err
	})
}
