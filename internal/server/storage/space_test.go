package storage

import (
	"errors"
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

func TestMissingCopyGetsFreedSpaceBeforeNewPuts(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	const writeBlocks = 64
	runCluster(t, 3, func(c *testCluster) { c.storageConfig.CapacityBytes, c.storageConfig.SegmentSize = 8<<20, 0 }, func(c *testCluster) {
		file, server := c.createFile(0), c.servers["s0"]
		// Overwrites fill every server with blocks that await their deletion.
		for {
			put := c.newPut(file, 0, writeBlocks)
			if err := errors.Join(c.sendPut(put, "s0"), c.sendPut(put, "s1"), c.sendPut(put, "s2")); err != nil {
				require.ErrorIs(c, err, errcode.Overloaded)
				break
			}
			require.NoError(c, c.commitPut(put))
		}
		missing := c.newPut(file, writeBlocks, writeBlocks)
		missing.UseReserve = true
		c.putOn(missing, "s1", "s2")
		require.NoError(c, c.commitPut(missing))
		time.Sleep(2 * time.Second)

		for deadline := time.Now().Add(time.Minute); c.sendPut(c.newPut(file, 0, writeBlocks), "s0") != nil; time.Sleep(time.Millisecond) {
			require.True(c, time.Now().Before(deadline), "s0 accepts no put")
		}
		info, err := server.store.GetInfo(c.parseRange("s0", missing.Range).Key())
		require.NoError(c, err)
		require.Equal(c, writeBlocks, info.Live.Count())
	})
}
