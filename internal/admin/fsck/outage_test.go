package fsck_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/admin/fsck"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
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
