package meta_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

// snapshotFixture is a cluster with its administrator's client.
type snapshotFixture struct {
	*simcluster.Cluster
	administrator *client.Client
	volume        *client.Volume
	volumeID      uint64
}

func runSnapshotTest(t *testing.T, options simcluster.Options, test func(*testing.T, snapshotFixture)) {
	t.Parallel()
	simcluster.Run(t, options, func(t *testing.T, cluster *simcluster.Cluster) {
		administrator := cluster.Dial("administrator", nil)
		stored, err := administrator.FetchVolume(t.Context(), simcluster.VolumeName)
		require.NoError(t, err)
		test(t, snapshotFixture{cluster, administrator, cluster.OpenVolume("writer"), stored.Id})
	})
}

func (f snapshotFixture) listSnapshots(t *testing.T) []*wire.SnapshotInfo {
	infos, err := f.volume.ListSnapshots(t.Context())
	require.NoError(t, err)
	return infos
}

func (f snapshotFixture) placeHold(t *testing.T, info *wire.SnapshotInfo) *wire.ReleaseHoldRequest {
	reference := &wire.SnapshotReference{Volume: f.volumeID, Name: info.Name, Id: info.Id}
	held, err := session.CallCluster(t.Context(), f.administrator.Client, wire.PlaceHold, &wire.PlaceHoldRequest{Snapshot: reference, Reason: "case"})
	require.NoError(t, err)
	return &wire.ReleaseHoldRequest{Snapshot: reference, HoldId: held.Hold.Id}
}

func (f snapshotFixture) setSchedule(t *testing.T, keepCount uint32) {
	err := f.administrator.SetSnapshotSchedule(t.Context(), &wire.SnapshotSchedule{Volume: f.volumeID, IntervalSeconds: 60, KeepCount: keepCount})
	require.NoError(t, err)
}

func TestRetentionSparesHeldAndManualSnapshots(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	runSnapshotTest(t, simcluster.Options{}, func(t *testing.T, f snapshotFixture) {
		_, err := f.volume.CreateSnapshot(t.Context(), "manual")
		require.NoError(t, err)
		f.setSchedule(t, 1)
		time.Sleep(500 * time.Millisecond)
		held := f.listSnapshots(t)[1]
		f.placeHold(t, held)
		time.Sleep(2*time.Minute + time.Second)
		f.setSchedule(t, 0)

		infos := f.listSnapshots(t)
		require.Len(t, infos, 3)
		require.Equal(t, []string{"manual", held.Name}, []string{infos[0].Name, infos[1].Name})
		require.WithinDuration(t, time.Now(), time.Unix(0, infos[2].TimeNs), 61*time.Second)
		time.Sleep(61 * time.Second)
		require.Equal(t, infos[2].Id, f.listSnapshots(t)[2].Id, "a removed schedule deletes nothing")
	})
}

func TestScheduleSurvivesClockJump(t *testing.T) {
	runSnapshotTest(t, simcluster.Options{}, func(t *testing.T, f snapshotFixture) {
		f.setSchedule(t, 10)
		for _, offset := range []time.Duration{1000 * time.Hour, 0} {
			for _, node := range f.Meta {
				node.SetClockOffset(offset)
			}
			time.Sleep(time.Second)
		}
		count := len(f.listSnapshots(t))
		time.Sleep(61 * time.Second)
		require.Greater(t, len(f.listSnapshots(t)), count)
	})
}

