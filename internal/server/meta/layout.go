package meta

import (
	"errors"
	"fmt"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

// layoutMarkerName names the marker file that records what determines the keys of a directory's
// records. Under another layout, the server would report existing files as deleted.
const layoutMarkerName = "layout"

func formatLayout(config *Config) string {
	return fmt.Sprintf("format=%d,shards=%d,placement-groups=%d", format.Version, config.ShardCount, config.PlacementGroupCount)
}

// checkLayout fails if the directory was created with another layout.
func checkLayout(config *Config) error {
	recorded, err := atomicfs.ReadMarker(config.FS, config.Directory, layoutMarkerName)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return fmt.Errorf("read the layout of %s: %w", config.Directory, err)
	}
	var version int
	if _, err := fmt.Sscanf(recorded, "format=%d", &version); err == nil && version != format.Version {
		return errcode.New(errcode.UnsupportedVersion, "directory %s has version %d, expected %d", config.Directory, version, format.Version)
	}
	if configured := formatLayout(config); recorded != "" && recorded != configured {
		return errcode.New(errcode.InvalidArgument, "directory %s was created with %s, but the configuration has %s", config.Directory, recorded, configured)
	}
	return nil
}

// recordLayout durably records the layout, unless the directory has one.
func recordLayout(config *Config) error {
	marker, recorded, err := atomicfs.LocateMarker(config.FS, config.Directory, layoutMarkerName)
	if err != nil {
		return err
	}
	if recorded == "" {
		err = marker.Move(formatLayout(config))
	}
	return errors.Join(err, marker.Close())
}
