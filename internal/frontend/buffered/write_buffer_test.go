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
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/verify/longtest"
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
	longtest.SkipUnlessEnabled(t)
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			runFixture(t, simcluster.Options{Seed: seed}, true, func(f *fixture) {
				var model []byte
				var change content.Change
				for range 60 {
					committed := slices.Clone(model)
					for range 1 + f.random.IntN(6) {
						change, model = f.drawChange(model)
						f.apply(change)
						if change.IsTruncate() {
							committed = slices.Clone(model)
						}
						if f.random.IntN(2) == 0 {
							continue
						}
						f.requireWindow(model, f.drawPosition(), f.drawPosition())
						f.requireWindow(model, max(0, len(model)-f.random.IntN(100)), 200)
						info, err := f.volume.Lookup(f.Context(), format.RootID, fileName)
						require.NoError(f, err)
						require.EqualValues(f, len(model), info.Size)
						committed = slices.Clone(model)
					}
					f.requireCommitted(committed)
					before := f.statCommitted()
					require.NoError(f, f.file.Sync(f.Context()))
					f.requireCommitted(model)
					require.LessOrEqual(f, f.statCommitted().Generation, before.Generation+1)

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
	longtest.SkipUnlessEnabled(t)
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

func TestModifyTimeOutlivesEarlierBufferedWrites(t *testing.T) {
	runFixture(t, simcluster.Options{}, true, func(f *fixture) {
		expected := time.Unix(1234, 0)
		f.apply(content.NewAppend([]byte("data")))
		_, err := f.volume.SetAttributes(f.Context(), nil, f.id, namespace.AttributeChange{ModifyTime: &expected})
		require.NoError(f, err)
		require.NoError(f, f.file.Sync(f.Context()))
		info, err := f.other.Stat(f.Context(), f.id)
		require.NoError(f, err)
		require.Equal(f, expected, info.ModifyTime)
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

// The second batch reuses the memory of the first.
func TestLargeBatchIsCommittedWithoutSync(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	runFixture(t, simcluster.Options{}, true, func(f *fixture) {
		var model []byte
		for range 2 {
			for data := range slices.Chunk(f.drawBytes(eagerBatchBlocks*format.BlockSize), format.FragmentBlocks*format.BlockSize) {
				f.apply(content.NewWrite(data, int64(len(model))))
				model = append(model, data...)
			}
			time.Sleep(maxBatchAge / 2)
			require.EqualValues(f, len(model), f.statCommitted().Size)
		}
		f.requireCommitted(model)
	})
}
