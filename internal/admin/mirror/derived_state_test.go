package mirror_test

// What a site derives under one history must not outlive a change of its role.

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/admin/backup"
	"github.com/blindfs/blindfs/internal/admin/mirror"
	"github.com/blindfs/blindfs/internal/client/clienttest"
	"github.com/blindfs/blindfs/internal/client/lock"
	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

func TestLockIsNotRecoveredAcrossSwitches(t *testing.T) {
	runSmallPair(t, simcluster.Options{}, func(t *testing.T, p *pair) {
		sleeper, exclusive := p.east.OpenVolume("sleeper"), clienttest.NewByteLock(lock.Exclusive, 0)
		defer sleeper.EnableSessionRecovery()()
		file := clienttest.CreateFile(t, sleeper, nil)
		require.True(t, clienttest.TryLock(t, sleeper, file, exclusive))
		p.east.Net.Isolate("sleeper")
		p.switchSites(p.east, p.west)
		require.True(t, clienttest.TryLock(t, p.west.OpenVolume("other"), file, exclusive))
		time.Sleep(time.Minute)
		p.switchSites(p.west, p.east)
		p.east.Net.Heal()
		require.ErrorIs(t, sleeper.WriteAt(t.Context(), file, []byte("lost"), 0), errcode.LockLost)
	})
}

func TestSwitchOutlastsReadLeases(t *testing.T) {
	var fenceTime, promotionTime atomic.Int64
	observe := func(_ *simcluster.Node, _ rpc.Peer, request rpc.Message) {
		if command, ok := request.(*wire.SiteCommand); ok {
			switch command.Command.(type) {
			case *wire.SiteCommand_Fence:
				fenceTime.Store(time.Now().UnixNano())
			case *wire.SiteCommand_FinishPromotion:
				promotionTime.Store(time.Now().UnixNano())
			}
		}
	}
	runSmallPair(t, simcluster.Options{Observe: observe}, func(t *testing.T, p *pair) {
		p.switchSites(p.east, p.west)
		require.GreaterOrEqual(t, time.Duration(promotionTime.Load()-fenceTime.Load()), wire.ReadLeaseDuration)
	})
}

func TestQuotaHoldsAfterFailback(t *testing.T) {
	runSmallPair(t, simcluster.Options{}, func(t *testing.T, p *pair) {
		const limitBlocks, fileCount = 25600, 12
		ctx, administrator, volume := t.Context(), p.dial(p.east), p.openDefault(p.east)
		stored, err := administrator.FetchVolume(ctx, simcluster.VolumeName)
		require.NoError(t, err)
		_, err = session.CallCluster(ctx, administrator.Client, wire.SetQuota, &wire.Quota{Volume: stored.Id, LimitBlocks: limitBlocks})
		require.NoError(t, err)
		time.Sleep(5 * time.Second)
		for index := range fileCount {
			require.NoError(t, volume.WriteFile(ctx, fmt.Sprint("/file", index), nil, 0o644))
		}
		const size = limitBlocks * 9 / 10 * format.BlockSize
		require.NoError(t, volume.Truncate(ctx, "/file0", size)) // Its shard gets most of the quota.
		require.NoError(t, volume.Truncate(ctx, "/file0", 0))
		p.switchSites(p.east, p.west)
		volume = p.openDefault(p.west)
		for index := 1; index < fileCount; index++ {
			require.NoError(t, volume.Truncate(ctx, fmt.Sprint("/file", index), size/(fileCount-1)))
		}
		p.switchSites(p.west, p.east)
		time.Sleep(5 * time.Second)
		require.ErrorIs(t, p.openDefault(p.east).Truncate(ctx, "/file0", size/4), errcode.NoSpace)
	})
}

