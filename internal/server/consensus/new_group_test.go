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

// The first holders have deleted their replicas, so their empty logs do not show that the group has X.
func TestDeletedReplicasDoNotMakeAddedGroupNew(t *testing.T) {
	runCluster(t, clusterOptions{serverCount: 9, replicaCount: 3, groupCount: 1}, func(t *testing.T, c *testCluster) {
		others := c.servers[3:] // They do not vote in group 0.
		founders, successors := others[:3], others[3:]
		time.Sleep(5 * time.Second)
		c.waitUntil("the group is added", func() bool {
			return c.updateTopology(func(next *wire.Topology) {
				next.Groups = append(next.Groups[:1], &wire.Assignment{Servers: listServerNames(founders), Founders: listServerNames(founders)})
			})
		})
		c.commitToShard("X")
		c.startMove(1, successors)
		c.finishMoves()
		c.requireShard(successors, "X")
		c.crash(successors...)
		c.startMove(1, founders)
		time.Sleep(30 * time.Second)
		require.True(t, findLeader(founders, 1) == nil, "a server without X leads")
	})
}
