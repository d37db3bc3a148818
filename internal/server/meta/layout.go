package meta

import (
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

// layoutMarkerName names the marker file that records what determines the keys of a directory's
// records. Under another layout, the server would report existing files as deleted.
const layoutMarkerName = "layout"

// featureLevelSuffix precedes the feature level that the directory's log may use, unless that is 0. A
// release of a lower level refuses the marker; the first does because it differs from its layout.
const featureLevelSuffix = ",feature-level="

func splitMarker(marker string) (layout string, featureLevel uint64) {
	layout, suffix, _ := strings.Cut(marker, featureLevelSuffix)
	featureLevel, _ = strconv.ParseUint(suffix, 10, 32) // It is 0 without a suffix.
	return layout, featureLevel
}

func formatLayout(config *Config) string {
	layout := fmt.Sprintf("format=%d,shards=%d,placement-groups=%d", format.Version, config.ShardCount, config.PlacementGroupCount)
	if config.ReplicaCount != 0 {
		layout += fmt.Sprintf(",replicas=%d", config.ReplicaCount)
	}
	return layout
}

// checkLayout fails if the directory was created with another layout. It returns the recorded feature level.
func checkLayout(config *Config) (featureLevel uint32, err error) {
	recorded, err := atomicfs.ReadMarker(config.FS, config.Directory, layoutMarkerName)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return 0, fmt.Errorf("read the layout of %s: %w", config.Directory, err)
	}
	var version int
	if _, err := fmt.Sscanf(recorded, "format=%d", &version); err == nil && version != format.Version {
		return 0, errcode.New(errcode.UnsupportedVersion, "directory %s has version %d, expected %d", config.Directory, version, format.Version)
	}
	recorded, level := splitMarker(recorded)
	if level > format.CurrentFeatureLevel {
		return 0, errcode.New(errcode.UnsupportedVersion, "directory %s has feature level %d, expected at most %d", config.Directory, level, format.CurrentFeatureLevel)
	}
	if configured := formatLayout(config); recorded != "" && recorded != configured {
		return 0, errcode.New(errcode.InvalidArgument, "directory %s was created with %s, but the configuration has %s", config.Directory, recorded, configured)
	}
	return uint32(level), nil
}

// recordLayout durably records the layout of a directory that has none, and raises its feature level.
func recordLayout(config *Config, featureLevel uint32) (err error) {
	defer func() {
		if failure := recover(); failure != nil { // Move panics if the directory's sync fails.
			err = fmt.Errorf("record the layout of %s: %v", config.Directory, failure)
		}
	}()
	marker, recorded, err := atomicfs.LocateMarker(config.FS, config.Directory, layoutMarkerName)
	if err != nil {
		return err
	}
	if _, recordedLevel := splitMarker(recorded); uint64(featureLevel) > recordedLevel {
		err = marker.Move(fmt.Sprint(formatLayout(config), featureLevelSuffix, featureLevel))
	} else if recorded == "" {
		err = marker.Move(formatLayout(config))
	}
	return errors.Join(err, marker.Close())
}
