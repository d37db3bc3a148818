package fragment

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

func TestNewerIndexIsRefused(t *testing.T) {
	disk := vfs.NewMem()
	s := openStore(t, disk)
	require.NoError(t, s.Close())
	index, err := s.openIndex()
	require.NoError(t, err)
	require.NoError(t, index.Set([]byte{checkpointTable}, encodeIntegers(format.Version+1, 0, 0), pebble.NoSync))
	require.NoError(t, index.Flush())
	require.NoError(t, index.Close())

	_, err = Open(Options{FS: disk, Directory: testDirectory})
	require.ErrorIs(t, err, errcode.UnsupportedVersion)
}
