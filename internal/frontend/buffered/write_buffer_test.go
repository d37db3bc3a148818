package buffered

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/blindfs/blindfs/internal/client/content"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

// drawPosition returns an offset or size that is usually within two bytes of a block boundary.
func (f *fixture) drawPosition() int {
	if f.random.IntN(4) == 0 {
		return f.random.IntN(20 * format.BlockSize)
	}
	return max(0, f.random.IntN(5)*format.BlockSize+f.random.IntN(5)-2)
}

func (f *fixture) drawChange(model []byte) (content.Change, []byte) {
	data, position := f.drawBytes(1+f.drawPosition()), f.drawPosition()
	switch f.random.IntN(4) {
	case 0:
		return content.NewTruncate(int64(position)), truncateModel(model, position)
	case 1:
		return content.NewAppend(data), append(model, data...)
	}
	return content.NewWrite(data, int64(position)), writeModel(model, data, position)
}

// The other client changes the file between batches, so they often start from a stale cache.
func TestBufferedChangesMatchByteArray(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			runFixture(t, simcluster.Options{Seed: seed}, true, func(f *fixture) {
				var model []byte
				var change content.Change
				for range 60 {
					committed, before := slices.Clone(model), f.statCommitted()
					for range 1 + f.random.IntN(6) {
						change, model = f.drawChange(model)
						f.apply(change)
						if f.random.IntN(2) == 0 {
							continue
						}
						f.requireWindow(model, f.drawPosition(), f.drawPosition())
						f.requireWindow(model, max(0, len(model)-f.random.IntN(100)), 200)
						info, err := f.volume.Lookup(f.Context(), format.RootID, fileName)
						require.NoError(f, err)
						require.EqualValues(f, len(model), info.Size)
					}
					f.requireCommitted(committed)
					require.NoError(f, f.file.Sync(f.Context()))
					f.requireCommitted(model)
					require.Equal(f, before.Generation+1, f.statCommitted().Generation)

					if f.random.IntN(2) == 0 {
						change, model = f.drawChange(model)
						require.NoError(f, f.other.Commit(f.Context(), f.id, content.Batch{change}))
					}
				}
			})
		})
	}
}

func TestBatchesOfAppendsStayWholeAmongOtherAppends(t *testing.T) {
	runFixture(t, simcluster.Options{}, true, func(f *fixture) {
		const batchCount, otherCount = 20, 100
		f.cluster.Net.SetHostFaults(localHost, simnet.Faults{MinDelay: time.Millisecond, MaxDelay: 3 * time.Millisecond})
		f.cluster.Net.SetHostFaults("other", simnet.Faults{MinDelay: time.Millisecond / 2, MaxDelay: time.Millisecond})
		var other errgroup.Group
		other.Go(func() (err error) {
			for index := 0; index < otherCount && err == nil; index++ {
				_, err = f.other.Append(f.Context(), f.id, []byte("-"))
			}
			return err
		})
		for range batchCount {
			for _, record := range []string{"a", "b", "c"} {
				f.apply(content.NewAppend([]byte(record)))
			}
			require.NoError(f, f.file.Sync(f.Context()))
		}
		require.NoError(f, other.Wait())
		contents := make([]byte, format.BlockSize)
		byteCount, err := f.other.ReadAt(f.Context(), f.id, contents, 0)
		require.NoError(f, err)
		require.Equal(f, 3*batchCount+otherCount, byteCount)
		require.Equal(f, strings.Repeat("-", otherCount), strings.ReplaceAll(string(contents[:byteCount]), "abc", ""))
		require.Contains(f, string(contents), "-abc-", "the two clients did not overlap")
	})
}

// The reply to a stat can predate or follow the commit of a batch that leaves the buffer meanwhile.
func TestSizeIsExactDuringCommits(t *testing.T) {
	runFixture(t, simcluster.Options{}, true, func(f *fixture) {
		f.cluster.Net.SetHostFaults(localHost, simnet.Faults{MaxDelay: 10 * time.Millisecond})
		for count := range 100 {
			f.apply(content.NewAppend([]byte("x")))
			var commit errgroup.Group
			commit.Go(func() error { return f.file.Sync(f.Context()) })
			time.Sleep(time.Duration(f.random.IntN(10)) * time.Millisecond)
			info, err := f.volume.Stat(f.Context(), f.id)
			require.NoError(f, err)
			require.EqualValues(f, count+1, info.Size)
			require.NoError(f, commit.Wait())
		}
	})
}

func TestBatchIsCommittedAtItsLimits(t *testing.T) {
	runFixture(t, simcluster.Options{}, true, func(f *fixture) {
		var model []byte
		for index := range content.MaxBatchLength + 1 {
			// Each write adds an extent and two entries of the read set.
			offset := (3*index+1)*format.BlockSize - 1
			model = writeModel(model, []byte("ab"), offset)
			f.apply(content.NewWrite([]byte("ab"), int64(offset)))
		}
		time.Sleep(maxBatchAge / 2)
		require.EqualValues(f, len(model)-3*format.BlockSize, f.statCommitted().Size)
		time.Sleep(maxBatchAge)
		f.requireCommitted(model)
	})
}

