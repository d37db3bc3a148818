package meta_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/meta"
	"github.com/blindfs/blindfs/internal/server/meta/cluster"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

const (
	shortUndeletePeriod = time.Minute
	// purgeDelay is the longest time by which a purge follows the end of its period.
	purgeDelay = cluster.ServiceTimeResolution
	year       = 365 * 24 * time.Hour
)

func shortenUndeletePeriod(config *meta.Config) { config.Cluster.UndeletePeriod = shortUndeletePeriod }

// applyClockOffsets runs every metadata server with each offset for a second.
func (f snapshotFixture) applyClockOffsets(offsets ...time.Duration) {
	for _, offset := range offsets {
		for _, node := range f.Meta {
			node.SetClockOffset(offset)
		}
		time.Sleep(time.Second)
	}
}

func (f snapshotFixture) countDeletedVolumes(t *testing.T) int {
	deleted, err := session.CallCluster(t.Context(), f.administrator.Client, wire.ListVolumes, &wire.ListVolumesRequest{Deleted: true})
	require.NoError(t, err)
	return len(deleted.Volumes)
}

func TestPurgeIgnoresWallClocks(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for _, deletionOffset := range []time.Duration{-year, 0, year} {
		t.Run(deletionOffset.String(), func(t *testing.T) {
			runSnapshotTest(t, simcluster.Options{ConfigureMeta: shortenUndeletePeriod}, func(t *testing.T, f snapshotFixture) {
				_, err := f.volume.CreateSnapshot(t.Context(), "monday")
				require.NoError(t, err)
				f.applyClockOffsets(deletionOffset)
				require.NoError(t, f.administrator.DeleteVolume(t.Context(), simcluster.VolumeName))
				f.applyClockOffsets(2*year, -2*year, 0)
				time.Sleep(shortUndeletePeriod / 2)
				f.CrashAll()
				time.Sleep(2 * shortUndeletePeriod)
				for _, node := range f.GetNodes() {
					node.Start()
				}
				time.Sleep(purgeDelay)
				require.Equal(t, 1, f.countDeletedVolumes(t), "neither a clock's jump nor an outage counts")
				time.Sleep(shortUndeletePeriod/2 + purgeDelay)
				require.Zero(t, f.countDeletedVolumes(t), "the service time before the restart counts")
			})
		})
	}
}

func TestWrongClocksExpireNoScheduledSnapshot(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	runSnapshotTest(t, simcluster.Options{}, func(t *testing.T, f snapshotFixture) {
		f.setSchedule(t, 3)
		time.Sleep(time.Second)
		first := f.listSnapshots(t)[0]
		f.applyClockOffsets(year, 0, 2*year, 0, -year, 0)
		require.Equal(t, first.Id, f.listSnapshots(t)[0].Id)
		time.Sleep(4 * time.Minute)
		require.Len(t, f.listSnapshots(t), 3, "the extra snapshots expire")
	})
}

func TestScheduledSnapshotsAreAudited(t *testing.T) {
	runSnapshotTest(t, simcluster.Options{}, func(t *testing.T, f snapshotFixture) {
		f.setSchedule(t, 1)
		time.Sleep(500 * time.Millisecond)
		name := f.listSnapshots(t)[0].Name
		time.Sleep(time.Minute + time.Second)
		audit, err := session.CallCluster(t.Context(), f.administrator.Client, wire.ReadAudit, &wire.ReadAuditRequest{})
		require.NoError(t, err)
		entries := slices.DeleteFunc(audit.Entries, func(entry *wire.AuditEntry) bool { return entry.SnapshotName != name })
		require.Len(t, entries, 2)
		require.Equal(t, wire.AuditEntry_CREATE_SNAPSHOT, entries[0].Action)
		require.Equal(t, wire.AuditEntry_DELETE_SNAPSHOT, entries[1].Action)
	})
}
