package meta_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/blindfs/blindfs/internal/client/clienttest"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/server/meta"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

func TestLargeMapIsFetchedOnceAndFollowedByChanges(t *testing.T) {
	for _, level := range []uint32{0, format.FeatureLevel2} {
		t.Run(fmt.Sprint("level ", level), func(t *testing.T) {
			options := simcluster.Options{FeatureLevel: level, ConfigureMeta: func(config *meta.Config) { config.PlacementGroupCount = 1100 }}
			simcluster.Run(t, options, func(t *testing.T, cluster *simcluster.Cluster) {
				time.Sleep(2 * time.Second)
				follower := cluster.Dial("follower", nil)
				require.Less(t, follower.Pool().GetTraffic().ByteCount, int64(1000), "a client that moves no blocks needs no groups")
				_, err := follower.Meta().GetCluster(t.Context())
				require.NoError(t, err)

				cluster.Storage[1].Crash()
				time.Sleep(5 * time.Second)
				before := follower.Pool().GetTraffic()
				actual, err := follower.RefreshCluster(t.Context())
				require.NoError(t, err)
				require.Equal(t, level == format.FeatureLevel2, follower.Pool().GetTraffic().Sub(before).ByteCount > 1000)
				expected, err := cluster.Dial("newcomer", nil).RefreshCluster(t.Context())
				require.NoError(t, err)
				require.True(t, expected.Placement.Servers[1].Down)
				require.True(t, proto.Equal(expected.Placement, actual.Placement))
				clienttest.CreateFile(t, cluster.OpenVolume("writer"), []byte("contents"))
			})
		})
	}
}
