package mount_test

import (
	"bytes"
	"errors"
	"math/bits"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/blindfs/blindfs/internal/admin/deployment"
	"github.com/blindfs/blindfs/internal/admin/devcluster"
	"github.com/blindfs/blindfs/internal/admin/devcluster/devclustertest"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/verify/longtest"
)

func TestFullDisk(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	// Servers that restart at different moments also free space at different moments.
	for _, restartInterval := range []time.Duration{0, 650 * time.Millisecond} {
		t.Run(restartInterval.String(), func(t *testing.T) { testFullDisk(t, restartInterval) })
	}
}

func testFullDisk(t *testing.T, restartInterval time.Duration) {
	t.Parallel()
	const recordSize = 200000
	f := newFixtureWithOptions(t, devcluster.Options{StorageCount: 3, Layout: deployment.Layout{CapacityBytes: 16 << 20}})
	f.writeFile(f.onA("file"), repeatByte('a', 10000))
	filler, fillerSize := f.openFile(f.onA("filler"), os.O_WRONLY|os.O_CREATE|os.O_APPEND), 0
	for {
		require.Less(f, fillerSize, 32<<20, "storage accepted more than its capacity")
		if _, err := filler.WriteString(repeatByte('f', recordSize)); err != nil {
			require.ErrorIs(f, err, syscall.ENOSPC)
			break
		}
		fillerSize += recordSize
	}
	require.NoError(f, filler.Close())

	// Compaction can free a little space at any time, so the write may succeed.
	expected, file := repeatByte('a', 10000), f.openFile(f.onB("file"), os.O_WRONLY)
	if _, err := file.WriteAt([]byte(repeatByte('b', 1000000)), 100); err == nil {
		expected = expected[:100] + repeatByte('b', 1000000)
	} else {
		require.ErrorIs(f, err, syscall.ENOSPC)
	}
	f.requireContents("file", expected)
	require.NoError(f, file.Truncate(5000))

	require.NoError(f, f.cluster.KillAll())
	var restarts errgroup.Group
	for index, node := range f.cluster.Nodes() {
		restarts.Go(func() error {
			time.Sleep(time.Duration(index) * restartInterval)
			return f.cluster.Restart(f.Context(), node.ID)
		})
	}
	require.NoError(f, restarts.Wait())
	f.requireContents("file", expected[:5000])
	f.requireContents("filler", repeatByte('f', fillerSize))

	require.NoError(f, os.Remove(f.onB("filler")))
	waitUntil(f.T, "writes resume", func() bool {
		_, err := file.WriteAt([]byte(repeatByte('c', 1000000)), 5000)
		require.True(f, err == nil || errors.Is(err, syscall.ENOSPC), "unexpected error %v", err)
		return err == nil
	})
	f.requireContents("file", expected[:5000]+repeatByte('c', 1000000))
}

func TestDamagedBlock(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	f := newFixtureWithOptions(t, devcluster.Options{StorageCount: 3})
	for name, damage := range map[string]func(block []byte){
		"FlippedBit": func(block []byte) { block[100] ^= 1 },
		"Zeroed":     func(block []byte) { clear(block) },
	} {
		f.runCase(name, func(f *fixture) { testDamagedBlock(f, damage) })
	}
}

const damagedFileBlocks = 5

func testDamagedBlock(f *fixture, damage func(block []byte)) {
	const size = damagedFileBlocks*format.BlockSize - 1
	f.writeFile(f.onA("file"), repeatByte('a', size))
	infos, err := devclustertest.OpenVolume(f.T, f.cluster).Resolve(f.Context(), []string{f.directory, "file"})
	require.NoError(f, err)
	for _, node := range f.cluster.StorageNodes() {
		waitUntil(f.T, "every server has the block", func() bool { return f.findSecondBlock(node, infos[1].ID, nil) })
	}
	// No server may repair its copy from one that is not yet damaged.
	resume := f.pauseNodes(f.cluster.StorageNodes())
	for _, node := range f.cluster.StorageNodes() {
		require.True(f, f.findSecondBlock(node, infos[1].ID, damage))
	}
	resume()

	file, buffer := f.openFile(f.onB("file"), os.O_RDWR), make([]byte, format.BlockSize-1)
	for index := range int64(damagedFileBlocks) {
		if _, err := file.ReadAt(buffer, index*format.BlockSize); index == 1 {
			require.ErrorIs(f, err, syscall.EIO)
		} else {
			require.NoError(f, err)
			require.Equal(f, repeatByte('a', len(buffer)), string(buffer))
		}
	}
	_, err = file.WriteAt([]byte("partial"), format.BlockSize)
	require.ErrorIs(f, err, syscall.EIO)
	f.writeAt(file, repeatByte('b', format.BlockSize), format.BlockSize)
	f.requireContents("file", repeatByte('a', format.BlockSize)+repeatByte('b', format.BlockSize)+repeatByte('a', size-2*format.BlockSize))
}

// findSecondBlock searches a server's log for block 1 of a file, and applies damage to it unless that
// is nil. docs/storage-format.md has the layout.
func (f *fixture) findSecondBlock(node devcluster.Node, id format.FileID, damage func(block []byte)) bool {
	const bitmapOffset, bitmapSize, blocksOffset, storedBlockSize = 40, 32, 104, 4 + format.SealedBlockSize // from the file ID
	paths, err := filepath.Glob(filepath.Join(node.DataDirectory, "fragments", "log", "*-*"))
	require.NoError(f, err)
	for _, path := range paths {
		segment, _ := os.ReadFile(path) // It can be sealed, and so renamed, meanwhile.
		for offset := 0; ; offset++ {
			distance := bytes.Index(segment[offset:], id[:])
			if offset += distance; distance < 0 || len(segment) < offset+blocksOffset+damagedFileBlocks*storedBlockSize {
				break
			}
			blockCount := 0
			for _, value := range segment[offset+bitmapOffset:][:bitmapSize] {
				blockCount += bits.OnesCount8(value)
			}
			if blockCount != damagedFileBlocks {
				continue
			}
			if start := offset + blocksOffset + storedBlockSize; damage != nil {
				damage(segment[start:][:storedBlockSize])
				f.writeAt(f.openFile(path, os.O_WRONLY), string(segment[start:][:storedBlockSize]), int64(start))
			}
			return true
		}
	}
	return false
}
