package mirror_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/admin/mirror"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/metaclient"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

func TestFailbackReplacesVolumesWithLostNames(t *testing.T) {
	directory := t.TempDir()
	runPair(t, 1, func(t *testing.T, p *pair) {
		ctx, volume, administrator := t.Context(), p.openDefault(p.east), p.dial(p.east)
		time.Sleep(10 * time.Second) // The clusters reach their feature level.
		require.NoError(t, volume.WriteFile(ctx, "/brief", []byte("draft"), 0o644))
		expected, m := readTree(t, volume), p.startMirror(p.east, p.west, mirror.Options{})
		p.waitUntilMirrored(p.west)
		p.killMirror(m)
		require.NoError(t, volume.WriteFile(ctx, "/unmirrored", nil, 0o644))
		require.NoError(t, administrator.CreateVolume(ctx, "unmirrored"))
		pool := rpc.NewPool(p.east.Net.NewHost(p.newHost(), rpc.Peer{Role: rpc.RoleMeta, Name: p.east.Meta[0].Name}))
		defer pool.Close()
		for shard := range administrator.ShardCount() {
			report := &wire.ShardRecovery{Shard: shard + 1, RecoveryNumber: 1, EmptyRecoveryNumber: 1}
			_, err := metaclient.Call(ctx, metaclient.New(pool, p.east.GetMetaAddresses()), format.ClusterGroup, wire.ReportShardRecovery, report)
			require.NoError(t, err)
		}
		_, err := p.openDefault(p.east).ReadFile(ctx, "/brief")
		require.ErrorIs(t, err, errcode.DataMissing)
		assert.ErrorIs(t, p.openDefault(p.east).CreateSnapshot(ctx, "nightly"), errcode.DataMissing)

		p.promote(p.west)
		time.Sleep(10 * time.Second) // The old primary is fenced.
		_, err = mirror.Switch(ctx, p.dialOperator(p.west), p.dial(p.east), mirror.Options{BackupDirectory: directory})
		require.NoError(t, err)
		require.Equal(t, expected, readTree(t, p.openDefault(p.east)))
		require.Empty(t, listSnapshotNames(t, p.openDefault(p.east)), "a snapshot from after the loss would list as empty")
	})
}