func TestWriteWaitsForMemory(t *testing.T) {
	runFixture(t, simcluster.Options{}, true, func(f *fixture) {
		require.True(f, f.volume.bufferedBlocks.TryAcquire(maxBufferedBlocks-3))
		data := f.drawBytes(2 * format.BlockSize)
		f.apply(content.NewAppend(data))
		f.requireCommitted(nil)
		start := time.Now()
		f.apply(content.NewAppend(data))
		require.Less(f, time.Since(start), maxBatchAge/2)
		f.requireCommitted(data)
		require.NoError(f, f.file.Sync(f.Context()))
		f.requireCommitted(bytes.Repeat(data, 2))
		require.True(f, f.volume.bufferedBlocks.TryAcquire(3), "the commits did not release their memory")
	})
}

func TestFailedCommitFailsTheOpenFiles(t *testing.T) {
	runFixture(t, simcluster.Options{}, true, func(f *fixture) {
		require.ErrorIs(f, f.file.Apply(f.Context(), content.NewTruncate(-1)), errcode.InvalidArgument)
		second := f.volume.OpenFile(f.id, true)
		f.apply(content.NewAppend([]byte("lost")))
		f.apply(content.NewTruncate(format.MaxFileSize))
		f.apply(content.NewAppend([]byte("past the largest size")))
		time.Sleep(2 * maxBatchAge)
		_, err := f.volume.Link(f.Context(), f.id, format.RootID, "incomplete", false)
		require.ErrorIs(f, err, errcode.TooLarge)
		require.ErrorIs(f, f.file.Apply(f.Context(), content.NewAppend([]byte("after a gap"))), errcode.TooLarge)
		require.ErrorIs(f, f.file.Sync(f.Context()), errcode.TooLarge)
		require.ErrorIs(f, f.file.Sync(f.Context()), errcode.TooLarge)
		f.requireWindow(nil, 0, 10)

		reopened := f.volume.OpenFile(f.id, true)
		require.NoError(f, reopened.Apply(f.Context(), content.NewAppend([]byte("new"))))
		require.ErrorIs(f, second.Close(), errcode.TooLarge)
		require.NoError(f, reopened.Close())
		f.requireCommitted([]byte("new"))
		require.True(f, f.volume.bufferedBlocks.TryAcquire(maxBufferedBlocks), "the failure did not release its memory")
	})
}

func TestModifyTimeOutlivesEarlierBufferedWrites(t *testing.T) {
	runFixture(t, simcluster.Options{}, true, func(f *fixture) {
		expected := time.Unix(1234, 0)
		f.apply(content.NewAppend([]byte("data")))
		_, err := f.volume.SetAttributes(f.Context(), f.id, namespace.AttributeChange{ModifyTime: &expected})
		require.NoError(f, err)
		require.NoError(f, f.file.Sync(f.Context()))
		info, err := f.other.Stat(f.Context(), f.id)
		require.NoError(f, err)
		require.Equal(f, expected, info.ModifyTime)
	})
}

func TestReportedFailureBlocksNoCallByPath(t *testing.T) {
	runFixture(t, simcluster.Options{}, true, func(f *fixture) {
		f.apply(content.NewTruncate(format.MaxFileSize))
		f.apply(content.NewAppend([]byte("past the largest size")))
		require.ErrorIs(f, f.file.Flush(f.Context()), errcode.TooLarge)
		require.NoError(f, f.volume.Truncate(f.Context(), f.id, 1))
		require.ErrorIs(f, f.volume.SyncForPublication(f.Context(), f.id), errcode.TooLarge)

		require.ErrorIs(f, f.file.Sync(f.Context()), errcode.TooLarge)
		require.Empty(f, f.volume.ListUncommitted())
		require.NoError(f, f.volume.SyncForPublication(f.Context(), f.id))
		_, err := f.volume.SetAttributes(f.Context(), f.id, namespace.AttributeChange{ModifyTime: new(time.Unix(1234, 0))})
		require.NoError(f, err)
		require.ErrorIs(f, f.file.Sync(f.Context()), errcode.TooLarge)
		f.requireCommitted([]byte{0})
	})
}

func TestChangeAboveBatchLimitIsNotBuffered(t *testing.T) {
	runFixture(t, simcluster.Options{}, true, func(f *fixture) {
		data := f.drawBytes(maxBatchBlocks*format.BlockSize + 1)
		f.apply(content.NewAppend([]byte("earlier")))
		f.apply(content.NewAppend(data))
		require.EqualValues(f, len("earlier")+len(data), f.statCommitted().Size)
		f.requireWindow(append([]byte("earlier"), data...), 0, format.BlockSize)
	})
}

