package fragment

import (
	"errors"
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
)

// skipWithoutNonblockingReads skips the test on a file system, such as tmpfs, that refuses RWF_NOWAIT.
func skipWithoutNonblockingReads(t *testing.T, directory string) {
	file, err := os.CreateTemp(directory, "probe")
	require.NoError(t, err)
	defer file.Close()
	if _, err := unix.Preadv2(int(file.Fd()), [][]byte{{0}}, 0, unix.RWF_NOWAIT); errors.Is(err, errors.ErrUnsupported) {
		t.Skipf("%s does not support RWF_NOWAIT", directory)
	}
}

func TestTryReadReturnsOnlyVerifiedLiveBlocks(t *testing.T) {
	directory := t.TempDir()
	skipWithoutNonblockingReads(t, directory)
	s := openStore(t, vfs.Default, func(options *Options) { options.Directory = directory })
	tryRead := func(r Range) bool {
		data := make([]byte, len(generateBlocks(r)))
		isRead := s.TryRead(r, data)
		if isRead {
			require.Equal(t, generateBlocks(r), data)
		}
		return isRead
	}
	mustPut(t, s, newRange(1, 5, 2), newRange(1, 3, 6))
	require.True(t, tryRead(newRange(1, 4, 5)), "blocks of two records")
	require.False(t, tryRead(newRange(1, 8, 2)), "block 9 was never put")
	require.False(t, tryRead(newRange(2, 0, 1)), "the fragment was never put")

	mustApply(t, s, Delete, newRange(1, 8, 1))
	require.False(t, tryRead(newRange(1, 7, 2)), "block 8 is deleted")
	flipBit(t, s, newRange(1, 4, 1), 100)
	require.False(t, tryRead(newRange(1, 3, 2)), "block 4 is damaged")
	require.ErrorIs(t, readBlocks(s, newRange(1, 3, 2)), errcode.Corrupt)
	require.True(t, tryRead(newRange(1, 5, 3)))
}
