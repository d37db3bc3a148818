package cluster_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/meta/cluster"
)

func (g *testGroup) reportFeatureLevel(serverIndex int, level uint32) error {
	name := fmt.Sprintf("s%d", serverIndex)
	_, err := call(g, rpc.Peer{Role: rpc.RoleStorage, Name: name}, wire.Heartbeat, &wire.HeartbeatRequest{Name: name, Address: name + ":1", FeatureLevel: level})
	return err
}

// runStorageServers keeps one storage server of each level up for 5 s, and returns the resulting map.
func (g *testGroup) runStorageServers(levels ...uint32) *wire.PlacementMap {
	for range 5 {
		for index, level := range levels {
			require.NoError(g, g.reportFeatureLevel(index, level))
		}
		time.Sleep(time.Second)
	}
	return mustCall(g, alice, wire.GetCluster, &wire.GetClusterRequest{}).Placement
}

func TestNewClusterHasCurrentFeatureLevel(t *testing.T) {
	runGroup(t, cluster.Options{}, func(g *testGroup) {
		for _, node := range g.nodes {
			require.NoError(g, cluster.NewFeatureGate(node).RequireLevel(g.Context(), format.CurrentFeatureLevel))
		}
		hasLevel, err := g.getClient(alice).HasFeatureLevel(g.Context(), format.CurrentFeatureLevel)
		require.NoError(g, err)
		require.True(g, hasLevel)
		require.ErrorContains(g, g.reportFeatureLevel(0, 0), "upgrade the server")
	})
}

func TestFeatureLevelWaitsForEveryServerAndNeverDecreases(t *testing.T) {
	runGroup(t, cluster.Options{}, func(g *testGroup) {
		const level, oldLevel = format.CurrentFeatureLevel, format.MinFeatureLevel
		// A leader of the previous release stores a map, and goes down.
		oldMap, oldLeader := g.runStorageServers(), g.findLeader()
		oldMap.Epoch, oldMap.MetaFeatureLevel, oldMap.FeatureLevel = oldMap.Epoch+1, oldLevel, oldLevel
		_, err := g.nodes[oldLeader].Group(format.ClusterGroup).Propose(g.Context(), wire.MustMarshal(&wire.ClusterCommand{SetPlacement: oldMap}))
		require.NoError(g, err)
		g.net.Isolate(oldLeader)
		require.EqualValues(g, oldLevel, g.runStorageServers(level, level, oldLevel).MetaFeatureLevel)
		gate := cluster.NewFeatureGate(g.nodes[g.findLeader()])
		require.ErrorIs(g, gate.RequireLevel(g.Context(), level), errcode.UnsupportedVersion)

		g.net.Heal()
		require.EqualValues(g, oldLevel, g.runStorageServers(level, level, oldLevel).FeatureLevel, "one storage server is not upgraded")
		require.EqualValues(g, oldLevel, g.runStorageServers(level, level).FeatureLevel, "that server is down, but holds groups")
		require.True(g, gate.HasLevel(level))
		require.EqualValues(g, level, g.runStorageServers(level, level, level).FeatureLevel)

		g.net.Isolate(g.findLeader())
		require.EqualValues(g, level, g.runStorageServers(level).FeatureLevel)
		require.True(g, cluster.NewFeatureGate(g.nodes[g.findLeader()]).HasLevel(level))
	})
}
