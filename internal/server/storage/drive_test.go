package storage

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/badsector"
)

func useFourDrives(c *testCluster) { c.storageConfig.Directories = []string{"/a", "/b", "/c", "/d"} }

// waitForGroupCounts waits until the drives of s0 have the given numbers of groups.
func (c *testCluster) waitForGroupCounts(expected ...uint32) {
	c.Helper()
	c.waitForStatus(func(status *wire.ClusterStatus) bool {
		return slices.EqualFunc(findNode(status, "s0").Drives, expected, func(drive *wire.DriveStatus, count uint32) bool { return drive.GroupCount == count })
	})
}

func TestFailedDriveIsRepairedOnOthersAndReplacementIsFilled(t *testing.T) {
	runCluster(t, 3, useFourDrives, func(c *testCluster) {
		var hasFailed atomic.Bool
		disk := c.crashServer("s0")
		config := c.getServerConfig("s0", disk)
		config.FS = errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if hasFailed.Load() && strings.HasPrefix(operation.Path, "/a") {
				return syscall.EIO
			}
			return nil
		}))
		server, err := Start(config)
		require.NoError(c, err)
		c.servers["s0"], c.disks["s0"] = server, disk
		w := c.newWorkload(1)
		w.writeFor(10 * time.Second)
		w.requireConvergence()
		listedCount := server.listedGroupCount.Load()

		hasFailed.Store(true)
		w.writeFor(5 * time.Second)
		w.requireConvergence()
		require.Empty(c, server.Failed())
		require.LessOrEqual(c, server.listedGroupCount.Load()-listedCount, uint64(testGroupCount/4), "groups of other drives were listed")
		require.Contains(c, strings.Join(c.getStatus().Warnings, ""), "drive /a of s0 has failed")

		hasFailed.Store(false)
		time.Sleep(time.Minute)
		c.waitForGroupCounts(0, 3, 3, 2) // A drive that has failed once is not trusted again.

		require.NoError(c, errors.Join(disk.RemoveAll("/a"), disk.MkdirAll("/a", 0o700)))
		w.writeFor(10 * time.Second)
		c.waitForGroupCounts(2, 2, 2, 2)
		w.requireConvergence()
		require.Empty(c, c.getStatus().Warnings)
		require.NotZero(c, server.store.ListDrives()[0].LiveBytes)

		c.startServer("s0", c.crashServer("s0"))
		w.requireConvergence()
	})
}

func TestOldDriveLosesItsGarbageAndSuppliesOnlyCopy(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) { c.storageConfig.Directories = []string{"/a", "/b"} }, func(c *testCluster) {
		w := c.newWorkload(1)
		w.writeFor(10 * time.Second)
		w.requireConvergence()
		require.NoError(c, c.disks["s0"].Rename("/b", "/removed"))
		c.waitForGroupCounts(testGroupCount, 0)
		w.writeFor(5 * time.Second)
		require.NoError(c, c.disks["s0"].Rename("/removed", "/b"))
		c.waitForGroupCounts(testGroupCount/2, testGroupCount/2)
		w.requireConvergence()

		c.crashServer("s1")
		c.crashServer("s2")
		require.NoError(c, c.disks["s0"].Rename("/b", "/removed"))
		c.waitForGroupCounts(testGroupCount, 0)
		c.startServer("s1", nil)
		c.startServer("s2", nil)
		time.Sleep(10 * time.Second)
		require.False(c, c.getStatus().Healthy)
		require.NotEmpty(c, c.runFsck().Unreadable)
		require.NoError(c, c.disks["s0"].Rename("/removed", "/b"))
		w.requireConvergence()
	})
}

// gatedNetwork dials only once opened is closed.
type gatedNetwork struct {
	rpc.Network
	opened <-chan struct{}
}

func (n gatedNetwork) Dial(ctx context.Context, address string) (rpc.Conn, error) {
	<-n.opened
	return n.Network.Dial(ctx, address)
}

func TestAddedDrivesAreFilledWithoutPeers(t *testing.T) {
	runCluster(t, 3, nil, func(c *testCluster) {
		w := c.newWorkload(1)
		w.writeFor(10 * time.Second)
		w.requireConvergence()
		c.crashServer("s1")
		c.crashServer("s2")
		c.storageConfig.Directories = []string{"/storage", "/b", "/c", "/d"}
		c.storageConfig.RepairBytesPerSecond = 16 << 10
		for range 4 {
			// Without the limiter's burst, the next crash interrupts the moves. They start after the first heartbeat.
			disk := c.crashServer("s0")
			config, isBurstUsed := c.getServerConfig("s0", disk), make(chan struct{})
			config.Network = gatedNetwork{config.Network, isBurstUsed}
			server, err := Start(config)
			require.NoError(c, err)
			c.servers["s0"], c.disks["s0"] = server, disk
			hadBurst := server.fetchRate.AllowN(time.Now(), maxFragmentSize)
			close(isBurstUsed)
			require.True(c, hadBurst)
			time.Sleep(5 * time.Second)
		}
		c.waitForGroupCounts(2, 2, 2, 2)
		c.startServer("s1", nil)
		c.startServer("s2", nil)
		w.requireConvergence()
	})
}

func TestMoveWaitsForOnlyCopyOnRemovedDrive(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) { c.storageConfig.Directories = []string{"/a", "/b"} }, func(c *testCluster) {
		w := c.newWorkload(1)
		w.writeFor(5 * time.Second)
		w.requireConvergence()
		c.crashServer("s1")
		c.crashServer("s2")
		require.NoError(c, c.disks["s0"].Rename("/b", "/removed"))
		c.waitForGroupCounts(testGroupCount, 0)
		for _, name := range []string{"s1", "s2", "s3"} {
			c.startServer(name, nil)
		}
		time.Sleep(2 * time.Second)
		c.drainServer("s0", false)
		time.Sleep(time.Minute)
		require.NoError(c, c.disks["s0"].Rename("/removed", "/b"))
		w.requireConvergence()
	})
}

func TestDriveWithUnreadableIndexPageReturnsByItself(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) { c.storageConfig.Directories = []string{"/a", "/b"} }, func(c *testCluster) {
		w := c.newWorkload(1)
		w.writeFor(2 * time.Second)
		time.Sleep(15 * time.Second)
		var sectors badsector.Set
		disk := c.crashServer("s0")
		config := c.getServerConfig("s0", disk)
		config.FS, config.CacheBytes = sectors.Wrap(disk), 4<<10 // Every lookup reads a table.
		server, err := Start(config)
		require.NoError(c, err)
		c.servers["s0"], c.disks["s0"] = server, disk
		names, err := disk.List("/a/fragments/index")
		require.NoError(c, err)
		for _, name := range names {
			if strings.HasSuffix(name, ".sst") {
				sectors.Damage("/a/fragments/index/"+name, 0, 1)
			}
		}
		require.Error(c, server.store.Scrub(c.newContext()))
		c.waitForGroupCounts(0, testGroupCount)
		c.waitForGroupCounts(testGroupCount/2, testGroupCount/2)
		w.requireConvergence()
	})
}
