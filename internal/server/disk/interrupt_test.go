package disk_test

import (
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/server/disk"
)

func TestInterruptedSyncIsRepeated(t *testing.T) {
	results := []error{syscall.EINTR, syscall.EINTR, syscall.ENOSPC}
	fileSystem := disk.NewInterruptRetryingFS(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) (err error) {
		if op.Kind == errorfs.OpFileSyncData {
			err, results = results[0], results[1:]
		}
		return err
	})))
	file, err := fileSystem.Create("file", vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	defer file.Close()
	require.ErrorIs(t, file.SyncData(), syscall.ENOSPC)
}

func TestInterruptRetryingFileCanBeTruncated(t *testing.T) {
	file, err := disk.NewInterruptRetryingFS(vfs.Default).Create(filepath.Join(t.TempDir(), "file"), vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	defer file.Close()
	require.NoError(t, disk.Truncate(file, 1))
}
