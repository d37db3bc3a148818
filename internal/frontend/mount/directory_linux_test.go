package mount_test

import (
	"fmt"
	"io"
	"os"
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/blindfs/blindfs/internal/verify/longtest"
)

// readEntries returns up to count entries from offset on, apart from "." and "..".
func (f *fixture) readEntries(directory *os.File, offset uint64, count int) (entries []fuse.DirEntry) {
	_, err := unix.Seek(int(directory.Fd()), int64(offset), io.SeekStart)
	require.NoError(f, err)
	for len(entries) < count {
		buffer := make([]byte, 1024)
		size, err := unix.Getdents(int(directory.Fd()), buffer)
		require.NoError(f, err)
		if size == 0 {
			return entries
		}
		for buffer = buffer[:size]; len(buffer) > 0; {
			var entry fuse.DirEntry
			if buffer = buffer[entry.Parse(buffer):]; entry.Name != "." && entry.Name != ".." {
				entries = append(entries, entry)
			}
		}
	}
	return entries[:count]
}

func TestDirectoryOffsetsSurviveRemovals(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	f := newFixture(t)
	const fileCount, removalCount = 1119, 64
	for index := range fileCount {
		require.NoError(f, unix.Mkfifo(f.onA(fmt.Sprint(index)), 0o644))
	}
	directory, otherDirectory := f.openFile(f.rootA, os.O_RDONLY), f.openFile(f.rootB, os.O_RDONLY)
	var offset uint64
	for remainingCount := fileCount; remainingCount > 0; remainingCount -= removalCount {
		entries := f.readEntries(directory, offset, removalCount+100)
		require.Equal(f, min(remainingCount, removalCount+100), len(entries))
		require.Equal(f, entries[:1], f.readEntries(otherDirectory, offset, 1), "offset %d differs between mounts", offset)
		for _, entry := range entries[:min(removalCount, len(entries))] {
			require.NoError(f, unix.Unlink(f.onA(entry.Name)))
			offset = entry.Off
		}
	}
	require.Empty(f, f.listNames(f.rootA))
}
