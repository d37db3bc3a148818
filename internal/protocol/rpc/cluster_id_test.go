package rpc_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
)

func TestServerRefusesCallerOfOtherCluster(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		openMethod := rpc.NewMethod[message, message](4, "Open", rpc.RoleMeta, rpc.RoleClient).AllowOtherClusters()
		openMethod.Handle(f.server, func(_ context.Context, _ rpc.Peer, request *message) (*message, error) { return request, nil })
		testMethod.Handle(f.server, func(context.Context, rpc.Peer, *message) (*message, error) {
			t.Error("the handler ran for a caller of another cluster")
			return nil, errcode.Internal
		})
		requireRefusal := func() {
			err := f.call(t.Context(), testMethod, 1)
			require.ErrorIs(t, err, rpc.ErrOtherCluster)
			require.ErrorIs(t, err, rpc.ErrRefused)
			require.Equal(t, errcode.Unavailable, errcode.GetCode(err))
			require.ErrorContains(t, err, `"client" belongs to cluster 1, but the server that it called belongs to cluster 2`)
			require.NoError(t, f.call(t.Context(), openMethod, 1))
		}

		f.pool.SetClusterID(1)
		require.NoError(t, f.call(t.Context(), echoMethod, 1), "the server has no ID")
		f.server.SetClusterID(2)
		requireRefusal()
		f.pool.SetClusterID(2)
		f.net.ResetConnections("client")
		_ = f.call(t.Context(), echoMethod, 1) // It may still use the old connection.
		requireRefusal()

		for _, clusterID := range []uint64{0, 2} {
			f.pool = newPool(t, f.net.NewHost("client", clientPeer))
			f.pool.SetClusterID(clusterID)
			require.NoError(t, f.call(t.Context(), echoMethod, 1))
		}
	})
}
