package metaclient_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/base/periodic"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

// The link's delay rises while bytes keep arriving, so the server never counts as unresponsive.
func TestCallsBypassOneCongestedLink(t *testing.T) {
	for name, leader := range map[string]string{"to the leader": "m2", "to the previous leader": "m0"} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, c *fakeCluster) {
				c.requireCall(t)
				go func() {
					for range periodic.Ticks(t.Context(), 50*time.Millisecond) {
						wire.GetCluster.Start(c.pool, "m2", &wire.GetClusterRequest{}, time.Minute, func(*wire.ClusterInfo, error) {})
					}
				}()
				for delay := time.Duration(0); delay < 20*time.Second; delay += 50 * time.Millisecond {
					c.net.SetLinkFaults("client", "m2", simnet.Faults{MinDelay: delay})
					time.Sleep(200 * time.Millisecond)
				}
				c.leader.Store(leader)
				for range 10 {
					require.Less(t, c.requireCall(t), 900*time.Millisecond, "the servers give their own queries 1 s")
				}
			})
		})
	}
}
