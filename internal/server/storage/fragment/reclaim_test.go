package fragment

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/verify/longtest"
)

// overwriteLoad overwrites fragments twice a second. Deletions are delayed as on a server.
type overwriteLoad struct {
	fragmentCount, blockCount, overwritesPerTick, tickCount int
	chooseIndex                                             func() int
	// isStalled, if set, reports whether a tick has no overwrites. It is called before each tick.
	isStalled func(tickIndex int) bool
}

// measureCost returns the peak log size over the live data, and the log bytes written per byte put, for the second
// half of the load.
func (load overwriteLoad) measureCost(t *testing.T, s *Store) (sizeRatio, amplification float64) {
	const tick = 500 * time.Millisecond
	liveIDs := make([]int, load.fragmentCount)
	for id := range liveIDs {
		liveIDs[id] = id
		mustPut(t, s, newRange(id, 0, load.blockCount))
	}
	liveBytes, nextID := s.GetStats().LiveBytes, load.fragmentCount
	var superseded [supersededLifetime / tick][]Range
	var peakBytes int64
	var before *space
	for index := range load.tickCount {
		due := &superseded[index%len(superseded)]
		mustApply(t, s, Delete, *due...)
		*due = nil
		overwriteCount := load.overwritesPerTick
		if load.isStalled != nil && load.isStalled(index) {
			overwriteCount = 0
		}
		for range overwriteCount {
			id := &liveIDs[load.chooseIndex()]
			*due, *id, nextID = append(*due, newRange(*id, 0, load.blockCount)), nextID, nextID+1
			mustPut(t, s, newRange(*id, 0, load.blockCount))
		}
		time.Sleep(tick)
		synctest.Wait()
		if index == load.tickCount/2 {
			before = s.getSpace()
		} else if usage := s.log.GetUsage(); index > load.tickCount/2 {
			peakBytes = max(peakBytes, usage.FileBytes+usage.SpareBytes)
		}
	}
	after := s.getSpace()
	sizeRatio = float64(peakBytes) / float64(liveBytes)
	amplification = float64(after.chargedBytes-before.chargedBytes) / float64(after.putBytes-before.putBytes)
	t.Logf("peak log size over live data %.2f, write amplification %.2f", sizeRatio, amplification)
	return sizeRatio, amplification
}

// Uniform overwrites are the worst case for compaction.
func TestDiskUseStaysBoundedUnderSteadyOverwrites(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for overwritesPerTick, maxAmplification := range map[int]float64{3: 4, 12: 4, 18: 4, 33: 5} {
		t.Run(fmt.Sprint(overwritesPerTick), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				load, random := overwriteLoad{fragmentCount: 2000, blockCount: 1, overwritesPerTick: overwritesPerTick, tickCount: 400}, rand.New(rand.NewPCG(1, 0))
				load.chooseIndex = func() int { return random.IntN(load.fragmentCount) }
				sizeRatio, amplification := load.measureCost(t, openStore(t, vfs.NewMem(), func(options *Options) { options.SegmentSize = 64 << 10 }))
				require.Less(t, sizeRatio, 1.5)
				require.Less(t, amplification, maxAmplification)
			})
		})
	}
}

func TestWriteAmplificationStaysBoundedUnderZipfOverwrites(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		load, random := overwriteLoad{fragmentCount: 4000, blockCount: 2, overwritesPerTick: 6, tickCount: 4000}, rand.New(rand.NewPCG(1, 0))
		ranks, indices := rand.NewZipf(random, 1.05, 1, uint64(load.fragmentCount-1)), random.Perm(load.fragmentCount)
		load.chooseIndex = func() int { return indices[ranks.Uint64()] }
		sizeRatio, amplification := load.measureCost(t, openStore(t, vfs.NewMem(), func(options *Options) { options.SegmentSize = 256 << 10 }))
		require.Less(t, sizeRatio, 1.5)
		require.Less(t, amplification, 2.3)
	})
}

// nearlyFullFS reports availableBytes as free, once that is set.
type nearlyFullFS struct {
	vfs.FS
	availableBytes *atomic.Uint64
}

func (f nearlyFullFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: cmp.Or(f.availableBytes.Load(), 1<<30)}, nil
}

func TestCompactionLeavesLastSpaceToTruncates(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var availableBytes atomic.Uint64
		s := openStore(t, nearlyFullFS{vfs.NewMem(), &availableBytes}, func(options *Options) { options.SegmentSize = 1 << 20 })
		for id := range 30 {
			mustPut(t, s, newRange(id, 0, 32))
			mustApply(t, s, Delete, newRange(id, 0, 4))
		}
		availableBytes.Store(minBallastBytes)
		time.Sleep(3 * reclaimInterval)
		require.Equal(t, s.getSpace().putBytes, s.getSpace().chargedBytes, "compaction copied from a segment that does not fit")
		require.NoError(t, putBlocks(s, newRange(30, 0, 1), true))

		diskBytes := s.GetStats().DiskBytes
		for id := range 15 {
			mustApply(t, s, Delete, newRange(id, 4, 28))
		}
		time.Sleep(reclaimInterval)
		require.Less(t, s.GetStats().DiskBytes, diskBytes*2/3)
	})
}

// Nearly half of the data is overwritten every 10 s, and the puts stop for 1.5 s of those.
func TestStallsOfHeavyLoadKeepGarbageBudgetAndSpares(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := openStore(t, vfs.NewMem(), func(options *Options) { options.SegmentSize = 64 << 10 })
		load, random := overwriteLoad{fragmentCount: 1500, blockCount: 1, overwritesPerTick: 40, tickCount: 160}, rand.New(rand.NewPCG(1, 0))
		load.chooseIndex = func() int { return random.IntN(load.fragmentCount) }
		measureLogBytes := func() int64 { usage := s.log.GetUsage(); return usage.FileBytes + usage.SpareBytes }
		var previousBytes, deletedBytes int64
		load.isStalled = func(tickIndex int) bool {
			logBytes := measureLogBytes()
			if tickIndex > load.tickCount/2 {
				deletedBytes += max(previousBytes-logBytes, 0)
			}
			previousBytes = logBytes
			return tickIndex%20 < 3
		}
		_, amplification := load.measureCost(t, s)
		t.Logf("%d bytes of files were deleted", deletedBytes)
		require.Less(t, amplification, 1.8)
		require.Less(t, deletedBytes, previousBytes/8)

		time.Sleep(reclaimInterval)
		require.Less(t, measureLogBytes(), s.GetStats().LiveBytes*3/2, "the extra garbage has outlasted the load")
	})
}

func TestDeletionOfMostDataStartsRound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := vfs.NewMem()
		s := openStore(t, disk)
		mustPut(t, s, newRange(1, 0, 50), newRange(2, 0, 10))
		require.NoError(t, s.Close())
		s = openStore(t, disk)
		for _, r := range []Range{newRange(1, 0, 50), newRange(2, 0, 10)} {
			mustApply(t, s, Delete, r)
			time.Sleep(2 * spaceRefreshInterval)
			require.Zero(t, s.GetStats().GarbageBytes, "after the deletion of %+v", r)
		}
	})
}
