package buffered

import (
	"context"
	"errors"
	"fmt"
	"math"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/content"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/metaclient"
	"github.com/blindfs/blindfs/internal/protocol/wire"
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
		f.setQuota(100)
		data := f.drawBytes(60 * format.BlockSize)
		f.apply(content.NewAppend(data))
		require.ErrorIs(f, f.file.Buffer(f.Context(), Origin{}, content.NewAppend(data)), errcode.NoSpace)
		require.NoError(f, f.file.Sync(f.Context()))
		f.requireCommitted(data)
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
		f.apply(content.NewAppend([]byte("buffered")))
		f.requireCommitted(data)
	})
}

// limitBlocks is a quota that leaves 100 blocks to buffered writes.
const limitBlocks = marginBlocks + 100

// runWithBufferedWrite runs test while the estimate of the free quota is new, and 60 blocks are buffered. It
// requires that those and a later write apply.
func runWithBufferedWrite(t *testing.T, test func(*fixture)) {
	runFixture(t, simcluster.Options{}, true, func(f *fixture) {
		f.setQuota(limitBlocks)
		data := f.drawBytes(60 * format.BlockSize)
		f.apply(content.NewAppend(data))
		f.requireCommitted(nil)
		test(f)
		f.apply(content.NewWrite([]byte("later"), 0))
		require.NoError(f, f.file.Sync(f.Context()))
		f.requireCommitted(writeModel(data, []byte("later"), 0))
		require.True(f, f.volume.bufferedBlocks.TryAcquire(maxBufferedBlocks))
		for _, limit := range f.volume.spaceLimits {
			require.Equal(f, limit.addedBlocks, limit.finishedBlocks)
		}
	})
}

// Each change of another file would fit without the buffered write.
func TestChangePastQuotaFailsAlone(t *testing.T) {
	const size = (limitBlocks - 30) * format.BlockSize
	changeOtherFile := func(change content.Change) func(*fixture) error {
		return func(f *fixture) error {
			other := f.createOtherFile()
			defer other.Close()
			return other.Buffer(f.Context(), Origin{}, change)
		}
	}
	for name, call := range map[string]func(*fixture) error{
		"sparse write": func(f *fixture) error {
			return f.file.Buffer(f.Context(), Origin{}, content.NewWrite([]byte("x"), 2*size))
		},
		"synchronous write": func(f *fixture) error {
			return f.file.Apply(f.Context(), Origin{}, content.NewWrite([]byte("x"), 2*size))
		},
		"truncate":               func(f *fixture) error { return f.file.Apply(f.Context(), Origin{}, content.NewTruncate(2*size)) },
		"write to other file":    changeOtherFile(content.NewWrite([]byte("x"), size)),
		"truncate of other file": changeOtherFile(content.NewTruncate(size)),
	} {
		t.Run(name, func(t *testing.T) {
			runWithBufferedWrite(t, func(f *fixture) { require.ErrorIs(f, call(f), errcode.NoSpace) })
		})
	}
}

func TestHoleWithoutQuotaIsBuffered(t *testing.T) {
	runFixture(t, simcluster.Options{}, true, func(f *fixture) {
		f.apply(content.NewWrite([]byte("x"), format.MaxReservedQuotaBlocks/2*format.BlockSize))
		require.Zero(f, f.statCommitted().Size)
	})
}

