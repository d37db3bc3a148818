package backup_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/admin/backup"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

func TestBackupResumesWithOtherGenerations(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.create(format.RootID, "file", namespace.NewInode{Data: f.newData(1<<20 + 1<<18)})
		f.createSnapshot("monday")
		ofOtherSite := backup.EditRecords(t, f.writeSnapshot("monday", ""), func(record *wire.BackupRecord) {
			if window := record.GetWindow(); window != nil {
				window.State.Generation += 7
			}
		})
		file, err := os.Create(filepath.Join(t.TempDir(), "backup"))
		require.NoError(t, err)
		defer file.Close()
		_, err = file.Write(ofOtherSite[:1<<20+1<<17])
		require.NoError(t, err)
		summary, err := backup.WriteFile(f.ctx, f.member, backup.Source{VolumeName: volumeName, SnapshotName: "monday"}, file)
		require.NoError(t, err)
		require.NotZero(t, summary.ResumedBytes)
		stream, err := os.ReadFile(file.Name())
		require.NoError(t, err)
		f.restore(stream)
	})
}

func TestAnotherBackupResumesOrAbandonsRestore(t *testing.T) {
	for _, abandons := range []bool{false, true} {
		runFixture(t, func(t *testing.T, f *fixture) {
			f.create(format.RootID, "file", namespace.NewInode{Data: f.newData(100)})
			f.createSnapshot("monday")
			stream, operator := f.writeSnapshot("monday", ""), dialWithoutKeys(f.target, "interrupted")
			_, err := backup.Restore(f.ctx, operator, bytes.NewReader(stream[:len(stream)-1]))
			require.ErrorContains(t, err, "incomplete")
			_, err = backup.Restore(f.ctx, operator, bytes.NewReader(f.writeBackup()))
			require.ErrorContains(t, err, "another backup")
			if abandons {
				require.NoError(t, backup.Abandon(f.ctx, operator, bytes.NewReader(f.writeBackup())))
				f.requireEqualTrees(f.restore(f.writeBackup()))
			} else {
				f.requireEqualTrees(f.restore(f.writeSnapshot("monday", "")))
			}
		})
	}
}

func TestRestoredVolumeGetsDefaultSchedule(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		time.Sleep(10 * time.Second) // The cluster reaches its feature level.
		_, err := session.CallCluster(f.ctx, dialWithoutKeys(f.target, "scheduler").Client, wire.SetDefaultSchedule, &wire.SnapshotSchedule{IntervalSeconds: 60, KeepCount: 1})
		require.NoError(t, err)
		restored := f.restore(f.writeBackup())
		time.Sleep(70 * time.Second)
		snapshots, err := restored.ListSnapshots(f.ctx)
		require.NoError(t, err)
		require.Len(t, snapshots, 1)
	})
}
