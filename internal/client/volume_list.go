package client

import (
	"context"
	"iter"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// maxVolumeNameSize is the servers' limit in bytes.
const maxVolumeNameSize = 255

// IsVolumeName reports whether a volume that is no group can have name.
func IsVolumeName(name string) bool {
	return name != "" && len(name) <= maxVolumeNameSize && utf8.ValidString(name) && !strings.ContainsFunc(name, unicode.IsControl) && !strings.ContainsAny(name, ":/")
}

// VisitVolumes calls visit for each volume that is not deleted, in the order of their names.
func (c *Client) VisitVolumes(ctx context.Context, visit func(*wire.Volume) error) error {
	for volume, err := range c.listVolumes(ctx, &wire.ListVolumesRequest{}) {
		if err == nil {
			err = visit(volume)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// OwnVolume is a volume in which the client's device has a role.
type OwnVolume struct {
	Name       string
	ID         format.VolumeID
	IsReadOnly bool
}

// ListOwnVolumes yields the device's volumes whose names follow after, in their order. An error ends the sequence.
func (c *Client) ListOwnVolumes(ctx context.Context, after string) iter.Seq2[OwnVolume, error] {
	return func(yield func(OwnVolume, error) bool) {
		request := &wire.ListVolumesRequest{After: after}
		// Without the key, servers list every volume to a client that administers the cluster.
		if identity := c.Config().Identity; identity != nil && c.HasCachedMetaFeatureLevel(format.FeatureLevel3) {
			key := identity.VerifyingKey()
			request.DeviceKey = key[:]
		}
		for volume, err := range c.listVolumes(ctx, request) {
			if !yield(OwnVolume{volume.GetName(), format.VolumeID(volume.GetId()), volume.GetRole() == wire.Role_READER}, err) {
				return
			}
		}
	}
}

// listVolumes yields the volumes of all pages from request on.
func (c *Client) listVolumes(ctx context.Context, request *wire.ListVolumesRequest) iter.Seq2[*wire.Volume, error] {
	return func(yield func(*wire.Volume, error) bool) {
		for {
			page, err := session.CallCluster(ctx, c.Client, wire.ListVolumes, request)
			if err != nil {
				yield(nil, err)
			}
			if err != nil || len(page.Volumes) == 0 {
				return
			}
			for _, volume := range page.Volumes {
				if request.After = volume.Name; !yield(volume, nil) {
					return
				}
			}
		}
	}
}
