package devcluster_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/admin/devcluster"
	"github.com/blindfs/blindfs/internal/admin/devcluster/devclustertest"
	"github.com/blindfs/blindfs/internal/client/config"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/longtest"
)

// The pauses are far below the election timeout.
func TestStarvedLeaderLosesItsGroups(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	cluster := devclustertest.Start(t, devcluster.Options{StorageCount: 3})
	file, err := config.Load(cluster.ConfigPath())
	require.NoError(t, err)
	clientConfig, err := file.ClientConfig()
	require.NoError(t, err)
	pool := rpc.NewPool(clientConfig.Network)
	defer pool.Close()
	listLeaders := func(observer devcluster.Node) (names []string) {
		status, err := wire.GetConsensusStatus.Call(t.Context(), pool, observer.Address, &wire.Empty{})
		require.NoError(t, err)
		for _, group := range status.Groups {
			names = append(names, group.Leader)
		}
		return names
	}
	nodes := cluster.MetaNodes()
	leaders := listLeaders(nodes[0])
	index := slices.IndexFunc(nodes, func(node devcluster.Node) bool { return slices.Contains(leaders, node.ID) })
	starved, observer := nodes[index].ID, nodes[(index+1)%len(nodes)]
	for deadline := time.Now().Add(30 * time.Second); slices.Contains(leaders, starved) || slices.Contains(leaders, ""); {
		require.True(t, time.Now().Before(deadline), "the leaders are %v, expected none to be %s", leaders, starved)
		require.NoError(t, cluster.Pause(starved))
		time.Sleep(85 * time.Millisecond)
		leaders = listLeaders(observer)
		require.NoError(t, cluster.Resume(starved))
		time.Sleep(15 * time.Millisecond)
	}
}
