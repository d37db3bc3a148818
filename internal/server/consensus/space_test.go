package consensus

import (
	"encoding/binary"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/server/kv"
)

// sumFileSizes returns the size and number of the files with suffix in a directory of s.
func sumFileSizes(t *testing.T, s *testServer, directoryName, suffix string) (byteCount int64, fileCount int) {
	names, err := s.disk.List(path.Join(testDirectory, directoryName))
	require.NoError(t, err)
	for _, name := range names {
		if info, err := s.disk.Stat(path.Join(testDirectory, directoryName, name)); err == nil && strings.HasSuffix(name, suffix) {
			byteCount, fileCount = byteCount+info.Size(), fileCount+1
		}
	}
	return byteCount, fileCount
}

func TestStartOnFullDiskReleasesSparesAndWaits(t *testing.T) {
	runCluster(t, clusterOptions{serverCount: 1}, func(t *testing.T, c *testCluster) {
		s, commands := c.servers[0], makeCommands(20, 4<<10)
		c.commit(commands...)
		time.Sleep(time.Second)
		c.crash(s)
		_, spareCount := sumFileSizes(t, s, logDirectoryName, ".spare")
		require.Positive(t, spareCount)
		s.isDiskFull.Store(true)
		time.AfterFunc(10*time.Second, func() {
			_, spareCount = sumFileSizes(t, s, logDirectoryName, ".spare")
			s.isDiskFull.Store(false)
		})
		c.start(s)
		require.Zero(t, spareCount)
		c.requireList(c.servers, commands...)
	})
}

func TestLowDiskFreesDeletedKeysWithoutFurtherWrites(t *testing.T) {
	runCluster(t, clusterOptions{serverCount: 1}, func(t *testing.T, c *testCluster) {
		const keyCount, valueSize = 20, 10_000
		s := c.servers[0]
		database := s.node.Load().database
		updateKeys := func(update func(w kv.Writer, key []byte)) {
			require.NoError(t, database.Store(9).Update(1, 1, func(w kv.Writer) {
				for index := range uint64(keyCount) {
					update(w, binary.BigEndian.AppendUint64(nil, index))
				}
			}))
		}
		updateKeys(func(w kv.Writer, key []byte) { w.Set(key, slices.Repeat(key, valueSize/len(key))) })
		require.NoError(t, database.Persist())
		time.Sleep(20 * time.Second)
		tableBytes, _ := sumFileSizes(t, s, stateDirectoryName, ".sst")
		require.Greater(t, tableBytes, int64(keyCount*valueSize))
		s.diskUsage.Store(&vfs.DiskUsage{TotalBytes: 1 << 20})
		updateKeys(kv.Writer.Delete)
		time.Sleep(20 * time.Second)
		tableBytes, _ = sumFileSizes(t, s, stateDirectoryName, ".sst")
		require.Less(t, tableBytes, int64(keyCount*valueSize/4))
	})
}
