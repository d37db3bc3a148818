package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// X is on two holders. One fails, and the other restarts with a disk from before the group was added.
func TestOldDiskDoesNotMakeAddedGroupNew(t *testing.T) {
	runCluster(t, sevenServers, func(t *testing.T, c *testCluster) {
		holders := c.servers[4:]
		time.Sleep(5 * time.Second)
		disk := c.copyDisk(holders[1])
		c.crash(holders[2])
		c.waitUntil("the group is added", func() bool {
			return c.updateTopology(func(next *wire.Topology) {
				next.Groups = append(next.Groups[:2], &wire.Assignment{Servers: listServerNames(holders), Founders: listServerNames(holders)})
			})
		})
		require.NoError(t, proposeWithTimeout(c.waitForLeader(holders[:2], 2).getGroup(2), "X"))
		c.crash(holders[0])
		c.restartWithDisk(holders[1], disk)
		c.start(holders[2])
		time.Sleep(30 * time.Second)
		require.True(t, findLeader(holders[1:], 2) == nil, "a server without X leads")
	})
}