func TestReleaseNeedsTwoEarlierAdministrators(t *testing.T) {
	runSnapshotTest(t, simcluster.Options{}, func(t *testing.T, f snapshotFixture) {
		ctx := t.Context()
		alice, _ := f.AddMember(f.administrator, simcluster.VolumeName, "alice", wire.Role_ADMIN)
		info, err := f.volume.CreateSnapshot(ctx, "held")
		require.NoError(t, err)
		release := f.placeHold(t, info)
		alias, _ := f.AddMember(f.administrator, simcluster.VolumeName, "alias", wire.Role_ADMIN)
		for index, approver := range []*client.Client{alias, alice, alice, alias} {
			_, err = session.CallCluster(ctx, approver.Client, wire.ReleaseHold, release)
			require.Equal(t, approver == alice, err == nil, "approval %d: %v", index, err)
			require.ErrorIs(t, f.volume.DeleteSnapshot(ctx, "held"), errcode.PermissionDenied)
			require.ErrorIs(t, f.administrator.DeleteVolume(ctx, simcluster.VolumeName), errcode.PermissionDenied)
		}
		_, err = f.administrator.ApproveRelease(ctx, release.Snapshot, release.HoldId)
		require.NoError(t, err)

		f.placeHold(t, info)
		info, err = session.CallCluster(ctx, alice.Client, wire.ReleaseHold, release)
		require.NoError(t, err)
		require.Empty(t, info.Hold.ReleaseApprovedBy, "a delayed approval does not count for a later hold")
	})
}

func TestDeletedVolumeIsClosedAndLaterPurged(t *testing.T) {
	runSnapshotTest(t, simcluster.Options{ConfigureMeta: shortenUndeletePeriod}, func(t *testing.T, f snapshotFixture) {
		for index := range 3 {
			file, err := f.volume.Create(t.Context(), format.RootID, fmt.Sprint(index), namespace.NewInode{Data: make([]byte, 5<<20)})
			require.NoError(t, err)
			_, err = f.volume.CreateSnapshot(t.Context(), fmt.Sprint(index))
			require.NoError(t, err)
			require.NoError(t, f.volume.Truncate(t.Context(), file.ID, 1))
		}
		member, _ := f.AddMember(f.administrator, simcluster.VolumeName, "alice", wire.Role_WRITER)
		opened, err := member.OpenVolume(t.Context(), simcluster.VolumeName)
		require.NoError(t, err)
		file, err := opened.Lookup(t.Context(), format.RootID, "0")
		require.NoError(t, err)
		require.NoError(t, f.administrator.DeleteVolume(t.Context(), simcluster.VolumeName))
		_, err = opened.Stat(t.Context(), file.ID)
		require.ErrorIs(t, err, errcode.PermissionDenied)
		require.ErrorIs(t, f.volume.Truncate(t.Context(), file.ID, 2), errcode.PermissionDenied)

		for index, delay := range []time.Duration{shortUndeletePeriod - time.Second, purgeDelay + 2*time.Second} {
			time.Sleep(delay)
			deleted, err := session.CallCluster(t.Context(), f.administrator.Client, wire.ListVolumes, &wire.ListVolumesRequest{Deleted: true})
			require.NoError(t, err)
			require.Len(t, deleted.Volumes, 1-index)
		}
		time.Sleep(30 * time.Second)
		status, err := session.CallCluster(t.Context(), f.administrator.Client, wire.GetStatus, &wire.Empty{})
		require.NoError(t, err)
		require.Equal(t, []uint64{0, 0, 0}, []uint64{status.StoredBytes, status.SnapshotBlocks, status.SnapshotCount})
	})
}

func TestFreezeEndsWithoutItsCoordinator(t *testing.T) {
	var isCutting atomic.Bool
	observe := func(_ *simcluster.Node, _ rpc.Peer, request rpc.Message) {
		if step, ok := request.(*wire.SnapshotStep); ok && step.Action == wire.SnapshotStep_CUT {
			isCutting.Store(true)
		}
	}
	runSnapshotTest(t, simcluster.Options{Observe: observe}, func(t *testing.T, f snapshotFixture) {
		for _, node := range f.Meta {
			node.SetSyncDelay(10 * time.Millisecond)
		}
		f.setSchedule(t, 1)
		require.Eventually(t, isCutting.Load, time.Second, time.Millisecond)
		f.CrashAll()
		for _, node := range f.GetNodes() {
			node.Start()
		}
		restartTime := time.Now()
		for index := range 16 {
			_, err := f.volume.Create(t.Context(), format.RootID, fmt.Sprint(index), namespace.NewInode{})
			require.NoError(t, err)
		}
		require.Less(t, time.Since(restartTime), 9*time.Second, "in virtual time, the shards thaw before the creation times out")
		require.Empty(t, f.listSnapshots(t))
		time.Sleep(time.Minute)
		require.Len(t, f.listSnapshots(t), 1)
	})
}
