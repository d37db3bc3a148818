package storage

import (
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestServerWithHungDiskIsEvictedAndUsedAgain(t *testing.T) {
	runCluster(t, 4, nil, func(c *testCluster) {
		var isHung atomic.Bool
		defer isHung.Store(false)
		disk := c.crashServer("s0")
		config := c.getServerConfig("s0", disk)
		config.FS = &hangingFS{FS: disk, isHung: &isHung}
		server, err := Start(config)
		require.NoError(c, err)
		c.servers["s0"] = server
		w := c.newWorkload(1)
		w.writeFor(2 * server.config.DiskTimeout)
		c.waitUntilHealthy()
		require.False(c, c.getPlacement().Servers[0].Down)

		isHung.Store(true)
		w.writeFor(15 * time.Second)
		require.True(c, c.getPlacement().Servers[0].Down)
		status := c.getStatus()
		require.NotZero(c, status.UnderReplicatedFragments)
		require.Contains(c, findNode(status, "s0").Problem, "its disk has held a put")
		c.waitUntilEmptied("s0")
		require.Zero(c, c.runFsck().UnderReplicatedBlockCount)

		isHung.Store(false)
		w.writeFor(3 * time.Second)
		w.requireConvergence()
		require.EqualValues(c, 6, findNode(c.getStatus(), "s0").GroupCount)
	})
}

func TestStatusReportsFullDisk(t *testing.T) {
	runCluster(t, 4, nil, func(c *testCluster) {
		var isFull atomic.Bool
		defer isFull.Store(false)
		disk := c.crashServer("s0")
		config := c.getServerConfig("s0", disk)
		config.FS = fullFS{isFull: &isFull, FS: errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if isFull.Load() && (operation.Kind == errorfs.OpFileWrite || operation.Kind == errorfs.OpFileWriteAt) {
				return syscall.ENOSPC
			}
			return nil
		}))}
		server, err := Start(config)
		require.NoError(c, err)
		c.servers["s0"] = server
		w := c.newWorkload(1)
		w.writeFor(time.Second)
		c.waitUntilHealthy()

		isFull.Store(true)
		w.writeFor(15 * time.Second)
		status := c.getStatus()
		require.False(c, status.Healthy)
		require.True(c, findNode(status, "s0").Up)
		require.Equal(c, "its disk is full", findNode(status, "s0").Problem)

		isFull.Store(false)
		w.requireConvergence()
	})
}

// fullFS reports no available space while isFull is set.
type fullFS struct {
	vfs.FS
	isFull *atomic.Bool
}

func (f fullFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	if f.isFull.Load() {
		return vfs.DiskUsage{TotalBytes: 1 << 30}, nil
	}
	return vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: 1 << 30}, nil
}

// hangingFS blocks the data syncs of the log's files while isHung is set.
type hangingFS struct {
	vfs.FS
	isHung *atomic.Bool
}

func (f *hangingFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.OpenReadWrite(name, category, options...)
	if err != nil {
		return nil, err
	}
	return errorfs.WrapFile(file, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		for operation.Kind == errorfs.OpFileSyncData && f.isHung.Load() {
			time.Sleep(100 * time.Millisecond)
		}
		return nil
	})), nil
}
