package buffered

import (
	"errors"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/blindfs/blindfs/internal/base/timing"
	"github.com/blindfs/blindfs/internal/client/content"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/verify/knownbug"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

// largeQuotaBlocks leaves room for reservations beyond the margin.
const largeQuotaBlocks = 2 * marginBlocks

// runWhileSessionEnds calls change while f.volume is cut off, after its session and reservations have ended.
func (f *fixture) runWhileSessionEnds(change func()) {
	f.cluster.Net.Isolate(localHost)
	time.Sleep(timing.SessionTimeout + 5*time.Second)
	change()
	f.cluster.Net.Heal()
}

// loseQuota makes the commit of the buffered growth fail with NoSpace.
func (f *fixture) loseQuota() { f.runWhileSessionEnds(func() { f.setQuota(1) }) }

func (f *fixture) getFreeQuotaBlocks() int64 {
	freeBlocks, err := f.other.GetFreeQuotaBlocks(f.Context())
	require.NoError(f, err)
	return int64(freeBlocks)
}

// fillQuota makes the other client take every free block.
func (f *fixture) fillQuota() {
	info, err := f.other.Create(f.Context(), format.RootID, "filler", namespace.NewInode{})
	require.NoError(f, err)
	size := f.getFreeQuotaBlocks() * format.BlockSize
	require.ErrorIs(f, f.other.Truncate(f.Context(), info.ID, size+format.BlockSize), errcode.NoSpace)
	require.NoError(f, f.other.Truncate(f.Context(), info.ID, size))
}

func TestBufferedWritesOutlastEndOfFreeQuota(t *testing.T) {
	for name, test := range map[string]struct {
		quotaBlocks uint64
		exhaust     func(*fixture)
	}{
		"new quota":     {0, func(f *fixture) { f.setQuota(1) }},
		"lowered quota": {largeQuotaBlocks, func(f *fixture) { f.setQuota(1) }},
		"other client":  {largeQuotaBlocks, (*fixture).fillQuota},
	} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, simcluster.Options{}, true, func(f *fixture) {
				f.setQuota(test.quotaBlocks)
				// The files share shards, and their holes need several requests.
				const fileCount, offset = 12, 3 << 20
				files := make([]*File, fileCount)
				for index := range files {
					info, err := f.other.Create(f.Context(), format.RootID, strconv.Itoa(index), namespace.NewInode{})
					require.NoError(f, err)
					files[index] = f.volume.OpenFile(info.ID, true)
					require.NoError(f, files[index].Buffer(f.Context(), Origin{}, content.NewWrite([]byte("x"), offset)))
				}
				data := f.drawBytes(60 * format.BlockSize)
				f.apply(content.NewAppend(data))
				test.exhaust(f)
				f.requireCommitted(nil)
				require.NoError(f, f.file.Sync(f.Context()))
				f.requireCommitted(data)
				for _, file := range files {
					require.NoError(f, file.Close())
					info, err := f.other.StatContent(f.Context(), file.id)
					require.NoError(f, err)
					require.EqualValues(f, offset+1, info.Size)
				}
			})
		})
	}
}

func TestBufferedWriteOutlastsQuotaAfterEndOfSession(t *testing.T) {
	runFixture(t, simcluster.Options{}, true, func(f *fixture) {
		f.apply(content.NewAppend(f.drawBytes(60 * format.BlockSize)))
		f.loseQuota()
		err := f.file.Sync(f.Context())
		knownbug.ExpectFailure(f, "fuse6", func(t require.TestingT) { require.NoError(t, err) })
	})
}

// The other clients' writes give the file a combiner. That has no reservation, so its refusal must not be final.
func TestBufferedAppendToSharedFileUsesReservation(t *testing.T) {
	runFixture(t, simcluster.Options{}, true, func(f *fixture) {
		f.cluster.Net.SetFaults(simnet.Faults{MinDelay: 5 * time.Millisecond, MaxDelay: 5 * time.Millisecond})
		require.NoError(f, f.other.WriteAt(f.Context(), f.id, []byte("x"), 0))
		var writers errgroup.Group
		var isStopped atomic.Bool
		for index := range 4 {
			writer := f.cluster.OpenVolume(strconv.Itoa(index))
			writers.Go(func() (err error) {
				for err == nil && !isStopped.Load() {
					err = writer.WriteAt(f.Context(), f.id, []byte("x"), 0)
				}
				return err
			})
		}
		f.apply(content.NewAppend(f.drawBytes(format.BlockSize)))
		f.setQuota(1)
		err := f.file.Sync(f.Context())
		isStopped.Store(true)
		require.NoError(f, errors.Join(err, writers.Wait()))
		require.EqualValues(f, format.BlockSize+1, f.statCommitted().Size)
	})
}

