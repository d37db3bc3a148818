package consensus

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// The leader's executor is blocked for 85 of every 100 ms.
func TestLeaderWithLateTicksHandsOverOnlyIfThatLasts(t *testing.T) {
	const period, blockedTime = 100 * time.Millisecond, 85 * time.Millisecond
	for _, scenario := range []struct {
		name            string
		duration        time.Duration
		dialsPerPeriod  int
		expectsHandover bool
	}{
		{"short pause", 400 * time.Millisecond, 0, false},
		{"starved", 1200 * time.Millisecond, 0, true},
		{"starved beside few connections", 1200 * time.Millisecond, 5, true},
		{"short pause beside many connections", 400 * time.Millisecond, 20, false},
		{"starved beside many connections", 1200 * time.Millisecond, 20, true},
	} {
		t.Run(scenario.name, func(t *testing.T) {
			runCluster(t, clusterOptions{serverCount: 3}, func(t *testing.T, c *testCluster) {
				time.Sleep(5 * time.Second)
				leader := c.waitForLeader(c.servers, 0)
				node := leader.node.Load()
				for index := range int(scenario.duration / period) {
					node.executor.Post(func() { time.Sleep(blockedTime) })
					for dialIndex := range scenario.dialsPerPeriod {
						c.goroutines.Go(func() {
							pool := rpc.NewPool(c.network.NewHost(fmt.Sprint("client", index, "-", dialIndex), rpc.Peer{Role: rpc.RoleClient, Name: "client"}))
							defer pool.Close()
							_, _ = wire.GetConsensusStatus.Call(t.Context(), pool, node.GetAddress(), &wire.Empty{})
						})
					}
					time.Sleep(period)
				}
				require.Equal(t, scenario.expectsHandover, !leader.getGroup(0).isLeader())
				time.Sleep(5 * time.Second)
				require.Equal(t, scenario.expectsHandover, !leader.getGroup(0).isLeader())
			})
		})
	}
}
