package rpc_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/rpc"
)

func TestIdleConnectionIsClosedUnlessItHasACall(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		go f.pool.CloseIdleConnections(t.Context())
		testMethod.Handle(f.server, func(context.Context, rpc.Peer, *message) (*message, error) {
			time.Sleep(3 * rpc.IdleTimeout)
			return nil, nil
		})
		require.NoError(t, f.call(t.Context(), testMethod, 1))
		time.Sleep(rpc.IdleTimeout / 2)
		require.EqualValues(t, 1, f.server.GetConnectionCount())
		time.Sleep(rpc.IdleTimeout)
		require.False(t, f.getStatus().Unresponsive)
		time.Sleep(time.Second)
		require.Zero(t, f.server.GetConnectionCount())
		require.NoError(t, f.call(t.Context(), echoMethod, 1))
	})
}