func TestReservationIsReleased(t *testing.T) {
	for name, release := range map[string]func(*fixture){
		"idle":          func(*fixture) { time.Sleep(maxBatchAge) },
		"ended session": func(f *fixture) { f.cluster.Net.Isolate(localHost); time.Sleep(2 * timing.SessionTimeout) },
		"deleted volume": func(f *fixture) {
			administrator := f.cluster.Dial("deleter", nil)
			require.NoError(f, administrator.DeleteVolume(f.Context(), simcluster.VolumeName))
			time.Sleep(maxBatchAge)
			require.NoError(f, administrator.UndeleteVolume(f.Context(), simcluster.VolumeName))
			time.Sleep(maxBatchAge)
		},
		"low space": func(f *fixture) {
			f.volume.CountExtension(f.Context(), 0, largeQuotaBlocks*format.BlockSize)()
		},
	} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, simcluster.Options{}, true, func(f *fixture) {
				defer f.cluster.Net.Heal()
				f.setQuota(largeQuotaBlocks)
				expectedBlocks := f.getFreeQuotaBlocks() - 60
				f.apply(content.NewAppend(f.drawBytes(60 * format.BlockSize)))
				require.NoError(f, f.file.Sync(f.Context()))
				require.Less(f, f.getFreeQuotaBlocks(), expectedBlocks)
				release(f)
				require.Equal(f, expectedBlocks, f.getFreeQuotaBlocks())
			})
		})
	}
}

// A File does not rely on the size of its file, which another client can lower, so an overwrite reserves the bytes before it too.
func TestOverwriteOutlastsForeignTruncateAndFullQuota(t *testing.T) {
	runFixture(t, simcluster.Options{}, true, func(f *fixture) {
		const offset = 200 << 20
		f.setQuota(largeQuotaBlocks)
		require.NoError(f, f.other.Truncate(f.Context(), f.id, offset+1))
		freeBlocks := f.getFreeQuotaBlocks()
		f.apply(content.NewWrite([]byte("x"), offset))
		require.InDelta(f, offset/format.BlockSize, freeBlocks-f.getFreeQuotaBlocks(), 4<<20/format.BlockSize)
		require.GreaterOrEqual(f, f.getFreeQuotaBlocks(), int64(marginBlocks))
		require.NoError(f, f.other.Truncate(f.Context(), f.id, 0))
		f.fillQuota()
		require.NoError(f, f.file.Sync(f.Context()))
		require.EqualValues(f, offset+1, f.statCommitted().Size)
	})
}

func TestNewSessionReservesAgain(t *testing.T) {
	runFixture(t, simcluster.Options{}, true, func(f *fixture) {
		// This claim keeps the reservation from becoming idle.
		require.True(f, f.volume.ClaimQuota(f.Context(), f.id, 1))
		defer f.volume.FinishQuotaClaim(f.id, 1)
		f.runWhileSessionEnds(func() {})
		data := f.drawBytes(60 * format.BlockSize)
		f.apply(content.NewAppend(data))
		f.setQuota(1)
		f.requireCommitted(nil)
		require.NoError(f, f.file.Sync(f.Context()))
		f.requireCommitted(data)
	})
}

func TestWriteWithoutReservationIsNotBuffered(t *testing.T) {
	t.Run("earlier release", func(t *testing.T) {
		runFixture(t, simcluster.Options{FeatureLevel: format.FeatureLevel3}, true, func(f *fixture) {
			f.apply(content.NewAppend([]byte("x")))
			f.requireCommitted([]byte("x"))
		})
	})
	t.Run("outage", func(t *testing.T) {
		runFixture(t, simcluster.Options{}, true, func(f *fixture) {
			require.NoError(f, f.file.Apply(f.Context(), Origin{}, content.NewAppend([]byte("x"))))
			f.cluster.Net.Isolate(localHost)
			result := make(chan error, 1)
			go func() { result <- f.file.Buffer(f.Context(), Origin{}, content.NewAppend([]byte("y"))) }()
			time.Sleep(timing.SessionTimeout - time.Second)
			require.Empty(f, result, "the write has returned during the outage")
			f.cluster.Net.Heal()
			require.NoError(f, <-result)
			f.requireCommitted([]byte("xy"))
		})
	})
	t.Run("large hole", func(t *testing.T) {
		runFixture(t, simcluster.Options{}, true, func(f *fixture) {
			f.apply(content.NewWrite([]byte("x"), 1<<50))
			require.EqualValues(f, 1<<50+1, f.statCommitted().Size)
		})
	})
}
