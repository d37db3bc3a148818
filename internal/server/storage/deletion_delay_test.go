package storage

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/server/storage/fragment"
)

func TestOnlyExcessSupersededBlocksAreDeletedEarly(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) { c.storageConfig.SegmentSize = 4 << 20 }, func(c *testCluster) {
		file := c.createFile(0)
		overwrite := func(count int64) {
			for range count {
				c.writeBlocks(file, 0, format.FragmentBlocks)
			}
		}
		oldest := c.writeBlocks(file, 0, format.FragmentBlocks)
		overwrite(fragment.GetSupersededLimit(0) / maxFragmentSize)
		time.Sleep(2 * time.Second)
		require.Equal(c, 3, c.countCopies(oldest))

		newest := c.writeBlocks(file, 0, format.FragmentBlocks)
		time.Sleep(time.Second)
		overwrite(1)
		time.Sleep(1500 * time.Millisecond)
		require.Zero(c, c.countCopies(oldest))
		require.Equal(c, 3, c.countCopies(newest))
	})
}
