package storage

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/verify/longtest"
)

// The overwrites take no simulated time, so they outrun the deletion delay and compaction.
func TestWritersWaitForGarbageAndFailOnlyWhenLiveDataFillsDisk(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	const (
		capacity    = 32 << 20
		writeBlocks = 8
		rangeCount  = capacity * 76 / 100 / format.BlockSize / writeBlocks
		fileRanges  = edgeIndex / writeBlocks
	)
	runCluster(t, 3, func(c *testCluster) { c.storageConfig.CapacityBytes, c.storageConfig.SegmentSize = capacity, 0 }, func(c *testCluster) {
		files := []format.FileID{c.createFile(0), c.createFile(3)}
		writeRange := func(index int) error {
			put := c.newPut(files[index/fileRanges], uint64(index%fileRanges*writeBlocks), writeBlocks)
			if _, err := c.replicas.Put(c.newContext(), put); err != nil {
				return err
			}
			return c.commitPut(put)
		}
		for index := range rangeCount {
			require.NoError(c, writeRange(index))
		}
		random := rand.New(rand.NewPCG(1, 0))
		for range rangeCount / 2 {
			require.NoError(c, writeRange(random.IntN(rangeCount)))
		}
		c.requireBlockCount(len(files) + rangeCount*writeBlocks)

		for index := rangeCount; ; index++ {
			start := time.Now()
			if err := writeRange(index); err != nil {
				require.ErrorIs(c, err, errcode.NoSpace)
				require.Less(c, time.Since(start), 5*time.Second)
				require.Greater(c, index*writeBlocks*format.BlockSize, capacity*80/100)
				return
			}
		}
	})
}
