package client

import (
	"context"
	"time"

	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// GetServiceTime returns the cluster's service time, which no wall clock affects.
func (v *Volume) GetServiceTime(ctx context.Context) (time.Duration, error) {
	reply, err := session.CallCluster(ctx, v.opened.Client, wire.GetServiceTime, &wire.Empty{})
	return time.Duration(reply.GetNanoseconds()), err
}
