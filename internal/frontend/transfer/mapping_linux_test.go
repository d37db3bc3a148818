package transfer

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// Only the first store into a dirty page changes the file's times. The test needs a real clock.
func TestRerunCopiesSecondStoreIntoMapping(t *testing.T) {
	directory, checkpoints := t.TempDir(), t.TempDir()
	file, err := os.Create(filepath.Join(directory, "source"))
	require.NoError(t, err)
	defer file.Close()
	require.NoError(t, file.Truncate(1))
	mapping, err := unix.Mmap(int(file.Fd()), 0, 1, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	require.NoError(t, err)
	defer func() { require.NoError(t, unix.Munmap(mapping)) }()
	mapping[0] = '1'
	time.Sleep(timestampGranularity)
	info, err := file.Stat()
	require.NoError(t, err)

	var copied string
	c := newUploader(nil, Options{Progress: &Progress{}})
	c.copyContent = func(context.Context, *item) error { copied += string(mapping); return nil }
	c.getDestinationVersion = func(context.Context, string) fileVersion { return fileVersion{key: copied, info: info} }
	runCopy := func() {
		c.checkpoint = openCheckpoint(checkpoints, "source", "destination")
		require.NoError(t, c.copyFile(t.Context(), &item{source: file.Name(), info: info}))
		c.checkpoint.close(true)
	}
	runCopy()
	mapping[0] = '2'
	runCopy()
	require.Equal(t, "12", copied)
}

func TestFileInMemoryHasNoReliableVersion(t *testing.T) {
	descriptor, err := unix.MemfdCreate("source", 0)
	require.NoError(t, err)
	defer unix.Close(descriptor)
	require.ErrorIs(t, writeBackPages(fmt.Sprint("/proc/self/fd/", descriptor)), errors.ErrUnsupported)
}
