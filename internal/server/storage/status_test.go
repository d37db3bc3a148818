package storage

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/format"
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
