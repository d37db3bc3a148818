package fsck_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/admin/fsck"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

func TestBlockMustHaveTheKeyEpochOfItsExtent(t *testing.T) {
	simcluster.Run(t, simcluster.Options{MetaCount: 1, StorageCount: 3}, func(t *testing.T, cluster *simcluster.Cluster) {
		ctx, administrator := t.Context(), cluster.Dial("administrator", nil)
		volume := cluster.OpenVolume("checker") // It has only the keys of the first epoch.
		retired, err := administrator.OpenKeyring(ctx, simcluster.VolumeName)
		require.NoError(t, err)
		require.NoError(t, administrator.RotateKey(ctx, simcluster.VolumeName))
		file, err := cluster.OpenVolume("writer").Create(ctx, format.RootID, "file", namespace.NewInode{Data: make([]byte, 3*format.BlockSize)})
		require.NoError(t, err)
		time.Sleep(time.Second) // for the third copies
		pool := rpc.NewPool(cluster.NewClientConfig("pool").Network)
		defer pool.Close()

		report, err := fsck.Check(ctx, pool, administrator.Meta(), fsck.Options{Authenticate: volume.AuthenticateBlocks})
		require.NoError(t, err)
		require.Equal(t, &fsck.Report{BlockCount: 4}, report)

		substituteFirstBlock := func(ctx context.Context, blocks *wire.FragmentRange, sealed []byte) error {
			if blocks.FirstBlock == 0 {
				retired.Keys().File(file.ID).SealBlock(sealed[:format.SealedBlockSize], make([]byte, format.BlockSize), 0, format.WriteID(blocks.WriteId))
			}
			return volume.AuthenticateBlocks(ctx, blocks, sealed)
		}
		report, err = fsck.Check(ctx, pool, administrator.Meta(), fsck.Options{Authenticate: substituteFirstBlock})
		require.NoError(t, err)
		require.EqualValues(t, 1, report.UnreadableBlockCount)
	})
}