func TestPublicationFailsUntilEveryWriterKnowsOfTheLoss(t *testing.T) {
	runFixture(t, simcluster.Options{}, true, func(f *fixture) {
		secondWriter, bystander := f.volume.OpenFile(f.id, true), f.volume.OpenFile(f.id, true)
		f.apply(content.NewTruncate(format.MaxFileSize))
		require.NoError(f, secondWriter.Apply(f.Context(), content.NewAppend([]byte("past the largest size"))))
		require.ErrorIs(f, bystander.Sync(f.Context()), errcode.TooLarge)
		require.ErrorIs(f, f.volume.SyncForPublication(f.Context(), f.id), errcode.TooLarge)

		// A later failure that its own writer learns of does not hide the first.
		laterWriter := f.volume.OpenFile(f.id, true)
		require.NoError(f, laterWriter.Apply(f.Context(), content.NewTruncate(format.MaxFileSize)))
		require.NoError(f, laterWriter.Apply(f.Context(), content.NewAppend([]byte("past the largest size"))))
		for _, file := range []*File{laterWriter, secondWriter, f.file} {
			require.ErrorIs(f, f.volume.SyncForPublication(f.Context(), f.id), errcode.TooLarge)
			require.ErrorIs(f, file.Sync(f.Context()), errcode.TooLarge)
		}
		require.NoError(f, f.volume.SyncForPublication(f.Context(), f.id))
		for _, file := range []*File{laterWriter, secondWriter, bystander} {
			require.ErrorIs(f, file.Close(), errcode.TooLarge)
		}
	})
}

func TestCloseLeavesTheBatchOfALaterFile(t *testing.T) {
	runFixture(t, simcluster.Options{}, true, func(f *fixture) {
		earlier := f.volume.OpenFile(f.id, true)
		require.NoError(f, earlier.Apply(f.Context(), content.NewAppend([]byte("old"))))
		require.NoError(f, earlier.Flush(f.Context()))
		f.apply(content.NewTruncate(0))
		require.NoError(f, earlier.Close())
		f.requireCommitted([]byte("old"))

		writer := f.volume.OpenFile(f.id, true)
		require.NoError(f, writer.Apply(f.Context(), content.NewAppend([]byte("new"))))
		require.NoError(f, writer.Close())
		f.requireCommitted([]byte("new"))
	})
}

func TestBufferedAppendFollowsTheGenerationOfTheRead(t *testing.T) {
	runFixture(t, simcluster.Options{}, true, func(f *fixture) {
		const recordSize = 1000
		f.cluster.Net.SetHostFaults(localHost, simnet.Faults{MaxDelay: 10 * time.Millisecond})
		f.apply(content.NewAppend([]byte("L")))
		var appender errgroup.Group
		appender.Go(func() (err error) {
			for index := 0; index < 300 && err == nil; index++ {
				time.Sleep(2 * time.Millisecond)
				err = f.other.Commit(f.Context(), f.id, content.Batch{content.NewAppend(bytes.Repeat([]byte("r"), recordSize))})
			}
			return err
		})
		var wrongOffsets []int64
		for index := range int64(40) {
			offset := f.statCommitted().Size + 1 + index%2*format.BlockSize // It is in the edge block, or past it.
			destination := make([]byte, 1)
			byteCount, err := f.file.ReadAt(f.Context(), destination, offset)
			require.NoError(f, err)
			if string(destination[:byteCount]) == "L" {
				wrongOffsets = append(wrongOffsets, offset)
			}
		}
		require.NoError(f, appender.Wait())
		require.Empty(f, wrongOffsets, "every generation ends at a multiple of %d", recordSize)
		require.False(f, f.volume.IsCommitted(f.id))
	})
}

func TestSyncAllReportsLossUntilItsFilesAreClosed(t *testing.T) {
	runFixture(t, simcluster.Options{}, true, func(f *fixture) {
		f.apply(content.NewTruncate(format.MaxFileSize))
		f.apply(content.NewAppend([]byte("past the largest size")))
		require.NoError(f, f.volume.WaitForCommit(f.Context(), f.id))
		failed := f.file
		f.file = f.volume.OpenFile(f.id, true)
		f.apply(content.NewAppend([]byte("new")))

		err := f.volume.SyncAll(f.Context())
		require.ErrorIs(f, err, errcode.TooLarge)
		require.ErrorContains(f, err, f.id.String())
		f.requireCommitted([]byte("new"))
		require.ErrorIs(f, failed.Flush(f.Context()), errcode.TooLarge)
		failed.RecordFlushError()
		require.ErrorIs(f, failed.Close(), errcode.TooLarge)
		require.NoError(f, f.volume.SyncAll(f.Context()))
	})
}
