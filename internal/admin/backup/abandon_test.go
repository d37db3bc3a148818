package backup_test

import (
	"bytes"
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/admin/backup"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/longtest"
)

// interruptRestore stores all of stream but its trailer.
func (f *fixture) interruptRestore(stream []byte) {
	time.Sleep(10 * time.Second) // The cluster reaches its feature level.
	operator := dialWithoutKeys(f.target, "interrupted")
	_, err := backup.Restore(f.ctx, operator, bytes.NewReader(stream[:len(stream)-1]))
	require.ErrorContains(f.t, err, "incomplete")
	require.NoError(f.t, operator.Close())
}

// requireOnlyRestoredBlocks compares the target with a volume whose files have blockCount blocks, once all deletions are due.
func (f *fixture) requireOnlyRestoredBlocks(blockCount int) {
	time.Sleep(90 * time.Second)
	status := f.getStatus(f.target)
	require.True(f.t, status.Healthy, "%v", status.Problems)
	require.EqualValues(f.t, 3*blockCount*format.SealedBlockSize, status.StoredBytes)
}

// The second backup shares write IDs with the first, whose deletion the storage servers have not finished.
func TestChangedVolumeIsRestoredAfterAbandon(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for _, isAbandonInterrupted := range []bool{false, true} {
		runFixture(t, func(t *testing.T, f *fixture) {
			const smallCount, largeBlocks = 150, 1100 // A shard needs several steps, and the sweep.
			large := f.create(format.RootID, "large", namespace.NewInode{Data: f.newData(largeBlocks*format.BlockSize - 1)})
			for index := range smallCount {
				f.create(format.RootID, fmt.Sprint(index), namespace.NewInode{Data: f.newData(10)})
			}
			first := f.writeBackup()
			f.interruptRestore(first)
			require.NoError(t, f.WriteAt(f.ctx, large, []byte("changed"), 0))
			require.NoError(t, f.Unlink(f.ctx, format.RootID, "0"))

			operator := dialWithoutKeys(f.target, "operator")
			if isAbandonInterrupted {
				request := &wire.RestoreRequest{Id: &wire.RestoreID{Volume: getVolumeID(t, f.member)}, Abandon: true, KeepsId: true}
				_, err := session.CallCluster(f.ctx, operator.Client, wire.RestoreVolume, request)
				require.NoError(t, err)
			} else {
				require.NoError(t, backup.Abandon(f.ctx, operator, bytes.NewReader(first)))
			}
			second := f.writeBackup()
			f.interruptRestore(second)
			restored := f.restore(second)
			f.requireOnlyRestoredBlocks(largeBlocks + smallCount - 1)
			f.requireEqualTrees(restored)
			require.ErrorIs(t, backup.Abandon(f.ctx, operator, bytes.NewReader(first)), errcode.Conflict)
		})
	}
}

// Its earlier records are gone, although the same backup is being restored again.
func TestAbandonedRestoreDoesNotContinue(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.create(format.RootID, "file", namespace.NewInode{Data: f.newData(100)})
		stream, result := f.writeBackup(), make(chan error)
		time.Sleep(10 * time.Second)
		input, output := io.Pipe()
		go func() {
			_, err := backup.Restore(f.ctx, dialWithoutKeys(f.target, "paused"), input)
			result <- err
		}()
		_, err := output.Write(stream[:len(stream)-1])
		require.NoError(t, err)
		time.Sleep(time.Second)
		require.NoError(t, backup.Abandon(f.ctx, dialWithoutKeys(f.target, "operator"), bytes.NewReader(stream)))
		f.interruptRestore(stream)
		_, err = output.Write(stream[len(stream)-1:])
		require.NoError(t, err)
		require.NoError(t, output.Close())
		require.ErrorIs(t, <-result, errcode.Conflict)
		f.requireEqualTrees(f.restore(stream))
	})
}

// The isolated server never had the blocks, so the second restore does not wait for it to delete them.
func TestLateDeletionOfAbandonedRestoreErasesNoNewCopy(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	runFixture(t, func(t *testing.T, f *fixture) {
		f.create(format.RootID, "file", namespace.NewInode{Data: f.newData(100)})
		stream := f.writeBackup()
		time.Sleep(10 * time.Second)
		f.target.Net.Isolate(f.target.Storage[0].Name)
		f.interruptRestore(stream)
		require.NoError(t, backup.Abandon(f.ctx, dialWithoutKeys(f.target, "operator"), bytes.NewReader(stream)))
		time.Sleep(time.Minute)
		f.target.Net.Heal()
		restored := f.restore(stream)
		f.requireOnlyRestoredBlocks(1)
		f.requireEqualTrees(restored)
	})
}

// A client of an earlier release omits KeepsId.
func TestAbandonWithoutKeepsIDRetiresVolume(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.create(format.RootID, "file", namespace.NewInode{Data: f.newData(100)})
		stream, operator := f.writeBackup(), dialWithoutKeys(f.target, "operator")
		f.interruptRestore(stream)
		request := &wire.RestoreRequest{Id: &wire.RestoreID{Volume: getVolumeID(t, f.member)}, Abandon: true}
		_, err := session.CallCluster(f.ctx, operator.Client, wire.RestoreVolume, request)
		require.NoError(t, err)
		time.Sleep(time.Minute)
		require.Zero(t, f.getStatus(f.target).StoredBytes)
		_, err = backup.Restore(f.ctx, operator, bytes.NewReader(stream))
		require.ErrorContains(t, err, "was deleted")
	})
}
