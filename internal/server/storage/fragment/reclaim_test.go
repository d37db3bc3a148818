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
)

// Uniform overwrites are the worst case for compaction. Deletions are delayed as on a server.
func TestDiskUseStaysBoundedUnderSteadyOverwrites(t *testing.T) {
	for overwritesPerTick, maxAmplification := range map[int]float64{3: 4, 12: 4, 18: 4, 33: 5} {
		t.Run(fmt.Sprint(overwritesPerTick), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				const (
					fragmentCount      = 2000
					tick               = 500 * time.Millisecond
					deletionDelayTicks = 11
					tickCount          = 400
				)
				s := openStore(t, vfs.NewMem(), func(options *Options) { options.SegmentSize = 64 << 10 })
				random, liveIDs := rand.New(rand.NewPCG(1, 0)), make([]int, fragmentCount)
				for id := range liveIDs {
					liveIDs[id] = id
					mustPut(t, s, newRange(id, 0, 1))
				}
				liveBytes, nextID := s.GetStats().LiveBytes, fragmentCount
				var superseded [deletionDelayTicks][]Range
				var peakBytes int64
				var before *space
				for index := range tickCount {
					due := &superseded[index%deletionDelayTicks]
					mustApply(t, s, Delete, *due...)
					*due = nil
					for range overwritesPerTick {
						id := &liveIDs[random.IntN(fragmentCount)]
						*due, *id, nextID = append(*due, newRange(*id, 0, 1)), nextID, nextID+1
						mustPut(t, s, newRange(*id, 0, 1))
					}
					time.Sleep(tick)
					synctest.Wait()
					if index == tickCount/2 {
						before = s.getSpace()
					} else if usage := s.log.GetUsage(); index > tickCount/2 {
						peakBytes = max(peakBytes, usage.FileBytes+usage.SpareBytes)
					}
				}
				after := s.getSpace()
				ratio := float64(peakBytes) / float64(liveBytes)
				amplification := float64(after.chargedBytes-before.chargedBytes) / float64(after.putBytes-before.putBytes)
				t.Logf("peak log size over live data %.2f, write amplification %.2f", ratio, amplification)
				require.Less(t, ratio, 1.5)
				require.Less(t, amplification, maxAmplification)
			})
		})
	}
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
