package relay

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

func TestBudgetShedsNearbyThenDistantClientsButNoBatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := New(rpc.NewPool(nil), nil, 10)
		countServed := func(mode wire.RelayMode, isBatch bool) (servedCount int) {
			for range 2 * distantRequestsPerSecond {
				if r.Charge(mode, isBatch) {
					servedCount++
				}
			}
			return servedCount
		}
		require.Equal(t, 10, countServed(wire.RelayMode_RELAY_NEARBY, false))
		require.Equal(t, distantRequestsPerSecond, countServed(wire.RelayMode_RELAY_DISTANT, false))
		require.Equal(t, 2*distantRequestsPerSecond, countServed(wire.RelayMode_RELAY_NEARBY, true))
		require.False(t, New(rpc.NewPool(nil), nil, -1).Charge(wire.RelayMode_RELAY_DISTANT, true))
	})
}
