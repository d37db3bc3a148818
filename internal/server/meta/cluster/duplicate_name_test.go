package cluster_test

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/meta/cluster"
)

func TestSecondStorageServerWithSameNameWaits(t *testing.T) {
	runGroup(t, cluster.Options{}, func(g *testGroup) {
		g.sendHeartbeatsFor(2*time.Second, 3)
		var duplicate sync.WaitGroup
		duplicate.Go(func() {
			request := &wire.HeartbeatRequest{Name: "s1", Address: "other:1", FeatureLevel: format.CurrentFeatureLevel}
			_, err := call(g, rpc.Peer{Role: rpc.RoleStorage, Name: "s1"}, wire.Heartbeat, request)
			assert.ErrorContains(g, err, `"s1" already runs at s1:1`)
		})
		for range 32 {
			assert.Equal(g, "s1:1", g.sendHeartbeatsFor(time.Second, 3).Servers[1].Address)
		}
		duplicate.Wait()

		g.sendHeartbeat("s1", "other:1") // It returns once the first has been silent for the down timeout.
		time.Sleep(time.Second)
		require.Equal(g, "other:1", g.sendHeartbeatsFor(0, 0).Servers[1].Address)
	})
}
