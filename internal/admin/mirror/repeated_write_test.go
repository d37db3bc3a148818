package mirror_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/admin/mirror"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/metaclient"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// The standby deletes the blocks of a removed file, and stores them under the same write ID once the file is restored.
func TestReplayedDeletionSparesRepeatedWrite(t *testing.T) {
	for name, restartsAfterSwitch := range map[string]bool{"standby": false, "promoted": true} {
		t.Run(name, func(t *testing.T) {
			runPair(t, 9, func(t *testing.T, p *pair) {
				ctx, volume := t.Context(), p.openDefault(p.east)
				require.NoError(t, volume.WriteFile(ctx, "/file", bytes.Repeat([]byte{1}, 400_000), 0o644))
				p.startMirror(p.east, p.west, mirror.Options{})
				p.waitUntilMirrored(p.west)
				time.Sleep(61 * time.Second) // The storage servers save their cursors.
				require.NoError(t, volume.Remove(ctx, "/file"))
				operator := p.dialOperator(p.west)
				p.waitUntil("the standby has no copy", func() bool {
					require.NoError(t, volume.WriteFile(ctx, "/other", nil, 0o644))
					status, err := metaclient.Call(ctx, operator.Meta(), format.ClusterGroup, wire.GetStatus, &wire.Empty{})
					return err == nil && status.StoredBytes < 400_000
				})
				entries, err := volume.ListTrash(ctx)
				require.NoError(t, err)
				_, err = volume.RestoreTrash(ctx, entries[0].ID, "")
				require.NoError(t, err)
				p.waitUntilMirrored(p.west)
				expected := readTree(t, volume)
				if restartsAfterSwitch {
					p.switchSites(p.east, p.west)
				}
				for _, node := range p.west.Storage {
					node.Stop()
					node.Start()
				}
				time.Sleep(15 * time.Second)
				if !restartsAfterSwitch {
					p.switchSites(p.east, p.west)
				}
				p.checkBlocks(p.west)
				require.Equal(t, expected, readTree(t, p.openDefault(p.west)))
			})
		})
	}
}
