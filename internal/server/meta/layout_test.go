package meta

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
)

func TestNewerLayoutIsRefused(t *testing.T) {
	config := &Config{FS: vfs.NewMem(), Directory: "/"}
	marker, _, err := atomicfs.LocateMarker(config.FS, config.Directory, layoutMarkerName)
	require.NoError(t, err)
	require.NoError(t, marker.Move("format=2,other=1"))
	require.NoError(t, marker.Close())
	require.ErrorIs(t, checkLayout(config), errcode.UnsupportedVersion)
}
