package replica_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/peer"
)

// countSlowCalls makes callCount calls at 5 per second, and counts those that take over roundTrip on the virtual clock.
func countSlowCalls(t *testing.T, callCount int, call func() error) (slowCount int) {
	for range callCount {
		start := time.Now()
		require.NoError(t, call())
		if time.Since(start) > roundTrip {
			slowCount++
		}
		time.Sleep(200 * time.Millisecond)
	}
	return slowCount
}

func TestReadsAvoidSlowServerUntilItRecovers(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *fakeCluster) {
		c.storeFragment(0, newBlock(0), 0, 1, 2)
		read := func() error { return c.getBlocks(t, 0) }
		require.Zero(t, countSlowCalls(t, 30, read))

		c.withLock(func() { c.servers[1].getLatency = 40 * time.Millisecond })
		require.LessOrEqual(t, countSlowCalls(t, 500, read), 5)

		c.withLock(func() { c.servers[1].getLatency, c.servers[1].getCount = 0, 0 })
		time.Sleep(peer.MaxSlowPenalty)
		require.Zero(t, countSlowCalls(t, 30, read))
		require.Equal(t, 10, c.getCounts(countGets)[1])
	})
}

func TestSlowThirdCopyKeepsReadsFromItsServer(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *fakeCluster) {
		c.withLock(func() { c.servers[1].putLatency = 40 * time.Millisecond })
		require.Zero(t, countSlowCalls(t, 1, func() error { return c.putFragment(t) }))
		require.Zero(t, countSlowCalls(t, 30, func() error { return c.getBlocks(t, 0) }))
		require.Zero(t, c.getCounts(countGets)[1])
	})
}

func TestSlowServerRarelyForwards(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *fakeCluster) {
		c.enableForwarding(t)
		c.withLock(func() { c.servers[1].putLatency = 40 * time.Millisecond })
		c.hasValidReceipts.Store(true)
		require.LessOrEqual(t, countSlowCalls(t, 500, func() error { return c.putFragment(t) }), 5)
	})
}

func TestReadDoesNotWaitForFirstCallOfReplica(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *fakeCluster) {
		c.storeFragment(0, newBlock(0), 0, 1, 2)
		read := func() error { return c.getBlocks(t, 0) }
		require.NoError(t, read())
		time.Sleep(10 * time.Second)
		require.NoError(t, read())
		require.Equal(t, []int{0, 2, 0, 0, 0}, c.getCounts(countGets), "rare reads share one connection")

		c.withLock(func() {
			c.servers[0].firstGetLatency, c.servers[2].firstGetLatency = 500*time.Millisecond, 500*time.Millisecond
		})
		require.Zero(t, countSlowCalls(t, 3, read))
		require.Equal(t, []int{1, 5, 1, 0, 0}, c.getCounts(countGets))
		require.Zero(t, countSlowCalls(t, 3, read))
		require.Equal(t, []int{2, 6, 2, 0, 0}, c.getCounts(countGets))
	})
}
