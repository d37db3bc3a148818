package fsck_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/admin/fsck"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/metaclient"
	"github.com/blindfs/blindfs/internal/protocol/placement"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

func TestOutageIsNotReportedAsLoss(t *testing.T) {
	for _, outage := range []time.Duration{8 * time.Second, 2 * time.Minute} {
		simcluster.Run(t, simcluster.Options{MetaCount: 1, StorageCount: 3}, func(t *testing.T, cluster *simcluster.Cluster) {
			ctx, metaClient, volume := t.Context(), cluster.Dial("administrator", nil).Meta(), cluster.OpenVolume("writer")
			for index := range 20 {
				_, err := volume.Create(ctx, format.RootID, fmt.Sprint(index), namespace.NewInode{Data: []byte("contents")})
				require.NoError(t, err)
			}
			time.Sleep(time.Second) // for the third copies
			pool := rpc.NewPool(cluster.NewClientConfig("pool").Network)
			defer pool.Close()
			for _, node := range cluster.Storage {
				cluster.Net.Pause(node.Name)
				time.AfterFunc(outage, func() { cluster.Net.Resume(node.Name) })
			}

			options := fsck.Options{Checkpoint: &fsck.Checkpoint{}}
			report, err := fsck.Check(ctx, pool, metaClient, options)
			if outage > time.Minute {
				require.ErrorIs(t, err, errcode.Unavailable)
				time.Sleep(outage)
				report, err = fsck.Check(ctx, pool, metaClient, options)
			}
			require.NoError(t, err)
			require.EqualValues(t, 20, report.BlockCount)
			require.Zero(t, report.UnreadableBlockCount)
		})
	}
}

func TestSilentServersCountAsLostOnlyAfterDrain(t *testing.T) {
	options := simcluster.Options{MetaCount: 1, StorageCount: 3}
	for _, drainsFirst := range []bool{false, true} {
		simcluster.Run(t, options, func(t *testing.T, cluster *simcluster.Cluster) {
			ctx, metaClient, oldServers := t.Context(), cluster.Dial("administrator", nil).Meta(), slices.Clone(cluster.Storage)
			_, err := cluster.OpenVolume("writer").Create(ctx, format.RootID, "file", namespace.NewInode{Data: []byte("contents")})
			require.NoError(t, err)
			time.Sleep(10 * time.Second) // The cluster reaches its feature level.
			var oldNames, newNames []string
			for _, node := range oldServers {
				oldNames, newNames = append(oldNames, node.Name), append(newNames, cluster.AddStorage().Name)
			}
			cluster.Net.Partition(oldNames, newNames) // No block moves.
			time.Sleep(5 * time.Second)
			drainOldServers := func() {
				for _, name := range oldNames {
					_, err := metaclient.Call(ctx, metaClient, format.ClusterGroup, wire.DrainServer, &wire.DrainServerRequest{Name: name})
					require.NoError(t, err)
				}
			}
			if drainsFirst {
				drainOldServers()
			}
			for _, node := range oldServers {
				node.Crash()
			}
			pool := rpc.NewPool(cluster.NewClientConfig("pool").Network)
			defer pool.Close()
			_, err = fsck.Check(ctx, pool, metaClient, fsck.Options{OutageTimeout: time.Second})
			require.ErrorIs(t, err, errcode.Unavailable)

			time.Sleep(70 * time.Second)
			info, err := metaClient.RefreshCluster(ctx)
			require.NoError(t, err)
			index, _ := placement.FindServer(info.Placement, oldNames[0])
			require.True(t, info.Placement.Servers[index].Evicted)
			report, err := fsck.Check(ctx, pool, metaClient, fsck.Options{OutageTimeout: time.Second})
			require.ErrorIs(t, err, errcode.Unavailable)
			require.Zero(t, report.UnreadableBlockCount)

			drainOldServers()
			report, err = fsck.Check(ctx, pool, metaClient, fsck.Options{OutageTimeout: time.Second})
			require.NoError(t, err)
			require.EqualValues(t, 1, report.UnreadableBlockCount)
		})
	}
}
