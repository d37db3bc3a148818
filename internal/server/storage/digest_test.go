package storage

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/disk"
	"github.com/blindfs/blindfs/internal/verify/longtest"
)

func disableEviction(c *testCluster) { c.metaConfig.Cluster.EvictionDelay = time.Hour }

func TestRestartOnOldDiskReplaysFeedsAndListsNoGroup(t *testing.T) {
	runCluster(t, 3, disableEviction, func(c *testCluster) {
		w := c.newWorkload(1)
		w.writeFor(5 * time.Second)
		time.Sleep(2 * cursorSaveInterval)
		w.writeFor(3 * time.Second)
		oldDisk := c.copyDisk("s0")
		w.writeFor(3 * time.Second)
		c.crashServer("s0")
		w.writeFor(5 * time.Second)
		c.startServer("s0", oldDisk)
		w.writeFor(2 * time.Second)
		w.requireConvergence()
		require.Zero(c, c.servers["s0"].GetListedGroupCount())
	})
}

func (c *testCluster) countMetaRequests(method string) (requestCount uint64) {
	for _, stats := range mustCall(c, format.ClusterGroup, wire.GetMetaStats, &wire.Empty{}).Methods {
		if stats.Name == method {
			for _, count := range stats.LatencyCounts {
				requestCount += count
			}
		}
	}
	return requestCount
}

func TestRestartComparesAllGroupsInOneRequestPerShard(t *testing.T) {
	runCluster(t, 3, disableEviction, func(c *testCluster) {
		w := c.newWorkload(1)
		w.writeFor(time.Second)
		time.Sleep(3 * cursorSaveInterval)
		oldDisk := c.crashServer("s0")
		digestCount, pollCount := c.countMetaRequests("GetGroupDigest"), c.countMetaRequests("ReadChanges")
		c.startServer("s0", oldDisk)
		time.Sleep(5 * time.Second)
		require.EqualValues(c, testShardCount, c.countMetaRequests("GetGroupDigest")-digestCount)
		require.Less(c, c.countMetaRequests("ReadChanges")-pollCount, uint64(testGroupCount))
		require.Zero(c, c.servers["s0"].GetListedGroupCount())
		w.requireConvergence()
	})
}

// The overwrite leaves the number of blocks unchanged, and no replay reveals it.
func TestWrongCursorsCostOnlyListingsOfDifferingGroups(t *testing.T) {
	for name, content := range map[string]string{"ahead": `{"1": 9000, "2": 9000}`, "damaged": "\x00"} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 3, disableEviction, func(c *testCluster) {
				for index := range byte(testGroupCount) {
					c.writeBlocks(c.createFile(index), 0, 2)
				}
				time.Sleep(cursorSaveInterval)
				require.Len(c, c.servers["s0"].store.GetGroupStats(), testGroupCount)
				oldDisk := c.crashServer("s0")
				c.writeBlocks(format.FileID{0: 1}, 1, 1)
				require.NoError(c, disk.WriteFile(oldDisk, c.storageConfig.Directories[0], cursorFileName, []byte(content)))
				c.startServer("s0", oldDisk)
				c.requireBlockCount(3 * testGroupCount)
				require.EqualValues(c, 1, c.servers["s0"].GetListedGroupCount())
			})
		})
	}
}

// Files of both shards share a group, whose fragments fill several pages and split windows between them.
func TestListingFindsDifferencesOnEveryPage(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	const blocksPerFile = 700
	runCluster(t, 3, disableEviction, func(c *testCluster) {
		var files []format.FileID
		for candidate := 1; len(files) < 4; candidate++ {
			file := format.FileID{0: byte(len(files) + 1), 7: byte(candidate), 15: byte(candidate / 3)}
			if format.GetPlacementGroup(file, 0, testGroupCount) == 0 && int(getShard(&wire.FragmentRange{File: file[:]})) == 1+len(files)%2 {
				files = append(files, file)
			}
		}
		for _, file := range files {
			c.writeBlocks(file, edgeIndex, 1)
			for index := range uint64(blocksPerFile) {
				c.writeBlocks(file, index, 1)
			}
		}
		time.Sleep(cursorSaveInterval)
		oldDisk := c.crashServer("s0")
		for _, file := range files {
			for index := uint64(0); index < blocksPerFile; index += 29 {
				c.writeBlocks(file, index, 1)
			}
		}
		require.NoError(c, oldDisk.Remove(oldDisk.PathJoin(c.storageConfig.Directories[0], cursorFileName)))
		c.startServer("s0", oldDisk)
		c.requireBlockCount(len(files) * (blocksPerFile + 1))
	})
}
