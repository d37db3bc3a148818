package main

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/admin/fsck/keyed"
	"github.com/blindfs/blindfs/internal/client/clienttest"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

func TestDrainOfLostServersReportsBlocksWithoutCopy(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for _, doesServerReturn := range []bool{false, true} {
		t.Run(fmt.Sprint("returns=", doesServerReturn), func(t *testing.T) {
			simcluster.Run(t, simcluster.Options{StorageCount: 3}, func(t *testing.T, cluster *simcluster.Cluster) {
				ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
				defer cancel()
				c := &connection{Client: cluster.Dial("admin", nil), config: cluster.NewClientConfig("fsck")}
				volume, err := c.OpenVolume(ctx, simcluster.VolumeName)
				require.NoError(t, err)
				clienttest.CreateInode(t, volume, format.RootID, "file", namespace.NewInode{Data: []byte("data")})
				time.Sleep(10 * time.Second)
				lost := cluster.Storage[:3]
				for _, node := range lost {
					node.Crash()
					cluster.AddStorage()
				}
				time.Sleep(10 * time.Second)
				for _, node := range lost {
					_, err := callCluster(ctx, c, wire.DrainServer, &wire.DrainServerRequest{Name: node.Name})
					require.NoError(t, err)
				}
				require.ErrorIs(t, c.waitUntilDrained(ctx, lost[0].Name), errcode.DataMissing)
				status, err := callCluster(ctx, c, wire.GetStatus, &wire.Empty{})
				require.NoError(t, err)
				require.Contains(t, strings.Join(status.Problems, "\n"), "no running server has some blocks of 1 of its groups")

				if doesServerReturn {
					lost[1].Start()
				} else {
					require.NoError(t, volume.Unlink(ctx, format.RootID, "file"))
					require.NoError(t, volume.EmptyTrash(ctx))
					require.NoError(t, c.Close())
					c.Client = cluster.Dial("admin2", nil)
				}
				time.Sleep(time.Minute)
				for _, node := range lost {
					require.NoError(t, c.waitUntilDrained(ctx, node.Name))
				}
				status, err = callCluster(ctx, c, wire.GetStatus, &wire.Empty{})
				require.NoError(t, err)
				require.Empty(t, status.Problems)
				state := &keyed.State{}
				require.NoError(t, c.describeForFsck().Check(ctx, state, ""))
				require.Zero(t, state.Blocks.Report.UnreadableBlockCount)
				require.Equal(t, doesServerReturn, state.Blocks.Report.BlockCount > 0)
			})
		})
	}
}