func TestRestoredFileRepeatsNoGenerationAfterPromotion(t *testing.T) {
	var archive bytes.Buffer
	runSmallPair(t, simcluster.Options{}, func(t *testing.T, p *pair) {
		ctx := t.Context()
		require.NoError(t, p.openDefault(p.east).WriteFile(ctx, "/brief", []byte("draft"), 0o644))
		p.switchSites(p.east, p.west)
		require.NoError(t, p.openDefault(p.west).Truncate(ctx, "/brief", 4))
		_, err := backup.Write(ctx, p.dial(p.west), backup.Source{VolumeName: simcluster.VolumeName}, &archive)
		require.NoError(t, err)
		p.west.CrashAll()
		p.east.CrashAll()
		options := simcluster.Options{MetaCount: 1, StorageCount: 3, Primary: p.east}
		options.NamePrefix = "north-"
		north := simcluster.Start(t, options)
		options.NamePrefix = "south-"
		south := simcluster.Start(t, options)

		_, err = backup.Restore(ctx, p.dial(north), &archive)
		require.NoError(t, err)
		p.confirm(north, "")
		p.mirrorOnce(north, south)
		require.NoError(t, p.openDefault(north).Truncate(ctx, "/brief", 1))
		lost, err := p.openDefault(north).Stat(ctx, "/brief")
		require.NoError(t, err)
		p.promote(south)
		require.NoError(t, p.openDefault(south).Truncate(ctx, "/brief", 2))
		require.Error(t, p.openDefault(south).WriteFileIfUnchanged(ctx, "/brief", nil, lost))
	})
}

func TestStandbyErasesRemovedFileOfIdleVolume(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	runSmallPair(t, simcluster.Options{}, func(t *testing.T, p *pair) {
		ctx, volume := t.Context(), p.openDefault(p.east)
		require.NoError(t, volume.WriteFile(ctx, "/brief", make([]byte, 100_000), 0o644))
		p.mirrorOnce(p.east, p.west)
		purgeFile(t, volume, "/brief")
		time.Sleep(time.Minute)
		p.startMirror(p.east, p.west, mirror.Options{})
		operator := p.dialOperator(p.west)
		p.waitUntil("the standby stores nothing", func() bool {
			status, err := session.CallCluster(ctx, operator.Client, wire.GetStatus, &wire.Empty{})
			return err == nil && status.StoredBytes == 0
		})
	})
}

// The slow disk keeps the repair after the promotion from reaching the volume with the highest ID before the client does.
func TestFormerPrimaryForgetsItsLostKeyEpochsBeforeItServes(t *testing.T) {
	runSmallPair(t, simcluster.Options{}, func(t *testing.T, p *pair) {
		ctx, administrator := t.Context(), p.dial(p.east)
		for index := range 8 {
			require.NoError(t, administrator.CreateVolume(ctx, fmt.Sprint("volume", index)))
		}
		p.mirrorOnce(p.east, p.west)
		volumes, err := mirror.ListVolumes(ctx, administrator)
		require.NoError(t, err)
		for _, volume := range slices.Repeat(volumes, 2) {
			require.NoError(t, administrator.RotateKey(ctx, volume.Name))
		}
		p.promote(p.west)
		name := slices.MaxFunc(volumes, func(a, b *wire.MirroredVolume) int { return cmp.Compare(a.Id, b.Id) }).Name
		require.NoError(t, p.openVolume(p.dial(p.west), name).WriteFile(ctx, "/file", nil, 0o644))
		p.east.Meta[0].SetSyncDelay(200 * time.Millisecond)
		require.NoError(t, p.trySwitch(p.west, p.east, mirror.Options{BackupDirectory: t.TempDir()}))
		require.Contains(t, readTree(t, p.openVolume(p.dial(p.east), name)), "/file")
	})
}

func TestTrashPolicyFollowsPrimary(t *testing.T) {
	runSmallPair(t, simcluster.Options{}, func(t *testing.T, p *pair) {
		// replaceRetention returns the previous value.
		replaceRetention := func(c *simcluster.Cluster, seconds uint32) uint32 {
			volume := c.OpenVolume(p.newHost())
			summary, err := volume.GetTrashSummary(t.Context())
			require.NoError(t, err)
			previous := summary.Policy.RetentionSeconds
			summary.Policy.RetentionSeconds = seconds
			require.NoError(t, volume.SetTrashPolicy(t.Context(), summary.Policy))
			return previous
		}
		replaceRetention(p.east, 100)
		p.switchSites(p.east, p.west)
		p.isFailback = true
		p.startMirror(p.west, p.east, mirror.Options{})
		time.Sleep(30 * time.Second)
		require.EqualValues(t, 100, replaceRetention(p.west, 200))
		time.Sleep(15 * time.Second)
		p.promote(p.east)
		require.EqualValues(t, 200, replaceRetention(p.east, 300))
	})
}
