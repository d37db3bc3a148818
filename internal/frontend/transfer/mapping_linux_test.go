package transfer

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// Only the first store into a dirty page changes the file's times. The test needs a real clock, and a file system
// with write-back.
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
	for _, value := range []byte("1 2") {
		if value != ' ' && len(copied) > 0 {
			mapping[0] = value
			time.Sleep(timestampGranularity)
		}
		c.checkpoint = openCheckpoint(checkpoints, "source", "destination")
		require.NoError(t, c.copyFile(t.Context(), &item{source: file.Name(), info: info}))
		c.checkpoint.close(true)
	}
	require.Equal(t, "12", copied)
}
