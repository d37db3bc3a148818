package fragment

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/verify/knownbug"
)

// Each truncate replaces the edge block of another file, so the live data does not grow, and no segment becomes empty.
func TestTruncatesContinueWhileAnotherProgramKeepsDiskFull(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const fileCount, truncateCount = 512, 200
		var availableBytes atomic.Uint64
		s := openStore(t, nearlyFullFS{vfs.NewMem(), &availableBytes}, func(options *Options) { options.SegmentSize = 1 << 20 })
		for id := range fileCount {
			mustPut(t, s, newRange(id, 0, 1))
		}
		time.Sleep(2 * spaceRefreshInterval)
		availableBytes.Store(1)
		time.Sleep(2 * spaceRefreshInterval)

		var successCount int
		for ; successCount < truncateCount && putBlocks(s, newRange(fileCount+successCount, 0, 1), true) == nil; successCount++ {
			mustApply(t, s, Erase, newRange(2*successCount, 0, 1))
			time.Sleep(time.Second)
		}
		require.Positive(t, successCount, "the reserve files took no truncate")
		knownbug.ExpectFailure(t, "full2", func(t require.TestingT) { require.Equal(t, truncateCount, successCount) })
	})
}