// Within the margin, the write fails. Beyond it, its commit does once the reservation has ended, and the source survives a truncate and a removal.
func TestCopyKeepsSourceIfAnotherClientHasUsedTheQuota(t *testing.T) {
	for name, quotaBlocks := range map[string]int64{"within margin": marginBlocks, "beyond margin": limitBlocks} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, simcluster.Options{}, true, func(f *fixture) {
				ctx, data := f.Context(), f.drawBytes(60*format.BlockSize)
				other := f.createOtherFile()
				defer other.Close()
				info, err := f.other.Create(ctx, format.RootID, "source", namespace.NewInode{Data: []byte("record")})
				require.NoError(f, err)
				source := f.volume.OpenFile(info.ID, false)
				_, err = source.ReadAt(ctx, make([]byte, 10), 0)
				require.NoError(f, errors.Join(err, source.Close()))
				f.setQuota(uint64(quotaBlocks))
				f.apply(content.NewAppend([]byte("fetches the free quota")))
				useQuota := func() { require.NoError(f, f.other.Truncate(ctx, other.id, (quotaBlocks-10)*format.BlockSize)) }
				if quotaBlocks == marginBlocks {
					useQuota()
					require.ErrorIs(f, f.file.Buffer(ctx, Origin{}, content.NewWrite(data, 0)), errcode.NoSpace)
					return
				}
				f.apply(content.NewWrite(data, 0))
				f.runWhileSessionEnds(useQuota)
				require.ErrorIs(f, f.volume.Truncate(ctx, vfs.Checks{}, info.ID, 0), errcode.NoSpace)
				require.ErrorIs(f, f.file.Sync(ctx), errcode.NoSpace)

				require.NoError(f, f.other.Unlink(ctx, format.RootID, "source"))
				time.Sleep(time.Minute)
				records, err := f.other.ListTrash(ctx, 0, math.MaxUint64)
				require.NoError(f, err)
				require.NoError(f, f.other.RestoreTrashRecord(ctx, records[0], format.RootID, "source"))
				byteCount, err := f.other.ReadAt(ctx, info.ID, data, 0)
				require.NoError(f, err)
				require.Equal(f, "record", string(data[:byteCount]))
			})
		})
	}
}

func TestTruncateSucceedsAfterWriteHasReportedLoss(t *testing.T) {
	runFixture(t, simcluster.Options{}, true, func(f *fixture) {
		source := f.createOtherFile()
		defer source.Close()
		_, err := source.ReadAt(f.Context(), make([]byte, 1), 0)
		require.NoError(f, err)
		f.bufferFailingAppend()
		require.ErrorIs(f, f.file.Apply(f.Context(), Origin{}, content.NewAppend([]byte("x"))), errcode.TooLarge)
		require.NoError(f, source.Apply(f.Context(), Origin{}, content.NewTruncate(0)))
	})
}

func TestWriteReportsLostBatch(t *testing.T) {
	for name, write := range map[string]func(*File, context.Context, Origin, content.Change) error{"buffered": (*File).Buffer, "synchronous": (*File).Apply} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, simcluster.Options{}, true, func(f *fixture) {
				f.apply(content.NewAppend(f.drawBytes(60 * format.BlockSize)))
				f.loseQuota()
				require.ErrorIs(f, f.volume.checkComplete(f.Context(), f.id), errcode.NoSpace)
				f.setQuota(0)
				require.ErrorIs(f, write(f.file, f.Context(), Origin{}, content.NewWrite([]byte("x"), 0)), errcode.NoSpace)
				require.NoError(f, f.volume.checkComplete(f.Context(), f.id))
			})
		})
	}
}

// createOtherFile returns a File that the caller closes.
func (f *fixture) createOtherFile() *File {
	info, err := f.other.Create(f.Context(), format.RootID, "other", namespace.NewInode{})
	require.NoError(f, err)
	time.Sleep(quotaLifetime)
	return f.volume.OpenFile(info.ID, true)
}

