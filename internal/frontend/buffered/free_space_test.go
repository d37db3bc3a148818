package buffered

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/content"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/metaclient"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/knownbug"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

func (f *fixture) setQuota(limitBlocks uint64) {
	meta := f.cluster.Dial("operator", nil).Meta()
	volume, err := metaclient.Call(f.Context(), meta, format.ClusterGroup, wire.GetVolume, &wire.GetVolumeRequest{Name: simcluster.VolumeName})
	require.NoError(f, err)
	_, err = metaclient.Call(f.Context(), meta, format.ClusterGroup, wire.SetQuota, &wire.Quota{Volume: volume.Id, LimitBlocks: limitBlocks})
	require.NoError(f, err)
	time.Sleep(quotaLifetime)
}

func TestWriteThatExceedsQuotaFails(t *testing.T) {
	runFixture(t, simcluster.Options{}, true, func(f *fixture) {
		f.apply(content.NewAppend([]byte("old")))
		require.NoError(f, f.file.Sync(f.Context()))
		f.setQuota(100)
		f.apply(content.NewTruncate(0))
		data := f.drawBytes(60 * format.BlockSize)
		f.apply(content.NewAppend(data))
		f.requireCommitted([]byte("old"))
		require.ErrorIs(f, f.file.Apply(f.Context(), content.NewAppend(f.drawBytes(60*format.BlockSize))), errcode.NoSpace)
		f.requireCommitted(data)
		require.False(f, f.file.HasUnreportedLoss())
	})
}

func TestOverwritesSucceedAtFullQuota(t *testing.T) {
	runFixture(t, simcluster.Options{}, true, func(f *fixture) {
		data := f.drawBytes(10 * format.BlockSize)
		f.apply(content.NewAppend(data))
		require.NoError(f, f.file.Sync(f.Context()))
		f.setQuota(1)
		data = f.drawBytes(len(data))
		f.apply(content.NewWrite(data, 0))
		f.requireCommitted(data)

		f.setQuota(0)
		time.Sleep(capacityLifetime / 10)
		f.apply(content.NewAppend([]byte("buffered")))
		f.requireCommitted(data)
	})
}

const limitBlocks = 100

// runWithKnownQuota runs test while the estimate of the free quota is new.
func runWithKnownQuota(t *testing.T, test func(*fixture)) {
	runFixture(t, simcluster.Options{}, true, func(f *fixture) {
		f.apply(content.NewAppend([]byte("fetches the capacity")))
		f.setQuota(limitBlocks)
		f.apply(content.NewAppend([]byte("fetches the free quota")))
		test(f)
	})
}

func TestChangeFailsIfItsHoleExceedsTheQuota(t *testing.T) {
	write := func(block int64) content.Change { return content.NewWrite([]byte("x"), block*format.BlockSize) }
	for name, changes := range map[string]content.Batch{
		"write":          {write(limitBlocks)},
		"truncate":       {content.NewTruncate(limitBlocks * format.BlockSize)},
		"several holes":  {write(40), write(80), write(120)},
		"after truncate": {content.NewTruncate(80 * format.BlockSize), content.NewAppend(make([]byte, 40*format.BlockSize))},
	} {
		t.Run(name, func(t *testing.T) {
			runWithKnownQuota(t, func(f *fixture) {
				for _, change := range changes[:len(changes)-1] {
					f.apply(change)
				}
				f.requireRefusedAlone(f.Context(), changes[len(changes)-1])
			})
		})
	}
}

// requireRefusedAlone requires that change fails twice, and that the earlier changes and a later one apply.
func (f *fixture) requireRefusedAlone(ctx context.Context, change content.Change) {
	expected := make([]byte, limitBlocks*format.BlockSize)
	byteCount, err := f.file.ReadAt(ctx, expected, 0)
	require.NoError(f, err)
	require.NotZero(f, byteCount)
	for range 2 {
		require.ErrorIs(f, f.file.Apply(ctx, change), errcode.NoSpace)
		time.Sleep(quotaLifetime)
	}
	f.apply(content.NewAppend([]byte("later")))
	require.NoError(f, f.file.Sync(ctx))
	f.requireCommitted(append(expected[:byteCount], "later"...))
	require.NoError(f, f.volume.SyncForPublication(ctx, f.id))
	require.True(f, f.volume.bufferedBlocks.TryAcquire(maxBufferedBlocks))
	f.volume.bufferedBlocks.Release(maxBufferedBlocks)
	require.Equal(f, f.volume.addedBlocks.Load(), f.volume.finishedBlocks.Load())
	require.Equal(f, f.volume.addedHoleBlocks.Load(), f.volume.finishedHoleBlocks.Load())
}

