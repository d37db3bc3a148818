package cluster

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/consensus"
	"github.com/blindfs/blindfs/internal/server/kv"
)

// A recovery may have lost a hold or an undeletion.
func TestUnconfirmedVolumeIsNeitherExpiredNorPurged(t *testing.T) {
	db, err := kv.Open(vfs.NewMem(), "db", kv.Options{})
	require.NoError(t, err)
	defer db.Close()
	const scheduled, deleted = 7, 8
	var snapshotCounts, purgeCounts []int
	require.NoError(t, db.Store(0).Update(1, 1, func(writer kv.Writer) {
		tx := &auditWriter{Writer: writer, time: time.Unix(1000, 0), serviceTime: time.Hour}
		for id, name := range map[uint64]string{scheduled: "scheduled", deleted: "deleted"} {
			err = errors.Join(err, applyCreateVolume(tx, &wire.Volume{Id: id, Name: name, Keyring: [][]byte{{1}}}))
			storeSnapshot(tx, id, &wire.SnapshotInfo{Id: 2 * id, Name: "old", IntervalSeconds: 60})
			storeSnapshot(tx, id, &wire.SnapshotInfo{Id: 2*id + 1, Name: "new", IntervalSeconds: 60})
		}
		err = errors.Join(err, applySetSchedule(tx, &wire.SnapshotSchedule{Volume: scheduled, IntervalSeconds: 60, KeepCount: 1}), applyDeleteVolume(tx, deleted, true))
		advanceServiceTime(tx, 2*time.Hour)
		purges := &purger{service: &service{}}
		purges.config.UndeletePeriod = time.Minute
		purgeCounts = append(purgeCounts, len(purges.listJobs(tx)))
		StateMachine{}.Recover(tx, consensus.Entry{})
		for range 2 {
			advanceSchedule(tx, scheduled, 60)
			snapshotCounts, purgeCounts = append(snapshotCounts, len(listSnapshots(tx, scheduled))), append(purgeCounts, len(purges.listJobs(tx)))
			err = errors.Join(err, confirmMembers(tx, scheduled, true))
		}
	}))
	require.NoError(t, err)
	assert.Equal(t, []int{2, 1}, snapshotCounts)
	assert.Equal(t, []int{1, 0, 0}, purgeCounts)
}

func TestScheduleAtSnapshotLimitResumesAfterConfirmation(t *testing.T) {
	db, err := kv.Open(vfs.NewMem(), "db", kv.Options{})
	require.NoError(t, err)
	defer db.Close()
	const volume = 7
	var unconfirmedErr, confirmedErr error
	var snapshotCounts []int
	require.NoError(t, db.Store(0).Update(1, 1, func(writer kv.Writer) {
		tx := &auditWriter{Writer: writer, time: time.Unix(1000, 0), serviceTime: time.Hour}
		err = errors.Join(applyCreateVolume(tx, &wire.Volume{Id: volume, Name: "scheduled", Keyring: [][]byte{{1}}}),
			applySetSchedule(tx, &wire.SnapshotSchedule{Volume: volume, IntervalSeconds: 60, KeepCount: 3}))
		StateMachine{}.Recover(tx, consensus.Entry{})
		for id := range uint64(MaxSnapshots) {
			storeSnapshot(tx, volume, &wire.SnapshotInfo{Id: id + 1, Name: fmt.Sprint(id), IntervalSeconds: 60})
		}
		beginSnapshot := func() error {
			_, err := applyBeginSnapshot(tx, &wire.PendingSnapshot{Volume: volume, Info: &wire.SnapshotInfo{Name: "next", IntervalSeconds: 60}})
			snapshotCounts = append(snapshotCounts, len(listSnapshots(tx, volume)))
			return err
		}
		unconfirmedErr = beginSnapshot()
		err = errors.Join(err, confirmMembers(tx, volume, true))
		confirmedErr = beginSnapshot()
	}))
	require.NoError(t, err)
	assert.ErrorContains(t, unconfirmedErr, "limit")
	assert.NoError(t, confirmedErr)
	assert.Equal(t, []int{MaxSnapshots, 3}, snapshotCounts)
}
