package consensus

import (
	"path"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

// runOutage calls test after the last of five servers has missed commands that are no longer in memory.
func runOutage(t *testing.T, test func(t *testing.T, c *testCluster, absent *testServer, commands []string)) {
	runCluster(t, clusterOptions{serverCount: 5, groupCount: 2, retentionBytes: 16 << 10, archiveBytes: 1 << 30}, func(t *testing.T, c *testCluster) {
		absent, commands := c.servers[4], makeCommands(200, 1000)
		c.commit(commands[:50]...)
		time.Sleep(3 * time.Second)
		require.Zero(t, c.measureArchive(c.servers[0]), "no peer lags")
		c.crash(absent)
		c.commit(commands[50:]...)
		time.Sleep(4 * time.Second)
		for _, s := range c.listOthers(absent) {
			require.Greater(t, c.measureArchive(s), int64(150_000))
			g := s.getGroup(0)
			require.True(t, g.checkLocked(func() bool { return len(g.log.slots) < 20 }))
		}
		test(t, c, absent, commands)
	})
}

func (c *testCluster) listArchiveFiles(s *testServer) (paths []string) {
	names, err := s.disk.List(path.Join(testDirectory, archiveDirectoryName))
	require.NoError(c.t, err)
	for _, name := range slices.Sorted(slices.Values(names)) {
		paths = append(paths, path.Join(testDirectory, archiveDirectoryName, name))
	}
	return paths
}

func (c *testCluster) measureArchive(s *testServer) (byteCount int64) {
	for _, path := range c.listArchiveFiles(s) {
		if info, err := s.disk.Stat(path); err == nil {
			byteCount += info.Size()
		}
	}
	return byteCount
}

func (c *testCluster) waitUntilArchivesAreEmpty(servers []*testServer) {
	c.t.Helper()
	for _, s := range servers {
		c.waitUntil("the archive of "+s.name+" is empty", func() bool { return c.measureArchive(s) == 0 })
	}
}

func TestServerCatchesUpFromArchive(t *testing.T) {
	runOutage(t, func(t *testing.T, c *testCluster, absent *testServer, commands []string) {
		c.start(absent)
		c.requireList(c.servers, commands...)
		require.Zero(t, c.snapshotChunkCount.Load())
		c.waitUntilArchivesAreEmpty(c.servers)
	})
}

func TestArchiveSurvivesRestartsAndLeaderChange(t *testing.T) {
	runOutage(t, func(t *testing.T, c *testCluster, absent *testServer, commands []string) {
		for _, s := range c.listOthers(absent) {
			// These span several truncations of the log, and no poll.
			more := makeCommands(20, 5000)
			c.commit(more...)
			commands = append(commands, more...)
			c.crash(s)
			c.start(s)
			c.waitUntilCaughtUp(s)
			time.Sleep(5 * time.Second)
		}
		c.crash(c.waitForLeader(c.servers, 0))
		c.start(absent)
		c.requireList([]*testServer{absent}, commands...)
		require.Zero(t, c.snapshotChunkCount.Load())
	})
}

func TestArchiveYieldsToFullDisk(t *testing.T) {
	runOutage(t, func(t *testing.T, c *testCluster, absent *testServer, commands []string) {
		for _, s := range c.servers {
			s.diskUsage.Store(&vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: 1 << 30 / 10})
		}
		c.waitUntilArchivesAreEmpty(c.listOthers(absent))
		require.NoError(t, c.servers[0].getGroup(0).CheckSpace())
		c.start(absent)
		c.requireList(c.servers, commands...)
		require.Positive(t, c.snapshotChunkCount.Load())
	})
}

func TestDamagedArchiveCostsOnlyASnapshot(t *testing.T) {
	runOutage(t, func(t *testing.T, c *testCluster, absent *testServer, commands []string) {
		leader := c.waitForLeader(c.servers, 0)
		file, err := leader.disk.OpenReadWrite(c.listArchiveFiles(leader)[0], vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.WriteAt([]byte("damage"), 500)
		require.NoError(t, err)
		require.NoError(t, file.Close())
		c.start(absent)
		c.requireList(c.servers, commands...)
		require.Positive(t, c.snapshotChunkCount.Load())
	})
}

func TestSmallStateIsSentInsteadOfLongArchive(t *testing.T) {
	runOutage(t, func(t *testing.T, c *testCluster, absent *testServer, _ []string) {
		c.commit(makeCommands(2*minSnapshotSegments, c.segmentBytes)...)
		time.Sleep(2 * time.Second)
		leader := c.waitForLeader(c.servers, 0).getGroup(0)
		fillStore(t, leader, 10)
		c.start(absent)
		c.waitUntilCaughtUp(absent)
		require.EqualValues(t, 1, c.snapshotChunkCount.Load())
		require.Equal(t, computeChecksum(t, leader), computeChecksum(t, absent.getGroup(0)))
	})
}

// More is committed during the transfer than a leader would keep in memory.
func TestArchiveFollowsSlowSnapshot(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	runOutage(t, func(t *testing.T, c *testCluster, absent *testServer, commands []string) {
		c.network.SetHostFaults(absent.name, simnet.Faults{BytesPerSecond: 1 << 20})
		before, during := makeCommands(30, 100_000), makeCommands(100, 5000)
		c.commit(before...)
		c.restartWithDisk(absent, vfs.NewCrashableMem())
		c.waitUntil("the transfer has started", func() bool { return c.snapshotChunkCount.Load() > 0 })
		c.commit(during...)
		c.requireList(c.servers, slices.Concat(commands, before, during)...)
		require.EqualValues(t, 1+len(before)/2, c.snapshotChunkCount.Load())
	})
}
