package client

import (
	"context"

	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// VisitVolumes calls visit for each volume that is not deleted, in the order of their names.
func (c *Client) VisitVolumes(ctx context.Context, visit func(*wire.Volume) error) error {
	for request := (&wire.ListVolumesRequest{}); ; {
		page, err := session.CallCluster(ctx, c.Client, wire.ListVolumes, request)
		if err != nil || len(page.Volumes) == 0 {
			return err
		}
		for _, volume := range page.Volumes {
			if err := visit(volume); err != nil {
				return err
			}
			request.After = volume.Name
		}
	}
}
