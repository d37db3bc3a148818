package storage

import (
	"io/fs"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestRecordsDoNotRecreateRemovedDrive(t *testing.T) {
	s := &Server{config: Config{FS: vfs.NewMem()}}
	require.ErrorIs(t, s.writeMetaNames("/drive", "meta-1"), fs.ErrNotExist)
	_, err := s.raiseRecoveryNumber("/drive/"+recoveryDirectoryName, 1)
	require.ErrorIs(t, err, fs.ErrNotExist)
	_, err = s.config.FS.Stat("/drive")
	require.ErrorIs(t, err, fs.ErrNotExist)

	require.NoError(t, s.config.FS.MkdirAll("/drive", 0o700))
	require.NoError(t, s.writeMetaNames("/drive", "meta-1"))
}
