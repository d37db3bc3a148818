package fragment

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/verify/longtest"
)

// The puts fill a segment in 25 s, as 10 MB/s do with segments of 256 MiB. A truncation of a recent block seals the
// active segment early, which truncates its file. MemFS cannot truncate, so the test uses a real directory.
func TestModerateLoadRecyclesSegmentsAndErasesTruncatedBlocks(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	const (
		warmupSeconds  = 100
		totalSeconds   = 300
		erasureSeconds = 50
	)
	for _, lifetimeSeconds := range []int{3, 60} {
		t.Run(fmt.Sprint(lifetimeSeconds), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				s := openStore(t, vfs.Default, func(options *Options) { options.Directory, options.SegmentSize = t.TempDir(), 104<<10 })
				recycledCount := 0
				for id := 1; id <= totalSeconds; id++ {
					before := s.log.GetUsage()
					mustPut(t, s, newRange(id, 0, 1))
					after, segments := s.log.GetUsage(), s.log.ListSegments()
					hasGrown := after.FileBytes+after.SpareBytes > before.FileBytes+before.SpareBytes
					if id > warmupSeconds && segments[len(segments)-1].Recycled && !hasGrown {
						recycledCount++
					}
					if id > lifetimeSeconds {
						mustApply(t, s, Erase, newRange(id-lifetimeSeconds, 0, 1))
					}
					time.Sleep(time.Second)
					synctest.Wait()
					if truncatedID := id - lifetimeSeconds - erasureSeconds; truncatedID > 0 {
						require.False(t, isOnDisk(t, s, newRange(truncatedID, 0, 1)), "fragment %d", truncatedID)
					}
				}
				recycledFraction := float64(recycledCount) / (totalSeconds - warmupSeconds)
				t.Logf("%.2f of the puts overwrote a recycled file", recycledFraction)
				require.Greater(t, recycledFraction, 0.5)
			})
		})
	}
}

// The puts would need 50 s to overwrite the truncated blocks in a recycled file, and 100 s to use both spares.
func TestRetainedSparesAreErasedWithinOneMinute(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := openStore(t, vfs.NewMem(), func(options *Options) { options.SegmentSize = 204 << 10 })
		nextID := 100
		putForSeconds := func(secondCount int) {
			for range secondCount {
				mustPut(t, s, newRange(nextID, 0, 1))
				nextID++
				time.Sleep(time.Second)
				synctest.Wait()
			}
		}
		mustPut(t, s, newRange(1, 0, 50), newRange(2, 0, 50))
		putForSeconds(45)
		mustApply(t, s, Erase, newRange(1, 0, 50), newRange(2, 0, 50))
		putForSeconds(20)
		require.True(t, isOnDisk(t, s, newRange(1, 49, 1)) && isOnDisk(t, s, newRange(2, 49, 1)), "the spares were not retained")
		putForSeconds(20)
		require.False(t, isOnDisk(t, s, newRange(1, 49, 1)), "the recycled segment holds a truncated block")
		require.False(t, isOnDisk(t, s, newRange(2, 49, 1)), "the spare holds a truncated block")
	})
}

// The puts of one round exceed the live data, as in a benchmark at its peak. Its copies take several short rounds.
func TestHeavyLoadRecyclesSegments(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const blockCount, putsPerSecond, warmupSeconds, totalSeconds = 1000, 200, 40, 80
		s := openStore(t, vfs.NewMem(), func(options *Options) { options.SegmentSize = 96 << 10 })
		random, versions, recycledCount := rand.New(rand.NewPCG(1, 0)), map[int]Range{}, 0
		for id := range totalSeconds * putsPerSecond {
			block := random.IntN(blockCount)
			mustPut(t, s, newRange(id, 0, 1))
			if previous, found := versions[block]; found {
				mustApply(t, s, Delete, previous)
			}
			versions[block] = newRange(id, 0, 1)
			if segments := s.log.ListSegments(); id >= warmupSeconds*putsPerSecond && segments[len(segments)-1].Recycled {
				recycledCount++
			}
			time.Sleep(time.Second / putsPerSecond)
		}
		recycledFraction := float64(recycledCount) / ((totalSeconds - warmupSeconds) * putsPerSecond)
		t.Logf("%.2f of the puts overwrote a recycled file", recycledFraction)
		require.Greater(t, recycledFraction, 0.85)
	})
}

// Rounds run twice a second, and each finds an erasure in the active segment. The puts and copies fill a segment in 1.5 s.
func TestShortRoundsLeaveActiveSegmentOpen(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const segmentSize, blockCount, putsPerSecond, warmupSeconds, totalSeconds = 128 << 10, 400, 10, 15, 40
		s := openStore(t, vfs.NewMem(), func(options *Options) { options.SegmentSize = segmentSize })
		for id := range blockCount {
			mustPut(t, s, newRange(id, 0, 1))
		}
		var firstSegment uint64
		for index := range totalSeconds * putsPerSecond {
			mustPut(t, s, newRange(blockCount+index, 0, 1))
			if index%2 == 1 {
				mustApply(t, s, Erase, newRange(blockCount+index, 0, 1))
			}
			if segments := s.log.ListSegments(); index == warmupSeconds*putsPerSecond {
				firstSegment = segments[len(segments)-1].Number
			}
			time.Sleep(time.Second / putsPerSecond)
		}
		segments := s.log.ListSegments()
		require.Less(t, int(segments[len(segments)-1].Number-firstSegment), totalSeconds-warmupSeconds, "segments were sealed before they were full")
		time.Sleep(50 * time.Second)
		for index := 1; index < totalSeconds*putsPerSecond; index += 2 {
			require.False(t, isOnDisk(t, s, newRange(blockCount+index, 0, 1)), "fragment %d", index)
		}
	})
}
