package mirror_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/admin/mirror"
	"github.com/blindfs/blindfs/internal/client/vfs"
)

func TestStoredBlockCountOfPromotedStandbyOmitsBlocksOfSnapshots(t *testing.T) {
	runPair(t, 1, func(t *testing.T, p *pair) {
		ctx, volume := t.Context(), p.openDefault(p.east)
		time.Sleep(10 * time.Second) // The clusters reach their feature level.
		require.NoError(t, volume.WriteFile(ctx, "/log", make([]byte, 1<<20), 0o644))
		require.NoError(t, volume.CreateSnapshot(ctx, "whole"))
		require.NoError(t, volume.Truncate(ctx, "/log", 2*4096))
		p.startMirror(p.east, p.west, mirror.Options{})
		p.waitUntilMirrored(p.west)
		p.switchSites(p.east, p.west)
		time.Sleep(5 * time.Second) // The sweep applies the truncate.
		info, err := p.openDefault(p.west).Stat(ctx, "/log")
		require.NoError(t, err)
		require.EqualValues(t, 3, info.Sys().(*vfs.Attributes).StoredBlockCount)
	})
}
