package storage

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/placement"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/longtest"
)

// fillGroups writes blockCount blocks to each group, in equal fragments of one file, and returns the number of blocks.
func (c *testCluster) fillGroups(blockCount uint32) (totalCount int) {
	isFilled := map[uint32]bool{}
	for index := byte(0); len(isFilled) < testGroupCount; index++ {
		file := c.createFile(index)
		totalCount++
		if group := format.GetPlacementGroup(file, 0, testGroupCount); !isFilled[group] {
			isFilled[group] = true
			for first, count := range format.SplitRange(0, uint64(blockCount), 8) {
				c.writeBlocks(file, first, uint32(count))
			}
			totalCount += int(blockCount)
		}
	}
	return totalCount
}

func hasFullServer(status *wire.ClusterStatus) bool {
	return slices.ContainsFunc(status.Nodes, func(node *wire.NodeStatus) bool { return placement.IsFull(node.Usage) })
}

func TestNearlyFullClusterRecoversFromEviction(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	runCluster(t, 4, func(c *testCluster) { c.storageConfig.CapacityBytes = 24 << 20 }, func(c *testCluster) {
		blockCount := c.fillGroups(700)
		disk := c.crashServer("s0")
		time.Sleep(3 * evictionDelay)
		require.False(c, hasFullServer(c.getStatus()))
		c.startServer("s0", disk)
		c.requireBlockCount(blockCount)
	})
}

func TestReplacedDriveIsUsedWhileGroupsAreUnreconciled(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) { c.storageConfig.Directories = []string{"/a", "/b"} }, func(c *testCluster) {
		w := c.newWorkload(1)
		w.writeFor(2 * time.Second)
		require.NoError(c, c.disks["s0"].RemoveAll("/b"))
		c.waitForGroupCounts(testGroupCount, 0)
		// A pass that never ends stands for the puts that a full drive keeps refusing.
		groups := c.servers["s0"].groups
		groups.mutex.Lock()
		groups.states[0].gapCount, groups.states[0].running = 1<<20, true
		groups.mutex.Unlock()
		require.NoError(c, c.disks["s0"].MkdirAll("/b", 0o700))
		c.waitForGroupCounts(testGroupCount/2, testGroupCount/2)
		require.False(c, groups.getStatus(0).Reconciled)
	})
}

func TestServerInCrashLoopIsEvicted(t *testing.T) {
	runCluster(t, 4, nil, func(c *testCluster) {
		w := c.newWorkload(1)
		w.writeFor(2 * time.Second)
		for restartCount := range 20 {
			disk := c.crashServer("s0")
			time.Sleep(2 * time.Second)
			c.startServer("s0", disk)
			time.Sleep(200 * time.Millisecond)
			if restartCount == 7 {
				require.False(c, c.getPlacement().Servers[0].Evicted, "evicted before the eviction delay")
			}
		}
		require.Zero(c, findNode(c.getStatus(), "s0").GroupCount)
		w.requireConvergence()
		require.NotZero(c, findNode(c.getStatus(), "s0").GroupCount)
	})
}

func TestCapacityIsLimitedByServerThatFillsFirst(t *testing.T) {
	const smallCapacityBytes = 24 << 20
	runCluster(t, 3, func(c *testCluster) { c.storageConfig.CapacityBytes = smallCapacityBytes }, func(c *testCluster) {
		c.storageConfig.CapacityBytes = 1 << 30
		for _, name := range []string{"s3", "s4"} {
			c.startServer(name, vfs.NewCrashableMem())
		}
		c.waitForStatus(func(status *wire.ClusterStatus) bool { // The small servers share the third copies: 3, 3 and 2 groups.
			return status.Healthy && len(status.Nodes) == 6 && findNode(status, "s3").GroupCount+findNode(status, "s4").GroupCount == 2*testGroupCount
		})
		usage := mustCall(c, format.ClusterGroup, wire.GetCapacity, &wire.Empty{})
		require.InEpsilon(c, 3*testGroupCount*findNode(c.getStatus(), "s0").Usage.GetAvailableBytes()/3, usage.CapacityBytes-usage.DiskBytes, 0.05)
	})
}
