package storage

import (
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// throttledFS makes each write to the log take as long as at bytesPerSecond.
type throttledFS struct {
	vfs.FS
	bytesPerSecond int
}

type throttledFile struct {
	vfs.File
	bytesPerSecond int
}

func (f throttledFS) Unwrap() vfs.FS { return f.FS }

func (f throttledFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.OpenReadWrite(name, category, options...)
	if err != nil || !strings.Contains(name, "/log/") {
		return file, err
	}
	return throttledFile{file, f.bytesPerSecond}, nil
}

func (f throttledFile) WriteAt(data []byte, offset int64) (int, error) {
	time.Sleep(time.Duration(len(data)) * time.Second / time.Duration(f.bytesPerSecond))
	return f.File.WriteAt(data, offset)
}

func (c *testCluster) restartOnSlowDisk(name string, bytesPerSecond int) {
	disk := c.crashServer(name)
	config := c.getServerConfig(name, disk)
	config.FS = throttledFS{disk, bytesPerSecond}
	server, err := Start(config)
	require.NoError(c, err)
	c.servers[name] = server
}

func TestRepeatedLargePutsTakeNoTurnsOfTheirSession(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) { c.storageConfig.SegmentSize = 64 << 20 }, func(c *testCluster) {
		const bytesPerSecond, largeBlockCount, putCount = 1 << 20, 64, 24
		c.restartOnSlowDisk("s0", bytesPerSecond)
		file := c.createFile(1)
		c.waitUntilHealthy()
		otherSession := mustCall(c, format.ClusterGroup, wire.OpenSession, &wire.SessionRequest{}).Id

		var puts, otherPuts sync.WaitGroup
		for index := range uint64(putCount) {
			repeated, other := c.newPut(file, 2*index*largeBlockCount, largeBlockCount), c.newPut(file, (2*index+1)*largeBlockCount, largeBlockCount)
			other.Operation.Session = otherSession
			for range 3 {
				puts.Go(func() {
					assert.NoError(c, c.sendPut(repeated, "s0"))
					storedTime := time.Now()
					assert.NoError(c, c.sendPut(repeated, "s0"))
					assert.Less(c, time.Since(storedTime), 100*time.Millisecond, "a put of stored blocks does not wait")
				})
			}
			otherPuts.Go(func() { assert.NoError(c, c.sendPut(other, "s0")) })
			time.Sleep(time.Millisecond)
		}
		otherPuts.Wait()
		otherEndTime := time.Now()
		puts.Wait()
		require.Less(c, time.Since(otherEndTime), 2*time.Second, "both sessions have the same bytes to write, and take turns")
	})
}

func TestSmallPutsOvertakeLargeOnesOnSlowDisk(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) { c.storageConfig.SegmentSize = 64 << 20 }, func(c *testCluster) {
		// The writer sends 4 MiB/s, and gets its quorum from the other two servers.
		const bytesPerSecond, largeBlockCount, putInterval, putCount = 1 << 20, 64, time.Second / 16, 64
		c.restartOnSlowDisk("s0", bytesPerSecond)
		file := c.createFile(1)
		c.waitUntilHealthy()

		var smallPuts sync.WaitGroup
		for index := range uint64(putCount) {
			c.writeBlocks(file, index*largeBlockCount, largeBlockCount)
			put := c.newPut(file, 3*format.StripeBlocks+index, 1)
			smallPuts.Go(func() {
				start := time.Now()
				assert.NoError(c, c.sendPut(put, "s0"))
				assert.Less(c, time.Since(start), 3*time.Second, "a small put waits for two batches of about 1 MiB")
			})
			time.Sleep(putInterval)
		}
		smallPuts.Wait()
		c.waitUntilHealthy()
		report := c.runFsck()
		require.EqualValues(c, 1+putCount*largeBlockCount, report.BlockCount)
		require.Zero(c, report.UnderReplicatedBlockCount)
	})
}
