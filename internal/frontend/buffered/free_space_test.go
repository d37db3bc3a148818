package buffered

import (
	"context"
	"errors"
	"strconv"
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
		require.NoError(f, f.file.Sync(f.Context()))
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

func TestWriteReportsLostBatch(t *testing.T) {
	for name, isSynchronous := range map[string]bool{"buffered": false, "synchronous": true} {
		t.Run(name, func(t *testing.T) {
			runWithKnownQuota(t, func(f *fixture) {
				f.apply(content.NewAppend(f.drawBytes(60 * format.BlockSize)))
				f.setQuota(1)
				ctx := f.Context()
				require.ErrorIs(f, f.file.Sync(ctx), errcode.NoSpace)
				require.True(f, f.file.HasUnreportedLoss())
				if isSynchronous {
					ctx = WithImmediateCommit(ctx)
				}
				require.ErrorIs(f, f.file.Apply(ctx, content.NewWrite([]byte("x"), 0)), errcode.NoSpace)
				require.False(f, f.file.HasUnreportedLoss())
			})
		})
	}
}

// createOtherFile returns a File that the caller closes.
func (f *fixture) createOtherFile(data []byte) *File {
	info, err := f.other.Create(f.Context(), format.RootID, "other", namespace.NewInode{Data: data})
	require.NoError(f, err)
	time.Sleep(quotaLifetime)
	return f.volume.OpenFile(info.ID, true)
}

func TestConcurrentWriteDoesNotTakeAcceptedSpace(t *testing.T) {
	runWithKnownQuota(t, func(f *fixture) {
		require.NoError(f, f.file.Sync(f.Context()))
		other := f.createOtherFile(nil)
		defer other.Close()
		// The write waits for memory after its check of the quota.
		require.True(f, f.volume.bufferedBlocks.TryAcquire(maxBufferedBlocks))
		result := make(chan error)
		go func() { result <- f.file.Apply(f.Context(), content.NewAppend(make([]byte, 60*format.BlockSize))) }()
		time.Sleep(spaceWaitTimeout)
		finish := f.volume.CountExtension(f.Context(), other.id, 0, 60*format.BlockSize)
		require.NoError(f, f.volume.Truncate(f.Context(), other.id, 60*format.BlockSize))
		finish()
		f.volume.bufferedBlocks.Release(maxBufferedBlocks)
		require.ErrorIs(f, <-result, errcode.NoSpace)
		require.NoError(f, f.file.Sync(f.Context()))
	})
}

func TestCreationsDoNotTakeAcceptedSpace(t *testing.T) {
	for name, create := range map[string]func(*fixture, int) error{
		"named": func(f *fixture, index int) error {
			_, err := f.volume.Create(f.Context(), format.RootID, strconv.Itoa(index), namespace.NewInode{})
			return err
		},
		"unlinked": func(f *fixture, _ int) error {
			_, handle, err := f.volume.CreateUnlinked(f.Context(), namespace.NewInode{})
			if err == nil {
				handle.Close()
			}
			return err
		},
	} {
		// With 37 files, only the spare ones exceed the quota.
		for _, fileCount := range []int{37, 50} {
			t.Run(name+strconv.Itoa(fileCount), func(t *testing.T) {
				runWithKnownQuota(t, func(f *fixture) {
					f.volume.EnableSpareFiles()
					time.Sleep(quotaLifetime)
					data := f.drawBytes(60 * format.BlockSize)
					f.apply(content.NewWrite(data, 0))
					f.requireCommitted(nil)
					for index := range fileCount {
						if err := create(f, index); err != nil {
							require.ErrorIs(f, err, errcode.NoSpace)
						}
					}
					require.NoError(f, f.file.Sync(f.Context()))
					f.requireCommitted(data)
				})
			})
		}
	}
}

func TestBufferedTruncateFreesQuota(t *testing.T) {
	const size = 60 * format.BlockSize
	for name, call := range map[string]func(*fixture) error{
		"write": func(f *fixture) error { return f.file.Apply(f.Context(), content.NewAppend(f.drawBytes(size))) },
		"truncate": func(f *fixture) error {
			defer f.volume.CountExtension(f.Context(), f.id, 0, size)()
			return f.volume.Truncate(f.Context(), f.id, size)
		},
		"creation": func(f *fixture) error {
			_, err := f.volume.Create(f.Context(), format.RootID, "new", namespace.NewInode{})
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, simcluster.Options{}, true, func(f *fixture) {
				f.apply(content.NewAppend([]byte("fetches the capacity")))
				require.NoError(f, f.file.Sync(f.Context()))
				other := f.createOtherFile(f.drawBytes(limitBlocks * format.BlockSize))
				defer other.Close()
				f.setQuota(limitBlocks)
				require.NoError(f, other.Apply(f.Context(), content.NewTruncate(0)))
				err := call(f)
				require.NoError(f, f.file.Sync(f.Context()))
				if err != nil {
					require.ErrorIs(f, err, errcode.NoSpace)
				}
				knownbug.ExpectFailure(f, "batch4", func(t require.TestingT) { require.NoError(t, err) })
			})
		})
	}
}

