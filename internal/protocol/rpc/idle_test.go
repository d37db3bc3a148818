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

func TestBusyPoolKeepsItsIdleConnections(t *testing.T) {
	maintenanceMethod := rpc.NewMethod[message, message](1, "Echo", rpc.RoleMeta, rpc.RoleClient).AsMaintenance()
	for name, test := range map[string]struct {
		method            *rpc.Method[message, message]
		interval          time.Duration
		expectedConnCount int
	}{
		"busy":                         {echoMethod, rpc.IdleTimeout / 10, 1},
		"fewer calls than connections": {echoMethod, rpc.IdleTimeout, 0},
		"only maintenance":             {maintenanceMethod, rpc.IdleTimeout / 10, 0},
	} {
		t.Run(name, func(t *testing.T) {
			runSimulated(t, func(t *testing.T, f *fixture) {
				go f.pool.CloseIdleConnections(t.Context())
				_, otherAddress := startServer(t, f.net.NewHost("other", serverPeer), "other:1")
				for range 5 * rpc.IdleTimeout / test.interval {
					_, err := test.method.Call(t.Context(), f.pool, otherAddress, newMessage(1))
					require.NoError(t, err)
					time.Sleep(test.interval)
				}
				require.EqualValues(t, test.expectedConnCount, f.server.GetConnectionCount())
				time.Sleep(rpc.IdleTimeout * 3 / 2)
				require.Zero(t, f.server.GetConnectionCount())
			})
		})
	}
}
