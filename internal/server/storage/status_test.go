package storage

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/server/storage/fragment"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

// One round trip to each shard in turn would exceed the timeout of the status call.
func TestStatusResolvesFragmentsOfAllShardsConcurrently(t *testing.T) {
	const shardCount, oneWayDelay = 32, 50 * time.Millisecond
	runCluster(t, 3, func(c *testCluster) { c.metaConfig.ShardCount = shardCount }, func(c *testCluster) {
		for index := range byte(shardCount) {
			c.putOn(c.newPut(format.FileID{0: 1, 7: index}, 0, 1), "s0")
		}
		c.net.SetFaults(simnet.Faults{MinDelay: oneWayDelay, MaxDelay: oneWayDelay})
		status := c.getStatus()
		require.True(c, status.Healthy, "%v", status.Problems)
	})
}

func TestUsageCountsEachQueuedStoredBlockOnce(t *testing.T) {
	runCluster(t, 3, nil, func(c *testCluster) {
		server, r := c.servers["s0"], c.parseRange("s0", c.writeBlocks(c.createFile(1), 0, 8))
		time.Sleep(time.Minute)
		storedBytes := server.getUsage(0).StoredBytes
		for range 2 { // Only blocks 6 and 7 are stored.
			require.NoError(c, server.scheduleDeletions([]fragment.Change{{Kind: fragment.Delete, Key: r.Key(), Blocks: fragment.NewBitmap(6, 4)}}, time.Now()))
		}
		require.Equal(c, storedBytes-2*format.SealedBlockSize, server.getUsage(0).StoredBytes)
	})
}