func TestRefusedWriteKeepsEarlierChanges(t *testing.T) {
	for name, test := range map[string]struct{ earlierCount, blockCount int }{
		"same batch":   {1, limitBlocks},
		"full batch":   {content.MaxBatchLength - 2, limitBlocks},
		"large change": {1, maxBatchBlocks + 1},
	} {
		t.Run(name, func(t *testing.T) {
			runWithKnownQuota(t, func(f *fixture) {
				f.setQuota(uint64(test.earlierCount + limitBlocks))
				for range test.earlierCount {
					f.apply(content.NewAppend([]byte("x")))
				}
				end := int64(test.earlierCount+2*limitBlocks) * format.BlockSize
				f.requireRefusedAlone(f.Context(), content.NewWrite(make([]byte, test.blockCount*format.BlockSize), end))
				f.requireRefusedAlone(f.Context(), content.NewTruncate(end))
			})
		})
	}
}

func TestRefusedSynchronousWriteKeepsEarlierChanges(t *testing.T) {
	runWithKnownQuota(t, func(f *fixture) {
		_, err := f.other.Create(f.Context(), format.RootID, "other", namespace.NewInode{Data: f.drawBytes(60 * format.BlockSize)})
		require.NoError(f, err)
		f.requireRefusedAlone(WithImmediateCommit(f.Context()), content.NewAppend(f.drawBytes(60*format.BlockSize)))
	})
}

func TestRewriteAtFullQuotaIsOneCommit(t *testing.T) {
	runFixture(t, simcluster.Options{}, true, func(f *fixture) {
		f.apply(content.NewAppend(f.drawBytes(10 * format.BlockSize)))
		require.NoError(f, f.file.Sync(f.Context()))
		f.setQuota(1) // A write after a separate truncate would be refused.
		data := f.drawBytes(10 * format.BlockSize)
		f.apply(content.NewTruncate(0))
		f.apply(content.NewWrite(data, 0))
		f.requireCommitted(data)
	})
}

func TestHolesWithoutQuotaAndOverwritesAreBuffered(t *testing.T) {
	const size = 1 << 50
	runFixture(t, simcluster.Options{}, true, func(f *fixture) {
		f.apply(content.NewTruncate(size))
		f.apply(content.NewAppend([]byte("x")))
		require.Zero(f, f.statCommitted().Size)
		require.NoError(f, errors.Join(f.file.Sync(f.Context()), f.file.Close()))

		f.setQuota(size/format.BlockSize + limitBlocks)
		f.file = f.volume.OpenFile(f.id, true)
		f.file.RecordSize(size + 1)
		f.apply(content.NewWrite([]byte("yy"), size))
		require.EqualValues(f, size+1, f.statCommitted().Size)
	})
}

func TestWriteFailsIfAnotherClientHasUsedTheQuota(t *testing.T) {
	runWithKnownQuota(t, func(f *fixture) {
		_, err := f.other.Create(f.Context(), format.RootID, "other", namespace.NewInode{Data: f.drawBytes(60 * format.BlockSize)})
		require.NoError(f, err)
		writeErr := f.file.Apply(f.Context(), content.NewWrite(f.drawBytes(60*format.BlockSize), 0))
		require.ErrorIs(f, errors.Join(writeErr, f.file.Sync(f.Context())), errcode.NoSpace)
		knownbug.ExpectFailure(f, "fuse6", func(t require.TestingT) { require.ErrorIs(t, writeErr, errcode.NoSpace) })
	})
}