func TestConcurrentWriteDoesNotTakeAcceptedSpace(t *testing.T) {
	runFixture(t, simcluster.Options{}, true, func(f *fixture) {
		other := f.createOtherFile()
		defer other.Close()
		f.setQuota(limitBlocks)
		// The write waits for memory after its check of the quota.
		require.True(f, f.volume.bufferedBlocks.TryAcquire(maxBufferedBlocks))
		result := make(chan error)
		go func() {
			result <- f.file.Buffer(f.Context(), Origin{}, content.NewAppend(make([]byte, 60*format.BlockSize)))
		}()
		time.Sleep(spaceWaitTimeout)
		require.ErrorIs(f, other.Apply(f.Context(), Origin{}, content.NewTruncate((limitBlocks-30)*format.BlockSize)), errcode.NoSpace)
		f.volume.bufferedBlocks.Release(maxBufferedBlocks)
		require.NoError(f, <-result)
		f.requireCommitted(make([]byte, 60*format.BlockSize))
		require.NoError(f, f.file.Sync(f.Context()))
	})
}

func TestCreationsDoNotTakeAcceptedSpace(t *testing.T) {
	for name, create := range map[string]func(*fixture, int) error{
		"named": func(f *fixture, index int) error {
			_, err := f.volume.Create(f.Context(), namespace.Info{ID: format.RootID}, strconv.Itoa(index), namespace.NewInode{})
			return err
		},
		"unlinked": func(f *fixture, _ int) error {
			_, handle, err := f.volume.CreateUnlinked(f.Context(), namespace.Info{ID: format.RootID}, namespace.NewInode{})
			if err == nil {
				handle.Close()
			}
			return err
		},
	} {
		for _, quotaBlocks := range []uint64{100, limitBlocks} {
			for _, fileCount := range []int{37, 50} { // With 37 files, only the spare ones exceed 100 blocks.
				t.Run(fmt.Sprint(name, "/", quotaBlocks, "/", fileCount), func(t *testing.T) {
					runFixture(t, simcluster.Options{}, true, func(f *fixture) {
						f.volume.EnableSpareFiles()
						f.setQuota(quotaBlocks)
						data := f.drawBytes(60 * format.BlockSize)
						f.apply(content.NewWrite(data, 0))
						if quotaBlocks == limitBlocks {
							f.requireCommitted(nil)
						}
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
}

func TestTruncateFreesQuotaAtOnce(t *testing.T) {
	const size = 60 * format.BlockSize
	for name, call := range map[string]func(*fixture) error{
		"write": func(f *fixture) error {
			return f.file.Buffer(f.Context(), Origin{}, content.NewAppend(f.drawBytes(size)))
		},
		"truncate": func(f *fixture) error {
			defer f.volume.CountExtension(f.Context(), 0, size)()
			return f.volume.Truncate(f.Context(), vfs.Checks{}, f.id, size)
		},
		"creation": func(f *fixture) error {
			_, err := f.volume.Create(f.Context(), namespace.Info{ID: format.RootID}, "new", namespace.NewInode{})
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, simcluster.Options{}, true, func(f *fixture) {
				other := f.createOtherFile()
				defer other.Close()
				require.NoError(f, f.other.Truncate(f.Context(), other.id, limitBlocks*format.BlockSize))
				f.setQuota(limitBlocks)
				require.NoError(f, other.Buffer(f.Context(), Origin{}, content.NewTruncate(0)))
				require.NoError(f, call(f))
				require.NoError(f, f.file.Sync(f.Context()))
			})
		})
	}
}

// The client delays a file's write by 1 s after a refusal.
func TestWriteDoesNotWaitForRefusedWriteOfOtherFile(t *testing.T) {
	runFixture(t, simcluster.Options{}, true, func(f *fixture) {
		f.setQuota(100)
		other := f.createOtherFile()
		defer other.Close()
		tooLarge, result := content.NewAppend(make([]byte, 100*format.BlockSize)), make(chan error, 1)
		require.ErrorIs(f, other.Buffer(f.Context(), Origin{}, tooLarge), errcode.NoSpace)
		go func() { result <- other.Buffer(f.Context(), Origin{}, tooLarge) }()
		time.Sleep(time.Millisecond)
		f.apply(content.NewAppend(make([]byte, format.BlockSize)))
		require.Empty(f, result)
		require.ErrorIs(f, <-result, errcode.NoSpace)
	})
}
