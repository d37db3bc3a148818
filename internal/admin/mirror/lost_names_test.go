package mirror_test

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/admin/backup"
	"github.com/blindfs/blindfs/internal/admin/deployment"
	"github.com/blindfs/blindfs/internal/admin/mirror"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/meta"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

// loseOnlyShard empties the disks of the servers that hold shard 1, and declares it lost.
func (p *pair) loseOnlyShard(c *simcluster.Cluster) {
	ctx, administrator := p.t.Context(), p.dial(c)
	time.Sleep(time.Minute) // The shard settles on three servers.
	info, err := administrator.Meta().RefreshCluster(ctx)
	require.NoError(p.t, err)
	var lostNames []string
	for _, index := range info.Groups[1].Servers {
		lostNames = append(lostNames, info.MetaNames[index])
	}
	require.Len(p.t, lostNames, 3)
	for _, node := range c.Meta {
		if slices.Contains(lostNames, node.Name) {
			node.Crash()
			node.Disk = vfs.NewCrashableMem()
			node.Start()
		}
	}
	time.Sleep(10 * time.Second)
	require.NoError(p.t, deployment.ForceRejoin(ctx, administrator.Pool(), func() {}, c.GetMetaAddresses(), lostNames, nil, 1))
	time.Sleep(30 * time.Second)
	require.NoError(p.t, backup.ConfirmMembers(ctx, p.dial(c), simcluster.VolumeName, func([]*wire.Approval) error { return nil }))
}

// runAfterLostShard runs test once west has been promoted, because east has lost its shard. west has the expected tree.
// prepare runs before the first copy.
func runAfterLostShard(t *testing.T, prepare func(p *pair), test func(t *testing.T, p *pair, expected map[string]string)) {
	options := simcluster.Options{Seed: 1, MetaCount: 5, ConfigureMeta: func(config *meta.Config) { config.ReplicaCount, config.ShardCount = 3, 1 }}
	simcluster.Run(t, options, func(t *testing.T, east *simcluster.Cluster) {
		options.Primary = east
		p := &pair{t: t, east: east, west: simcluster.Start(t, options)}
		ctx, volume, administrator := t.Context(), p.openDefault(p.east), p.dial(p.east)
		time.Sleep(10 * time.Second) // The clusters reach their feature level.
		require.NoError(t, volume.WriteFile(ctx, "/brief", []byte("draft"), 0o644))
		prepare(p)
		expected, m := readTree(t, volume), p.startMirror(p.east, p.west, mirror.Options{})
		p.waitUntilMirrored(p.west)
		p.killMirror(m)
		require.NoError(t, volume.WriteFile(ctx, "/unmirrored", nil, 0o644))
		require.NoError(t, administrator.CreateVolume(ctx, "unmirrored"))
		p.loseOnlyShard(p.east)
		_, err := p.openDefault(p.east).ReadFile(ctx, "/brief")
		require.ErrorIs(t, err, errcode.DataMissing)
		assert.ErrorIs(t, p.openDefault(p.east).CreateSnapshot(ctx, "nightly"), errcode.DataMissing)

		p.promote(p.west)
		time.Sleep(10 * time.Second) // The old primary is fenced.
		test(t, p, expected)
	})
}

func TestVolumeKeepsLostNamesUntilFailbackHasCopiedIt(t *testing.T) {
	runAfterLostShard(t, func(*pair) {}, func(t *testing.T, p *pair, _ map[string]string) {
		ctx := t.Context()
		require.NoError(t, p.dial(p.west).CreateVolume(ctx, "other"))
		m := p.startMirror(p.west, p.east, mirror.Options{BackupDirectory: t.TempDir(), Volumes: []string{"other"}})
		p.waitUntilMirrored(p.east, "other")
		require.NoError(t, m.stop())
		p.west.CrashAll()
		p.promote(p.east)
		_, err := p.openDefault(p.east).ReadDir(ctx, "/")
		require.ErrorIs(t, err, errcode.DataMissing)
	})
}

func TestFailbackReplacesVolumesWithLostNames(t *testing.T) {
	directory := t.TempDir()
	runAfterLostShard(t, func(*pair) {}, func(t *testing.T, p *pair, expected map[string]string) {
		_, err := mirror.Switch(t.Context(), p.dialOperator(p.west), p.dial(p.east), mirror.Options{BackupDirectory: directory})
		require.NoError(t, err)
		require.Equal(t, expected, readTree(t, p.openDefault(p.east)))
		require.Empty(t, listSnapshotNames(t, p.openDefault(p.east)), "a snapshot from after the loss would list as empty")
	})
}

func TestLostHeldSnapshotDoesNotStopMirrorOfItsVolume(t *testing.T) {
	holdSnapshot := func(p *pair) {
		p.createEvidence(p.east, "monday")
		p.placeHold(p.dial(p.east), "monday")
	}
	runAfterLostShard(t, holdSnapshot, func(t *testing.T, p *pair, _ map[string]string) {
		require.NoError(t, p.trySwitch(p.west, p.east, mirror.Options{AllowsDifferences: true}))
		evidence := p.createEvidence(p.east, "tuesday")
		expected := readTree(t, p.openDefault(p.east))
		north := p.replaceStandby(p.east)
		p.switchLeavingSnapshot(p.east, north, "monday")
		volume := p.openDefault(north)
		require.NoError(t, volume.Remove(t.Context(), "/not-fenced"))
		require.Equal(t, expected, readTree(t, volume))
		require.Equal(t, []string{"tuesday"}, listSnapshotNames(t, volume))
		require.Equal(t, evidence, readSnapshot(t, volume, "tuesday"))
	})
}
