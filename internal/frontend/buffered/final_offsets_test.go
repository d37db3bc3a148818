package buffered

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/blindfs/blindfs/internal/client/content"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

func TestReadCommitsOnlyAppendsThatCanMove(t *testing.T) {
	const size = format.BlockSize + 100
	record := content.NewAppend([]byte("record"))
	for name, test := range map[string]struct {
		batch       content.Batch
		readSize    int
		isCommitted bool
	}{
		"last block":      {content.Batch{record}, format.BlockSize + 1, true},
		"earlier block":   {content.Batch{record}, format.BlockSize, false},
		"write":           {content.Batch{content.NewWrite([]byte("record"), size)}, 2 * size, false},
		"after truncate":  {content.Batch{content.NewTruncate(size), record}, 2 * size, false},
		"before truncate": {content.Batch{record, content.NewTruncate(size + 1)}, 2 * size, true},
		"before rewrite":  {content.Batch{record, content.NewTruncate(0), record}, 2 * size, false},
	} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, simcluster.Options{}, true, func(f *fixture) {
				expected, actual := truncateModel(f.drawBytes(size), 2*size), make([]byte, test.readSize)
				f.apply(content.NewAppend(expected[:size]))
				require.NoError(f, f.file.Sync(f.Context()))
				for _, change := range test.batch {
					f.apply(change)
				}
				expected = expected[:min(int(test.batch.Overlay(expected, 0, size)), test.readSize)]
				byteCount, err := f.file.ReadAtFinalOffsets(f.Context(), actual, 0)
				require.NoError(f, err)
				require.Equal(f, expected, actual[:byteCount])
				require.Equal(f, test.isCommitted, f.volume.IsCommitted(f.id))
			})
		})
	}
}

func TestReadLeavesFailureOfItsCommitToWriter(t *testing.T) {
	runWithKnownQuota(t, func(f *fixture) {
		f.apply(content.NewAppend(f.drawBytes(60 * format.BlockSize)))
		f.setQuota(1)
		byteCount, err := f.file.ReadAtFinalOffsets(f.Context(), make([]byte, 1), 0)
		require.NoError(f, err)
		require.Zero(f, byteCount)
		require.ErrorIs(f, f.volume.SyncForPublication(f.Context(), f.id), errcode.NoSpace)
		require.ErrorIs(f, f.file.Sync(f.Context()), errcode.NoSpace)
	})
}

func TestAppendWaitsForCommitOfRead(t *testing.T) {
	runFixture(t, simcluster.Options{}, true, func(f *fixture) {
		f.apply(content.NewAppend([]byte("first")))
		f.cluster.Net.SetHostFaults(localHost, simnet.Faults{MinDelay: 10 * time.Millisecond, MaxDelay: 11 * time.Millisecond})
		var reader errgroup.Group
		reader.Go(func() error {
			_, err := f.file.ReadAtFinalOffsets(f.Context(), make([]byte, 1), 0)
			return err
		})
		for len(f.file.buffer.getPendingBatch()) > 0 {
			time.Sleep(time.Millisecond)
		}
		f.apply(content.NewAppend([]byte("second")))
		require.EqualValues(f, 1, f.file.buffer.uncommittedSpace.Load(), "only the second append is uncommitted")
		require.NoError(f, reader.Wait())
	})
}

func TestReadDoesNotSeparatePartsOfAppend(t *testing.T) {
	runFixture(t, simcluster.Options{}, true, func(f *fixture) {
		f.file.ExpectSplitAppends()
		f.apply(content.NewAppend([]byte("first")))
		buffer := make([]byte, 100)
		byteCount, err := f.file.ReadAtFinalOffsets(f.Context(), buffer, 0)
		require.NoError(f, err)
		require.Equal(f, "first", string(buffer[:byteCount]))
		require.True(f, f.file.TryJoinBatch(f.Context(), content.NewAppend([]byte("second"))))
	})
}

func TestReadKeepsConcurrentRewriteBuffered(t *testing.T) {
	runFixture(t, simcluster.Options{}, true, func(f *fixture) {
		f.apply(content.NewAppend([]byte("record")))
		// The read has seen the append when it waits for the gate.
		require.NoError(f, f.file.buffer.changeGate.Acquire(f.Context(), exclusive))
		var reader errgroup.Group
		var byteCount int
		reader.Go(func() (err error) {
			byteCount, err = f.file.ReadAtFinalOffsets(f.Context(), make([]byte, 100), 0)
			return err
		})
		time.Sleep(time.Second)
		require.True(f, f.file.TryJoinBatch(f.Context(), content.NewTruncate(0)))
		require.True(f, f.file.TryJoinBatch(f.Context(), content.NewAppend([]byte("new"))))
		f.file.buffer.changeGate.Release(exclusive)
		require.NoError(f, reader.Wait())
		require.Equal(f, len("new"), byteCount)
		require.Len(f, f.file.buffer.getPendingBatch(), 3)
	})
}

func TestStalledReadDelaysAppendOnlyUntilTimeout(t *testing.T) {
	runFixture(t, simcluster.Options{}, true, func(f *fixture) {
		f.apply(content.NewAppend([]byte("first")))
		_, release, err := f.volume.holdPending(f.Context(), f.id) // This stalls the commit.
		require.NoError(f, err)
		defer release()
		ctx, cancel := context.WithTimeout(f.Context(), 2*changeGateTimeout)
		defer cancel()
		var reader errgroup.Group
		reader.Go(func() error {
			_, err := f.file.ReadAtFinalOffsets(ctx, make([]byte, 1), 0)
			return err
		})
		time.Sleep(changeGateTimeout / 2)
		f.apply(content.NewAppend([]byte("second")))
		require.NoError(f, ctx.Err(), "the append waited for the end of the read")
		require.ErrorIs(f, reader.Wait(), context.DeadlineExceeded)
	})
}