func TestGrowthOfOtherFileDoesNotSplitRewrite(t *testing.T) {
	const size = 10 * format.BlockSize
	for name, call := range map[string]func(*fixture, *File) error{
		"write": func(f *fixture, other *File) error {
			return other.Apply(f.Context(), content.NewAppend(f.drawBytes(size)))
		},
		"truncate": func(f *fixture, other *File) error {
			defer f.volume.CountExtension(f.Context(), other.id, 0, size)()
			return f.volume.Truncate(f.Context(), other.id, size)
		},
		"creation": func(f *fixture, _ *File) error {
			_, err := f.volume.Create(f.Context(), format.RootID, "new", namespace.NewInode{})
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, simcluster.Options{}, true, func(f *fixture) {
				other := f.createOtherFile(nil)
				defer other.Close()
				f.apply(content.NewAppend(f.drawBytes(size)))
				require.NoError(f, f.file.Sync(f.Context()))
				f.setQuota(1)
				f.apply(content.NewTruncate(0))
				require.ErrorIs(f, call(f, other), errcode.NoSpace)
				data := f.drawBytes(size)
				f.apply(content.NewWrite(data, 0))
				require.NoError(f, f.file.Sync(f.Context()))
				f.requireCommitted(data)
			})
		})
	}
}

func TestInterleavedRewritesSucceedAboveQuota(t *testing.T) {
	runFixture(t, simcluster.Options{}, true, func(f *fixture) {
		const size = 10 * format.BlockSize
		other := f.createOtherFile(f.drawBytes(size))
		defer other.Close()
		f.apply(content.NewAppend(f.drawBytes(size)))
		require.NoError(f, f.file.Sync(f.Context()))
		f.setQuota(1) // A write after a separate truncate would be refused.
		data := f.drawBytes(size)
		for _, change := range []content.Change{content.NewTruncate(0), content.NewWrite(data, 0)} {
			require.NoError(f, other.Apply(f.Context(), change))
			f.apply(change)
		}
		require.NoError(f, errors.Join(other.Sync(f.Context()), f.file.Sync(f.Context())))
		f.requireCommitted(data)
	})
}

// The client delays a file's write by 1 s after a refusal.
func TestWriteDoesNotWaitForRefusedWriteOfOtherFile(t *testing.T) {
	runWithKnownQuota(t, func(f *fixture) {
		other := f.createOtherFile(nil)
		defer other.Close()
		tooLarge, result := content.NewAppend(make([]byte, limitBlocks*format.BlockSize)), make(chan error, 1)
		require.ErrorIs(f, other.Apply(f.Context(), tooLarge), errcode.NoSpace)
		go func() { result <- other.Apply(f.Context(), tooLarge) }()
		time.Sleep(time.Millisecond)
		f.apply(content.NewAppend(make([]byte, format.BlockSize)))
		require.Empty(f, result)
		require.ErrorIs(f, <-result, errcode.NoSpace)
	})
}
