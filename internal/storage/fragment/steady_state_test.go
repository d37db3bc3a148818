package fragment

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// Uniform overwrites are the worst case for compaction. Deletions are delayed as on a server.
func TestDiskUseStaysBoundedUnderSteadyOverwrites(t *testing.T) {
	for _, overwritesPerTick := range []int{3, 12, 18} {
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
				require.Less(t, amplification, 4.0)
			})
		})
	}
}
