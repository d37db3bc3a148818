package storage

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/server/disk"
)

func TestNewerDirectoryIsRefused(t *testing.T) {
	config := &Config{FS: vfs.NewMem(), Directory: "/"}
	require.NoError(t, disk.WriteFile(config.FS, config.Directory, identityFileName, []byte(`{"version": 2}`)))
	_, _, err := openDirectory(config)
	require.ErrorIs(t, err, errcode.UnsupportedVersion)
}
