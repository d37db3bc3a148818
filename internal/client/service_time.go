package client

import (
	"context"
	"time"

	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// GetServiceTime returns the cluster's service time, which no wall clock affects, or 0 below feature level 2.
func (v *Volume) GetServiceTime(ctx context.Context) (time.Duration, error) {
	if isSupported, err := v.opened.Client.HasMetaFeatureLevel(ctx, format.FeatureLevel2); err != nil || !isSupported {
		return 0, err
	}
	reply, err := session.CallCluster(ctx, v.opened.Client, wire.GetServiceTime, &wire.Empty{})
	return time.Duration(reply.GetNanoseconds()), err
}
