package mount_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/blindfs/blindfs/internal/admin/devcluster/devclustertest"
	"github.com/blindfs/blindfs/internal/verify/longtest"
)

func TestSparseFiles(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	f := newFixture(t)
	f.runCase("Fallocate", testFallocate)
	f.runCase("GetSkipsHoles", testGetSkipsHoles)
}

func testFallocate(f *fixture) {
	a, b := f.openOnBothMounts("file")
	f.writeString(a, repeatByte('a', 40000))
	// Mount B still has size 0 for the file.
	require.NoError(f, unix.Fallocate(int(b.Fd()), 0, 0, 100))
	require.NoError(f, unix.Fallocate(int(b.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, 5000, 20000))
	require.NoError(f, unix.Fallocate(int(b.Fd()), unix.FALLOC_FL_KEEP_SIZE, 0, 1<<20))
	f.requireContents("file", repeatByte('a', 5000)+repeatByte(0, 20000)+repeatByte('a', 15000))
	require.EqualValues(f, 6*4096, f.statPath(f.onA("file")).Blocks*512)

	for _, seek := range []struct{ whence, from, expected int64 }{{unix.SEEK_HOLE, 0, 8192}, {unix.SEEK_DATA, 8192, 24576}, {unix.SEEK_HOLE, 24576, 40000}} {
		offset, err := a.Seek(seek.from, int(seek.whence))
		require.NoError(f, err)
		require.Equal(f, seek.expected, offset)
	}
	_, err := a.Seek(40000, unix.SEEK_DATA)
	require.ErrorIs(f, err, syscall.ENXIO)

	require.NoError(f, unix.Fallocate(int(a.Fd()), unix.FALLOC_FL_ZERO_RANGE, 30000, 20000))
	require.NoError(f, unix.Fallocate(int(b.Fd()), 0, 59999, 1))
	f.requireContents("file", repeatByte('a', 5000)+repeatByte(0, 20000)+repeatByte('a', 5000)+repeatByte(0, 30000))
	require.ErrorIs(f, unix.Fallocate(int(a.Fd()), 0, 1<<61, 1), syscall.EFBIG)
}

// testGetSkipsHoles would not end if get read its terabyte of zeros.
func testGetSkipsHoles(f *fixture) {
	source, offsets := f.openFile(f.onA("file"), os.O_WRONLY|os.O_CREATE), []int64{0, 4<<20 - 2, 1<<39 + 5000}
	for _, offset := range offsets {
		f.writeAt(source, "data", offset)
	}
	for _, size := range []int64{1 << 40, 1<<40 + 1} {
		require.NoError(f, source.Truncate(size))
		localPath := filepath.Join(f.TempDir(), "copy")
		output, err := exec.Command(devclustertest.GetExecutable(f.T), "get", "--config", f.cluster.ConfigPath(), "/"+f.directory+"/file", localPath).CombinedOutput()
		require.NoError(f, err, "%s", output)
		require.Equal(f, size, f.statPath(localPath).Size)
		for _, offset := range offsets {
			buffer := make([]byte, 5)
			_, err := f.openFile(localPath, os.O_RDONLY).ReadAt(buffer, offset)
			require.NoError(f, err)
			require.Equal(f, "data\x00", string(buffer))
		}
	}
}
