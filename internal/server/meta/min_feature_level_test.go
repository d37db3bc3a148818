package meta_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/clienttest"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/meta"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

func findClusterLeader(t require.TestingT, cluster *simcluster.Cluster) *meta.Server {
	index := slices.IndexFunc(cluster.Meta, func(node *simcluster.Node) bool {
		return getConsensusStatus(node).Groups[format.ClusterGroup].Leader == node.Name
	})
	require.NotEqual(t, -1, index)
	return cluster.Meta[index].GetServer().(*meta.Server)
}

func TestClusterServesOnlyFromMinFeatureLevel(t *testing.T) {
	var maxLevel *uint32
	options := simcluster.Options{ConfigureMeta: func(config *meta.Config) { config.Cluster.MaxFeatureLevel = maxLevel }}
	simcluster.Run(t, options, func(t *testing.T, cluster *simcluster.Cluster) {
		restartAtLevel := func(level uint32) {
			maxLevel = &level
			for _, node := range cluster.Meta {
				node.Stop()
			}
			for _, node := range cluster.Meta {
				node.Start()
			}
		}
		volume := cluster.OpenVolume("writer")
		file := clienttest.CreateFile(t, volume, []byte("old"))
		restartAtLevel(1)
		info, err := cluster.Dial("operator", nil).RefreshCluster(t.Context())
		require.NoError(t, err)
		oldMap := proto.CloneOf(info.Placement)
		oldMap.Epoch, oldMap.MetaFeatureLevel, oldMap.FeatureLevel = oldMap.Epoch+1, 1, 1
		require.NoError(t, findClusterLeader(t, cluster).ProposeClusterCommand(t.Context(), &wire.ClusterCommand{SetPlacement: oldMap}))
		time.Sleep(time.Second) // Every replica applies it. A real level never decreases, so a server caches the highest that it reads.

		restartAtLevel(1)
		_, err = client.Dial(t.Context(), cluster.NewClientConfig("refused"))
		require.ErrorContains(t, err, "below feature level 2")
		_, err = volume.StatContent(t.Context(), file)
		require.ErrorContains(t, err, "below feature level 2")

		restartAtLevel(format.CurrentFeatureLevel)
		require.Equal(t, []byte("old"), clienttest.ReadFile(t, cluster.OpenVolume("reader"), file))
	})
}

// Releases below feature level 2 announce no cluster ID, and send no mutation ID.
func TestClientBelowMinFeatureLevelIsRefused(t *testing.T) {
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		operator := cluster.Dial("operator", nil)
		volume, err := operator.FetchVolume(t.Context(), simcluster.VolumeName)
		require.NoError(t, err)
		pool, address := rpc.NewPool(cluster.NewClientConfig("old").Network), findClusterLeader(t, cluster).Address()
		defer pool.Close()
		requireRefusal := func(_ any, err error) {
			require.ErrorIs(t, err, errcode.UnsupportedVersion)
			require.ErrorContains(t, err, "upgrade this client")
		}
		requireRefusal(wire.OpenSession.Call(t.Context(), pool, address, &wire.SessionRequest{}))
		requireRefusal(wire.GetVolume.Call(t.Context(), pool, address, &wire.GetVolumeRequest{Name: volume.Name}))
		requireRefusal(wire.SetQuota.Call(t.Context(), pool, address, &wire.Quota{Volume: volume.Id, LimitBlocks: 1}))
		requireRefusal(wire.DeleteVolume.Call(t.Context(), pool, address, &wire.DeleteVolumeRequest{Volume: volume.Id}))
		clienttest.CreateFile(t, cluster.OpenVolume("writer"), make([]byte, 3*format.BlockSize))
	})
}
