package meta_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/blindfs/blindfs/internal/client/clienttest"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/metaclient"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

func TestRequestsWithLargeEstimatesShareRaftRounds(t *testing.T) {
	simcluster.Run(t, simcluster.Options{StorageCount: 3}, func(t *testing.T, cluster *simcluster.Cluster) {
		const roundTrip, requestCount, shardCount = 30 * time.Millisecond, 400, 2
		for index, node := range cluster.Meta {
			cluster.Net.SetLinkFaults(node.Name, cluster.Meta[(index+1)%len(cluster.Meta)].Name, simnet.Faults{MinDelay: roundTrip / 2, MaxDelay: roundTrip / 2})
		}
		volume := cluster.OpenVolume("client")
		file := clienttest.CreateFile(t, volume, []byte("contents"))
		pool := rpc.NewPool(cluster.NewClientConfig("caller").Network)
		defer pool.Close()
		pool.SetClusterID(cluster.ID)
		ctx, meta, id := t.Context(), metaclient.New(pool, cluster.GetMetaAddresses()), uint64(volume.GetID())
		volumeShard, fileShard := format.GetVolumeShard(volume.GetID(), shardCount), format.GetFileShard(file, shardCount)
		for name, call := range map[string]func() (any, error){
			"GetVolume": func() (any, error) {
				return metaclient.Call(ctx, meta, format.ClusterGroup, wire.GetVolume, &wire.GetVolumeRequest{Name: simcluster.VolumeName})
			},
			"ListDirectory": func() (any, error) {
				return metaclient.Call(ctx, meta, volumeShard, wire.ListDirectory, &wire.ListDirectoryRequest{Volume: id, Directory: format.RootID[:]})
			},
			"Lookup": func() (any, error) {
				return metaclient.Call(ctx, meta, fileShard, wire.Lookup, &wire.LookupRequest{Volume: id, File: file[:], Ranges: []*wire.BlockRange{{BlockCount: 8193}}})
			},
			"ReadLocks": func() (any, error) {
				return metaclient.Call(ctx, meta, fileShard, wire.ReadLocks, &wire.ReadLocksRequest{Volume: id, File: file[:]})
			},
		} {
			_, err := call() // It finds the leader.
			require.NoError(t, err)
			var calls errgroup.Group
			start := time.Now()
			for range requestCount {
				calls.Go(func() error {
					_, err := call()
					return err
				})
			}
			require.NoError(t, calls.Wait())
			require.LessOrEqual(t, time.Since(start), 5*roundTrip, "%d calls of %s", requestCount, name)
		}
	})
}
