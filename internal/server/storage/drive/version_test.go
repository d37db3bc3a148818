package drive

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/server/disk"
)

func TestNewerDirectoryIsRefused(t *testing.T) {
	options := Options{Directories: []string{"/"}, Timeout: time.Second}
	options.Store.FS = vfs.NewMem()
	require.NoError(t, disk.WriteFile(options.Store.FS, "/", identityFileName, []byte(`{"version": 2}`)))
	_, err := Open(options)
	require.ErrorIs(t, err, errcode.UnsupportedVersion)
}
