package storage

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// restartWithHangs restarts s0 on a disk that blocks every operation on a path for which isHung returns true.
func (c *testCluster) restartWithHangs(isHung func(path string) bool) *Server {
	disk := c.crashServer("s0")
	config := c.getServerConfig("s0", disk)
	config.FS = errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		for isHung(operation.Path) {
			time.Sleep(100 * time.Millisecond)
		}
		return nil
	}))
	server, err := Start(config)
	require.NoError(c, err)
	c.servers["s0"], c.disks["s0"] = server, disk
	return server
}

func TestHungDriveIsRepairedOnOthersAndUsedAgain(t *testing.T) {
	for name, writeDuration := range map[string]time.Duration{"busy": 8 * time.Second, "idle": 0} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 3, useFourDrives, func(c *testCluster) {
				var isHung atomic.Bool
				defer isHung.Store(false)
				server := c.restartWithHangs(func(path string) bool { return isHung.Load() && strings.HasPrefix(path, "/a") })
				w := c.newWorkload(1)
				w.writeFor(5 * time.Second)
				w.requireConvergence()
				epoch := c.getPlacement().Epoch

				isHung.Store(true)
				if w.writeFor(writeDuration); writeDuration == 0 {
					time.Sleep(35 * time.Second)
				}
				require.Error(c, server.store.ListDrives()[0].Err)
				w.writeFor(5 * time.Second)
				w.requireConvergence() // The server repairs and deletes without the drive.
				time.Sleep(time.Minute)
				c.waitForGroupCounts(0, 3, 3, 2)
				require.Equal(c, epoch, c.getPlacement().Epoch, "the server counted as down")

				isHung.Store(false)
				c.waitForGroupCounts(2, 2, 2, 2)
				w.writeFor(2 * time.Second)
				w.requireConvergence()
				require.Empty(c, c.getStatus().Warnings)
			})
		})
	}
}

func TestPauseOfAllDrivesFailsNone(t *testing.T) {
	runCluster(t, 3, useFourDrives, func(c *testCluster) {
		var isHung atomic.Bool
		defer isHung.Store(false)
		server := c.restartWithHangs(func(string) bool { return isHung.Load() })
		w := c.newWorkload(1)
		w.requireConvergence()
		isHung.Store(true)
		w.writeFor(15 * time.Second)
		require.True(c, c.getPlacement().Servers[0].Down)
		isHung.Store(false)
		w.writeFor(3 * time.Second)
		require.False(c, server.store.HasFailedDrive())
		w.requireConvergence()
	})
}

func TestServerStartsAndStopsBesideHungDrive(t *testing.T) {
	runCluster(t, 3, useFourDrives, func(c *testCluster) {
		w := c.newWorkload(1)
		w.writeFor(2 * time.Second)
		var isHung atomic.Bool
		isHung.Store(true)
		server := c.restartWithHangs(func(path string) bool { return isHung.Load() && strings.HasPrefix(path, "/a") })
		w.requireConvergence()
		require.NoError(c, server.Close())
		isHung.Store(false)
		time.Sleep(time.Second) // The abandoned operations return.
	})
}
