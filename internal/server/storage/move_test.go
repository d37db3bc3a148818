package storage

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/admin/fsck"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

func findNode(status *wire.ClusterStatus, name string) *wire.NodeStatus {
	return status.Nodes[slices.IndexFunc(status.Nodes, func(node *wire.NodeStatus) bool { return node.Name == name })]
}

func (c *testCluster) waitUntilEmptied(name string) *wire.ClusterStatus {
	c.Helper()
	return c.waitForStatus(func(status *wire.ClusterStatus) bool { return findNode(status, name).GroupCount == 0 })
}

func TestLostServerIsReplacedAndUsedAgain(t *testing.T) {
	runCluster(t, 4, nil, func(c *testCluster) {
		w := c.newWorkload(1)
		w.writeFor(3 * time.Second)
		disk := c.crashServer("s0")
		w.writeFor(5 * time.Second)
		time.Sleep(evictionDelay - 5*time.Second)
		status := c.getStatus()
		require.True(c, c.getPlacement().Servers[0].Down)
		require.EqualValues(c, 6, findNode(status, "s0").GroupCount, "groups moved before the eviction delay")
		require.NotZero(c, status.UnderReplicatedFragments)

		status = c.waitUntilEmptied("s0")
		require.False(c, status.Healthy)
		require.Zero(c, status.UnderReplicatedFragments)
		require.Zero(c, c.runFsck().UnderReplicatedBlockCount)

		c.startServer("s0", disk)
		w.writeFor(3 * time.Second)
		w.requireConvergence()
		require.EqualValues(c, 6, findNode(c.getStatus(), "s0").GroupCount)
	})
}

func TestAllServersAreReplacedUnderLoad(t *testing.T) {
	runCluster(t, 3, nil, func(c *testCluster) {
		w := c.newWorkload(2)
		w.writeFor(2 * time.Second)
		for _, name := range []string{"s3", "s4", "s5"} {
			c.startServer(name, nil)
		}
		w.writeFor(time.Second)
		for _, name := range []string{"s0", "s1", "s2"} {
			c.drainServer(name, false)
		}
		w.writeFor(5 * time.Second)
		w.requireConvergence()
		for _, name := range []string{"s0", "s1", "s2"} {
			require.Zero(c, c.servers[name].store.GetStats().LiveBytes)
			c.crashServer(name)
		}
		w.requireConvergence()
	})
}

func TestMoveSurvivesLossOfItsTarget(t *testing.T) {
	runCluster(t, 3, nil, func(c *testCluster) {
		w := c.newWorkload(3)
		w.writeFor(3 * time.Second)
		c.net.Partition([]string{"s3"}, []string{"s0", "s1", "s2"})
		c.startServer("s3", nil)
		w.writeFor(time.Second)
		c.drainServer("s0", false)
		w.writeFor(3 * time.Second)
		c.crashServer("s3")
		time.Sleep(10 * time.Second)
		require.NotZero(c, c.getStatus().MovingGroups)
		require.NotZero(c, c.servers["s0"].store.GetStats().LiveBytes)
		require.Zero(c, c.runFsck().UnreadableBlockCount)

		c.startServer("s4", nil)
		c.waitUntilEmptied("s3")
		c.drainServer("s3", false)
		w.requireConvergence()
		require.Zero(c, c.servers["s0"].store.GetStats().LiveBytes)
	})
}

func TestMoveWaitsForOnlyCopy(t *testing.T) {
	runCluster(t, 4, nil, func(c *testCluster) {
		put := c.newPut(c.createFile(0), 0, 1)
		servers := c.listServers(put.Range)
		c.putOn(put, servers[0], servers[1])
		disk := c.crashServer(servers[0])
		c.crashServer(servers[1])
		require.NoError(c, c.commitPut(put))
		c.startServer(servers[1], nil)

		time.Sleep(2 * evictionDelay)
		require.NotContains(c, c.listServers(put.Range), servers[0])
		require.NotZero(c, c.getStatus().MovingGroups)
		_, err := fsck.Check(c.newContext(), c.pool, c.meta, fsck.Options{OutageTimeout: time.Second})
		require.ErrorIs(c, err, errcode.Unavailable)
		require.ErrorContains(c, err, "storage servers "+servers[0]+" do not answer, and no other has a good copy")
		c.startServer(servers[0], disk)
		c.requireBlockCount(2)
	})
}

// A server that a group has left returns with a disk from before the move. A client with the old
// map must not be able to use it toward a quorum, nor commit what it put before the move.
func TestTrapOldDiskForgetsFence(t *testing.T) {
	runCluster(t, 4, nil, func(c *testCluster) {
		file := c.createFile(0)
		before, after := c.newPut(file, 0, 1), c.newPut(file, 1, 1)
		servers := c.listServers(before.Range)
		source := servers[0]
		c.putOn(before, source, servers[1])
		oldDisk := c.copyDisk(source)
		c.drainServer(source, false)
		c.waitUntilEmptied(source)

		c.crashServer(source)
		c.net.Partition([]string{source}, []string{"meta"})
		c.startServer(source, oldDisk)
		time.Sleep(time.Second)
		require.ErrorIs(c, c.sendPut(after, source), errcode.Unavailable)
		require.ErrorIs(c, c.commitPut(before), errcode.StalePlacement)
		c.net.Heal()
		require.ErrorIs(c, c.sendPut(after, source), errcode.StalePlacement)
	})
}

// The shards copy the map late, so a fragment on the old servers can commit after the move has begun.
func TestMoveWaitsForFence(t *testing.T) {
	configure := func(c *testCluster) { c.metaConfig.PollInterval = 30 * time.Second }
	runCluster(t, 4, configure, func(c *testCluster) {
		put := c.newPut(c.createFile(0), 0, 1)
		servers := c.listServers(put.Range)
		c.putOn(put, servers[0], servers[1])
		c.drainServer(servers[0], false)
		time.Sleep(10 * time.Second)
		c.crashServer(servers[1])
		c.startServer(servers[1], nil)
		require.NoError(c, c.commitPut(put))
		c.requireBlockCount(2)
	})
}

func TestMoveToFullDiskKeepsSource(t *testing.T) {
	runCluster(t, 3, nil, func(c *testCluster) {
		file := c.createFile(0)
		for window := range uint64(4) {
			c.writeBlocks(file, window*format.FragmentBlocks, format.FragmentBlocks)
		}
		c.storageConfig.CapacityBytes = 3 << 20
		c.startServer("s3", nil)
		time.Sleep(time.Second)
		c.drainServer("s0", false)
		time.Sleep(time.Minute)
		require.NotZero(c, c.getStatus().MovingGroups)
		require.Zero(c, c.runFsck().UnderReplicatedBlockCount)

		c.drainServer("s0", true)
		c.drainServer("s3", false)
		c.requireBlockCount(4*format.FragmentBlocks + 1)
	})
}
