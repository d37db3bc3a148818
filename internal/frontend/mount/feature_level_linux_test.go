package mount_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/frontend/mount"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/server/meta"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

// The first release has no leases, without which each mapping and executable would get a fatal signal.
func TestMountRefusesServersOfFirstRelease(t *testing.T) {
	options := simcluster.Options{MetaCount: 1, ConfigureMeta: func(config *meta.Config) { config.Cluster.MaxFeatureLevel = new(uint32(0)) }}
	simcluster.Run(t, options, func(t *testing.T, cluster *simcluster.Cluster) {
		_, err := mount.Mount(t.Context(), cluster.OpenVolume("laptop"), "missing", mount.Options{})
		require.ErrorIs(t, err, errcode.UnsupportedVersion)
	})
}
