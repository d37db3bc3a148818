package storage

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// countRequests returns the number of requests of a method that the metadata server has received.
func (c *testCluster) countRequests(method string) (count uint64) {
	for _, stats := range wire.NewRequestStats(c.metaServer.GetRPCServer()).Methods {
		for _, bucketCount := range stats.LatencyCounts {
			if stats.Name == method {
				count += bucketCount
			}
		}
	}
	return count
}

func TestFeedsCostOneRequestPerMetadataServer(t *testing.T) {
	runCluster(t, 3, nil, func(c *testCluster) {
		w := c.newWorkload(1)
		time.Sleep(5 * time.Second)
		pollCount, watchCount := c.countRequests("ReadChanges"), c.countRequests("WatchFeeds")
		time.Sleep(30 * time.Second)
		require.LessOrEqual(c, c.countRequests("WatchFeeds")-watchCount, uint64(3*11))

		watchCount = c.countRequests("WatchFeeds")
		w.writeFor(10 * time.Second)
		time.Sleep(time.Second)
		require.LessOrEqual(c, c.countRequests("WatchFeeds")-watchCount, uint64(3*23))
		require.Equal(c, pollCount, c.countRequests("ReadChanges"))
		for _, server := range c.servers {
			require.Zero(c, server.store.GetStats().UnconfirmedCount)
		}
		w.requireConvergence()
	})
}
