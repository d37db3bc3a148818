package backup_test

import (
	"bytes"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/admin/backup"
	"github.com/blindfs/blindfs/internal/client/clienttest"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/metaclient"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/longtest"
)

func (f *fixture) createSnapshot(name string) {
	_, err := f.CreateSnapshot(f.ctx, name)
	require.NoError(f.t, err)
}

func (f *fixture) writeSnapshot(name, baseName string) []byte {
	var output bytes.Buffer
	_, err := backup.Write(f.ctx, dialWithoutKeys(f.source, "backup"), backup.Source{VolumeName: volumeName, SnapshotName: name, BaseName: baseName}, &output)
	require.NoError(f.t, err)
	return output.Bytes()
}

func (f *fixture) mergeBackups(full, increment []byte) []byte {
	var merged bytes.Buffer
	_, err := backup.Merge(bytes.NewReader(full), bytes.NewReader(increment), &merged)
	require.NoError(f.t, err)
	return merged.Bytes()
}

func (f *fixture) requireRestoredTree(expected map[string]node, stream []byte) {
	actual := f.readTree(f.restore(stream))
	require.Len(f.t, actual, len(expected))
	for path, n := range expected {
		n.StoredBlockCount = actual[path].StoredBlockCount // The source counts the blocks of snapshots.
		require.Equal(f.t, n.Info, actual[path].Info, path)
		require.Equal(f.t, n.extendedAttributes, actual[path].extendedAttributes, path)
		require.True(f.t, bytes.Equal(n.data, actual[path].data), path)
	}
}

func TestMergedIncrementsEqualTheirSnapshot(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	runFixture(t, func(t *testing.T, f *fixture) {
		directory := f.create(format.RootID, "directory", namespace.NewInode{Mode: fs.ModeDir})
		large := f.create(format.RootID, "large", namespace.NewInode{Data: f.newData(12 << 20)})
		for index := range 80 {
			f.create(directory, fmt.Sprint(index), namespace.NewInode{Data: f.newData(index)})
		}
		unnamed, handle, err := f.CreateUnlinked(f.ctx, namespace.NewInode{Data: f.newData(9)})
		require.NoError(t, err)
		defer handle.Close()
		f.createSnapshot("first")

		require.NoError(t, f.WriteAt(f.ctx, large, f.newData(10), 3<<20))
		require.NoError(t, f.Unlink(f.ctx, directory, "1"))
		_, err = f.Link(f.ctx, unnamed.ID, directory, "named", false)
		require.NoError(t, err)
		f.createSnapshot("second")

		require.NoError(t, f.Truncate(f.ctx, large, 5<<20))
		require.NoError(t, f.Truncate(f.ctx, large, 10<<20))
		require.NoError(t, f.Rename(f.ctx, directory, "2", format.RootID, "moved", 0))
		nested := f.create(format.RootID, "nested", namespace.NewInode{Mode: fs.ModeDir})
		require.NoError(t, f.Rename(f.ctx, format.RootID, "directory", nested, "directory", 0))
		f.createSnapshot("deleted")
		require.NoError(t, f.SetExtendedAttribute(f.ctx, unnamed.ID, "user.note", []byte("text"), 0))
		f.createSnapshot("kept")
		require.NoError(t, f.member.RotateKey(f.ctx, volumeName))
		_, err = f.Link(f.ctx, large, nested, "link", false)
		require.NoError(t, err)
		f.createSnapshot("third")
		require.NoError(t, f.DeleteSnapshot(f.ctx, "deleted"))
		expected := f.readTree(f.Volume)

		require.NoError(t, f.Unlink(f.ctx, format.RootID, "large"))
		for index := range 80 {
			f.create(directory, fmt.Sprint("later", index), namespace.NewInode{})
		}
		time.Sleep(10 * time.Second)

		full, increments := f.writeSnapshot("first", ""), [][]byte{f.writeSnapshot("second", "first"), f.writeSnapshot("third", "second")}
		_, err = backup.Merge(bytes.NewReader(full), bytes.NewReader(increments[1]), io.Discard)
		require.ErrorIs(t, err, errcode.InvalidArgument)
		_, err = backup.Restore(f.ctx, dialWithoutKeys(f.target, "early"), bytes.NewReader(increments[0]))
		require.ErrorIs(t, err, errcode.InvalidArgument)
		for _, increment := range increments {
			require.Less(t, len(increment), 3<<20/2)
			full = f.mergeBackups(full, increment)
		}
		f.requireRestoredTree(expected, full)
	})
}

