package fsck_test

import (
	"context"
	"encoding/json"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/admin/fsck"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/meta"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

func TestInterruptedCheckResumesWithTheSameResult(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	const blockCount = 4200 // One extent each, which exceeds one page of a listing.
	var getCount atomic.Int64
	options := simcluster.Options{MetaCount: 1, StorageCount: 3,
		ConfigureMeta: func(config *meta.Config) { config.PlacementGroupCount = 1 },
		Observe: func(_ *simcluster.Node, _ rpc.Peer, request rpc.Message) {
			if _, isGet := request.(*wire.GetRequest); isGet {
				getCount.Add(1)
			}
		},
	}
	simcluster.Run(t, options, func(t *testing.T, cluster *simcluster.Cluster) {
		ctx, metaClient, volume := t.Context(), cluster.Dial("administrator", nil).Meta(), cluster.OpenVolume("writer")
		file, err := volume.Create(ctx, format.RootID, "file", namespace.NewInode{})
		require.NoError(t, err)
		require.NoError(t, volume.WriteAt(ctx, file.ID, make([]byte, blockCount*format.BlockSize-1), 0))
		for index := int64(0); index < blockCount; index += 2 {
			require.NoError(t, volume.WriteAt(ctx, file.ID, make([]byte, format.BlockSize), index*format.BlockSize))
		}
		time.Sleep(time.Second) // for the third copies
		pool := rpc.NewPool(cluster.NewClientConfig("pool").Network)
		defer pool.Close()

		getCount.Store(0)
		report, err := fsck.Check(ctx, pool, metaClient, fsck.Options{Authenticate: volume.AuthenticateBlocks})
		require.NoError(t, err)
		require.Equal(t, &fsck.Report{BlockCount: blockCount}, report)
		t.Logf("%d Get requests for %d blocks", getCount.Load(), blockCount)
		require.Less(t, getCount.Load(), int64(blockCount/8))

		rejectTwoBlocks := func(_ context.Context, blocks *wire.FragmentRange, _ []byte) error {
			if blocks.FirstBlock == 2 || blocks.FirstBlock == blockCount-2 {
				return errors.New("injected authentication failure")
			}
			return nil
		}
		expected, err := fsck.Check(ctx, pool, metaClient, fsck.Options{Authenticate: rejectTwoBlocks})
		require.NoError(t, err)
		require.EqualValues(t, 2, expected.UnreadableBlockCount)

		var saved, loaded fsck.Checkpoint
		interruptedContext, interrupt := context.WithCancel(ctx)
		defer interrupt()
		report, err = fsck.Check(interruptedContext, pool, metaClient, fsck.Options{Checkpoint: &saved,
			Authenticate: func(ctx context.Context, blocks *wire.FragmentRange, sealed []byte) error {
				if blocks.FirstBlock == blockCount-10 {
					interrupt()
				}
				return rejectTwoBlocks(ctx, blocks, sealed)
			}})
		require.Error(t, err)
		require.Equal(t, expected.Unreadable[:1], report.Unreadable)
		require.Zero(t, report.UnderReplicatedBlockCount)
		require.Less(t, saved.GetCompletedPercent(), 100)

		encoded, err := json.Marshal(saved)
		require.NoError(t, err)
		require.NoError(t, json.Unmarshal(encoded, &loaded))
		require.True(t, loaded.IsValid())
		report, err = fsck.Check(ctx, pool, metaClient, fsck.Options{Checkpoint: &loaded, Authenticate: rejectTwoBlocks})
		require.NoError(t, err)
		require.Equal(t, expected, report)
		require.Equal(t, 100, loaded.GetCompletedPercent())

		saved.ClusterID++
		_, err = fsck.Check(ctx, pool, metaClient, fsck.Options{Checkpoint: &saved})
		require.ErrorIs(t, err, errcode.InvalidArgument)
	})
}

func FuzzCheckpoint(f *testing.F) {
	f.Add([]byte(`{"listing_count": 4, "next_listing": 2, "page_tokens": {"1": "AA=="}}`))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var checkpoint fsck.Checkpoint
		if json.Unmarshal(encoded, &checkpoint) == nil && checkpoint.IsValid() {
			require.LessOrEqual(t, len(checkpoint.PageTokens), checkpoint.NextListing)
			require.LessOrEqual(t, checkpoint.GetCompletedPercent(), 100)
		}
	})
}
