package meta

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

func TestNewerLayoutIsRefused(t *testing.T) {
	config := &Config{FS: vfs.NewMem(), Directory: "/"}
	marker, _, err := atomicfs.LocateMarker(config.FS, config.Directory, layoutMarkerName)
	require.NoError(t, err)
	require.NoError(t, marker.Move("format=2,other=1"))
	require.NoError(t, marker.Close())
	require.ErrorIs(t, getLayoutError(config), errcode.UnsupportedVersion)
}

func TestRecordedFeatureLevelOnlyRises(t *testing.T) {
	config := &Config{FS: vfs.NewMem(), Directory: "/"}
	require.NoError(t, recordLayout(config, format.CurrentFeatureLevel))
	require.NoError(t, getLayoutError(config))
	require.NoError(t, recordLayout(config, format.CurrentFeatureLevel+1))
	require.NoError(t, recordLayout(config, 0))
	require.ErrorIs(t, getLayoutError(config), errcode.UnsupportedVersion)
}

func getLayoutError(config *Config) error {
	_, err := checkLayout(config)
	return err
}
