package mirror_test

import (
	"io/fs"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/admin/mirror"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

func TestPromotedVolumeIgnoresCase(t *testing.T) {
	t.Parallel()
	simcluster.Run(t, simcluster.Options{IgnoresCase: true}, func(t *testing.T, east *simcluster.Cluster) {
		p := &pair{t: t, east: east, west: simcluster.Start(t, simcluster.Options{Primary: east})}
		ctx, volume := t.Context(), p.openDefault(east)
		require.NoError(t, volume.Mkdir(ctx, "/matter", 0o755))
		m := p.startMirror(east, p.west, mirror.Options{})
		p.waitUntilMirrored(p.west)
		require.NoError(t, volume.Rename(ctx, "/matter", "/MATTER"))
		p.waitUntilMirrored(p.west)
		require.NoError(t, m.stop())
		p.switchSites(east, p.west)

		promoted := p.openDefault(p.west)
		require.ErrorIs(t, promoted.Mkdir(ctx, "/Matter", 0o755), fs.ErrExist)
		entries, err := promoted.ReadDir(ctx, "/")
		require.NoError(t, err)
		require.Equal(t, "MATTER", entries[0].Name())
	})
}