func TestIncrementCostsFollowTheChange(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	runFixture(t, func(t *testing.T, f *fixture) {
		f.createSnapshot("empty")
		var file format.FileID
		for index := range 300 {
			file = f.create(f.create(format.RootID, fmt.Sprint(index), namespace.NewInode{Mode: fs.ModeDir}), "file", namespace.NewInode{})
		}
		f.createSnapshot("filled")
		require.NoError(t, f.WriteAt(f.ctx, file, []byte("changed"), 0))
		f.createSnapshot("changed")
		var requestCount atomic.Int64
		f.observer.Store(new(func(request rpc.Message) {
			switch request.(type) {
			case *wire.ListChangedKeysRequest, *wire.ListInodesRequest, *wire.GetInodeRequest, *wire.LookupRequest, *wire.ExportDirectoryRequest:
				requestCount.Add(1)
			}
		}))
		increment := f.writeSnapshot("changed", "filled")
		require.LessOrEqual(t, requestCount.Load(), int64(f.member.ShardCount())+5)
		require.Less(t, len(increment), 16<<10)
		filled := f.mergeBackups(f.writeSnapshot("empty", ""), f.writeSnapshot("filled", "empty"))
		f.requireRestoredTree(f.readTree(f.Volume), f.mergeBackups(filled, increment))

		_, err := backup.Write(f.ctx, f.member, backup.Source{VolumeName: volumeName, SnapshotName: "filled", BaseName: "changed"}, io.Discard)
		require.ErrorContains(t, err, "is not older")
		f.delayBackup(300 * time.Millisecond)
		runAfterRequest[*wire.ListChangedKeysRequest](f, func() { assert.NoError(t, f.DeleteSnapshot(f.ctx, "filled")) })
		_, err = backup.Write(f.ctx, dialWithoutKeys(f.source, "backup"), backup.Source{VolumeName: volumeName, SnapshotName: "changed", BaseName: "filled"}, io.Discard)
		require.ErrorIs(t, err, errcode.FileDeleted)
	})
}

func TestBackupResumesFromAnyPrefix(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	runFixture(t, func(t *testing.T, f *fixture) {
		large := f.create(format.RootID, "large", namespace.NewInode{Data: f.newData(5 << 20)})
		f.createSnapshot("first")
		for index := range 20 {
			f.create(format.RootID, fmt.Sprint(index), namespace.NewInode{Data: f.newData(100_000)})
			require.NoError(t, f.WriteAt(f.ctx, large, []byte("changed"), int64(index%3)<<21))
		}
		f.createSnapshot("second")
		resumeBackup := func(partial []byte, baseName string) ([]byte, backup.Summary) {
			file, err := os.Create(filepath.Join(t.TempDir(), "partial"))
			require.NoError(t, err)
			defer file.Close()
			_, err = file.Write(partial)
			require.NoError(t, err)
			summary, err := backup.WriteFile(f.ctx, f.member, backup.Source{VolumeName: volumeName, SnapshotName: "second", BaseName: baseName}, file)
			require.NoError(t, err)
			complete, err := os.ReadFile(file.Name())
			require.NoError(t, err)
			return complete, summary
		}
		for baseName, otherBaseName := range map[string]string{"": "first", "first": ""} {
			expected, expectedSummary := resumeBackup(nil, baseName)
			for size := len(expected); size > 3<<19; size -= 300_001 {
				// A power loss can leave zeros after the last write.
				actual, summary := resumeBackup(append(expected[:size:size], make([]byte, 5000)...), baseName)
				require.True(t, bytes.Equal(expected, actual), "size %d", size)
				require.InDelta(t, size, summary.ResumedBytes, 1.1*(1<<20))
				require.Equal(t, expectedSummary.SealedBytes, summary.SealedBytes)
			}
			other, summary := resumeBackup(expected, otherBaseName)
			require.Zero(t, summary.ResumedBytes)
			_, err := backup.Verify(bytes.NewReader(other))
			require.NoError(t, err)
		}
	})
}

func TestTemporarySnapshotEndsWithItsSession(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	runFixture(t, func(t *testing.T, f *fixture) {
		clienttest.DisableTrash(t, f.Volume)
		f.create(format.RootID, "file", namespace.NewInode{Data: f.newData(100_000)})
		f.writeBackup()
		require.NoError(t, f.Unlink(f.ctx, format.RootID, "file"))
		time.Sleep(time.Minute)
		require.NotZero(t, f.getStatus(f.source).SnapshotBlocks)
		listed, err := f.ListSnapshots(f.ctx)
		require.NoError(t, err)
		require.Empty(t, listed)

		f.source.Net.Crash("backup")
		time.Sleep(2 * time.Minute)
		require.Zero(t, f.getStatus(f.source).StoredBytes)
	})
}

func TestBackupFailsIfItsSessionEnds(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.create(format.RootID, "file", namespace.NewInode{Data: f.newData(100)})
		operator := dialWithoutKeys(f.source, "backup")
		sessionID, err := operator.GetSessionID(f.ctx)
		require.NoError(t, err)
		f.delayBackup(300 * time.Millisecond)
		runAfterRequest[*wire.ListInodesRequest](f, func() {
			_, err := metaclient.Call(f.ctx, operator.Meta(), format.ClusterGroup, wire.CloseSession, &wire.SessionRequest{Id: sessionID})
			assert.NoError(t, err)
		})
		_, err = backup.Write(f.ctx, operator, backup.Source{VolumeName: volumeName}, io.Discard)
		require.ErrorIs(t, err, errcode.SessionExpired)
	})
}

func TestTemporarySnapshotDoesNotDelayVolumeDeletion(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	runFixture(t, func(t *testing.T, f *fixture) {
		file := f.create(format.RootID, "file", namespace.NewInode{Data: f.newData(100_000)})
		f.writeBackup()
		require.NoError(t, f.Truncate(f.ctx, file, 0))
		require.NoError(t, f.member.DeleteVolume(f.ctx, volumeName))
		require.NoError(t, f.member.PurgeVolume(f.ctx, volumeName))
		time.Sleep(time.Minute)
		require.Zero(t, f.getStatus(f.source).StoredBytes)
	})
}
