package mirror_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/admin/mirror"
	"github.com/blindfs/blindfs/internal/client/vfs"
)

func TestMirrorIsNoReaderInFileAudit(t *testing.T) {
	t.Parallel()
	runPair(t, 1, func(t *testing.T, p *pair) {
		volume := p.openDefault(p.east)
		require.NoError(t, volume.WriteFile(t.Context(), "/brief", []byte("text"), 0o644))
		time.Sleep(10 * time.Second) // The storage servers report their feature level.
		m := p.startMirror(p.east, p.west, mirror.Options{})
		p.waitUntilMirrored(p.west)
		require.NoError(t, m.stop())
		records, err := volume.ReadFileAudit(t.Context(), vfs.FileAuditFilter{Path: "/brief"})
		require.NoError(t, err)
		var actions []string
		for _, record := range records {
			actions = append(actions, fmt.Sprint(record.Action, " ", record.SnapshotID))
		}
		require.ElementsMatch(t, []string{"create 0", "mirror 0"}, actions)
	})
}
