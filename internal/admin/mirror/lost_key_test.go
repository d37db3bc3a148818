package mirror_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/admin/backup"
	"github.com/blindfs/blindfs/internal/admin/mirror"
	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

// requireLostKeyRefused checks that stale, which has loaded a key that c has lost, neither damages nor denies the file /brief.
func (p *pair) requireLostKeyRefused(c *simcluster.Cluster, stale *vfs.Volume) {
	t, ctx := p.t, p.t.Context()
	time.Sleep(time.Minute)
	for _, name := range []string{"/brief", "/letter"} {
		require.ErrorContains(t, stale.WriteFile(ctx, name, []byte("new"), 0o644), "has lost key epoch")
	}
	_, err := stale.Stat(ctx, "/brief")
	require.ErrorContains(t, err, "has lost key epoch")
	volume := p.openDefault(c)
	require.Len(t, readTree(t, volume), 1)
	data, err := volume.ReadFile(ctx, "/brief")
	require.NoError(t, err)
	require.Equal(t, "old", string(data))
}

func TestClientSealsNothingUnderKeyLostInPromotion(t *testing.T) {
	directory := t.TempDir()
	runPair(t, 1, func(t *testing.T, p *pair) {
		ctx, stale := t.Context(), p.openDefault(p.east)
		require.NoError(t, stale.WriteFile(ctx, "/brief", []byte("old"), 0o644))
		m := p.startMirror(p.east, p.west, mirror.Options{})
		p.waitUntilMirrored(p.west)
		p.killMirror(m)
		require.NoError(t, p.dial(p.east).RotateKey(ctx, simcluster.VolumeName))
		require.NoError(t, stale.WriteFile(ctx, "/unmirrored", []byte("data"), 0o644))
		p.east.CrashAll()
		p.promote(p.west)
		startAll(p.east)
		_, err := mirror.Switch(ctx, p.dialOperator(p.west), p.dial(p.east), mirror.Options{BackupDirectory: directory})
		require.NoError(t, err)
		p.requireLostKeyRefused(p.east, stale)
	})
}

func TestClientSealsNothingUnderKeyLostInForceRejoin(t *testing.T) {
	runPair(t, 1, func(t *testing.T, p *pair) {
		const name = simcluster.VolumeName
		ctx, stale, survivor := t.Context(), p.openDefault(p.east), p.east.Meta[0]
		require.NoError(t, stale.WriteFile(ctx, "/brief", []byte("old"), 0o644))
		time.Sleep(time.Minute)
		survivor.Crash()
		require.NoError(t, p.dial(p.east).RotateKey(ctx, name))
		require.NoError(t, stale.WriteFile(ctx, "/lost", []byte("data"), 0o644))
		p.forceRejoin(p.east, survivor)
		administrator := p.dial(p.east)
		require.NoError(t, backup.ConfirmMembers(ctx, administrator, name, func([]*wire.Approval) error { return nil }))
		require.NoError(t, administrator.RotateKey(ctx, name))
		p.requireLostKeyRefused(p.east, stale)
	})
}
