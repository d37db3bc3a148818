package mirror_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

func TestTrashVersionOutlastsSwitches(t *testing.T) {
	runSmallPair(t, simcluster.Options{}, func(t *testing.T, p *pair) {
		ctx, volume, original := t.Context(), p.openDefault(p.east), strings.Repeat("o", 3*format.BlockSize)
		time.Sleep(10 * time.Second) // The cluster reaches its feature level.
		require.NoError(t, volume.WriteFile(ctx, "/brief", []byte(original), 0o644))
		p.mirrorOnce(p.east, p.west)
		require.NoError(t, volume.OverwriteFile(ctx, "/brief", []byte("east")))
		p.switchSites(p.east, p.west)
		require.NoError(t, p.openDefault(p.west).OverwriteFile(ctx, "/brief", []byte("west")))
		p.switchSites(p.west, p.east)
		time.Sleep(2 * time.Minute) // Storage servers delete the blocks without a reference.

		volume = p.openDefault(p.east)
		entries, err := volume.ListTrash(ctx)
		require.NoError(t, err)
		require.Len(t, entries, 1)
		_, err = volume.RestoreTrash(ctx, entries[0].ID, "/restored")
		require.NoError(t, err)
		for path, expected := range map[string]string{"/restored": original, "/brief": "west"} {
			actual, err := volume.ReadFile(ctx, path)
			require.NoError(t, err)
			require.Equal(t, expected, string(actual))
		}
		p.checkBlocks(p.east)
	})
}
