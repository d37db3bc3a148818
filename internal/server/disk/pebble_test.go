package disk

import (
	"log/slog"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

type failingUsageFS struct{ vfs.FS }

func (failingUsageFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{}, syscall.EIO
}

func TestOnlyLastingBackgroundErrorsAreFatal(t *testing.T) {
	var failures []error
	options := NewPebbleOptions(failingUsageFS{vfs.NewMem()}, slog.New(slog.DiscardHandler), "test", func(err error) { failures = append(failures, err) })
	database, err := pebble.Open("", options)
	require.NoError(t, err)
	require.NoError(t, database.Close())
	options.EventListener.BackgroundError(pebble.ErrCancelledCompaction)
	options.EventListener.BackgroundError(syscall.EROFS)
	require.Equal(t, []error{syscall.EROFS}, failures)
}

func TestManifestCheckReportsUnreadableDirectory(t *testing.T) {
	memory := vfs.NewMem()
	require.NoError(t, memory.MkdirAll("empty", 0o700))
	for _, directory := range []string{"empty", "missing"} {
		isInvalid, err := HasInvalidManifestRecord(memory, directory)
		require.NoError(t, err, directory)
		require.False(t, isInvalid, directory)
	}
	_, err := HasInvalidManifestRecord(errorfs.Wrap(memory, errorfs.InjectorFunc(func(errorfs.Op) error { return syscall.EIO })), "empty")
	require.ErrorIs(t, err, syscall.EIO)
}
