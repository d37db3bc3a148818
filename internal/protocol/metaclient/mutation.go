package metaclient

import (
	"context"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// beginMutation returns the ID by which the cluster group applies only one copy of a request.
func (c *Client) beginMutation(ctx context.Context) ([]byte, error) {
	response, _, err := route(ctx, c, format.ClusterGroup, c.newEndpoint(c.getLeader(format.ClusterGroup)), wire.BeginMutation, &wire.Empty{})
	if size := len(response.GetMutationId()); err == nil && size != rpc.MutationIDSize {
		return nil, errcode.New(errcode.Corrupt, "the mutation ID has %d bytes, expected %d", size, rpc.MutationIDSize)
	}
	return response.GetMutationId(), err
}

// HasMutated reports whether a mutation with a lasting effect has succeeded through c.
func (c *Client) HasMutated() bool { return c.hasMutated.Load() }

// endsWithSession reports whether request creates a temporary snapshot.
func endsWithSession(request any) bool {
	creation, _ := request.(*wire.CreateSnapshotRequest)
	return creation.GetSession() != 0
}
