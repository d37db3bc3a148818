package client

import (
	"context"

	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// GetQuota returns the volume's usage and limit.
func (v *Volume) GetQuota(ctx context.Context) (*wire.Quota, error) {
	return callCluster(ctx, v.client, wire.GetQuota, &wire.Quota{Volume: uint64(v.id)})
}
