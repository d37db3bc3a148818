package buffered

import (
	"io/fs"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/content"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

// The kernel releases a file that is registered with io_uring without a FLUSH.
func TestCloseWithoutFlushRecordsEarlierLoss(t *testing.T) {
	runFixture(t, simcluster.Options{}, true, func(f *fixture) {
		file := f.file
		require.NoError(f, file.Buffer(f.Context(), Origin{}, content.NewAppend(f.drawBytes(60*format.BlockSize))))
		f.loseQuota()
		time.Sleep(2 * maxBatchAge)
		require.NotNil(f, file.getFailure())
		f.file = f.volume.OpenFile(f.id, true)
		require.ErrorIs(f, file.Close(), errcode.NoSpace)
		loss := f.volume.unreportedLoss.Swap(nil)
		require.NotNil(f, loss)
		require.ErrorIs(f, *loss, errcode.NoSpace)
	})
}

// bufferFailingAppend buffers an append whose commit will fail with TooLarge.
func (f *fixture) bufferFailingAppend() {
	require.NoError(f, f.other.Truncate(f.Context(), f.id, format.MaxFileSize))
	f.apply(content.NewAppend([]byte("past the largest size")))
}

// reopenAfterFailedFlush replaces f.file, whose failure only Flush reports.
func (f *fixture) reopenAfterFailedFlush() {
	require.ErrorIs(f, f.file.Flush(f.Context()), errcode.TooLarge)
	f.file.RecordFlushError()
	require.ErrorIs(f, f.file.Close(), errcode.TooLarge)
	f.file = f.volume.OpenFile(f.id, true)
}

func TestFailedCommitFailsTheOpenFiles(t *testing.T) {
	runFixture(t, simcluster.Options{}, true, func(f *fixture) {
		require.ErrorIs(f, f.file.Buffer(f.Context(), Origin{}, content.NewWrite([]byte("x"), -1)), errcode.InvalidArgument)
		f.bufferFailingAppend()
		second := f.volume.OpenFile(f.id, true)
		time.Sleep(2 * maxBatchAge)
		_, err := f.volume.Link(f.Context(), nil, f.id, format.RootID, "incomplete", false)
		require.ErrorIs(f, err, errcode.TooLarge)
		require.NoError(f, f.other.Truncate(f.Context(), f.id, 0))
		require.ErrorIs(f, f.file.Buffer(f.Context(), Origin{}, content.NewAppend([]byte("after a gap"))), errcode.TooLarge)
		require.ErrorIs(f, f.file.Sync(f.Context()), errcode.TooLarge)
		require.ErrorIs(f, f.file.Sync(f.Context()), errcode.TooLarge)
		f.requireWindow(nil, 0, 10)

		reopened := f.volume.OpenFile(f.id, true)
		require.NoError(f, reopened.Buffer(f.Context(), Origin{}, content.NewAppend([]byte("new"))))
		require.ErrorIs(f, second.ReportEarlierFailure(), errcode.TooLarge)
		for _, file := range []*File{second, reopened} {
			require.NoError(f, file.ReportEarlierFailure())
			require.NoError(f, file.Close())
		}
		f.requireCommitted([]byte("new"))
		require.True(f, f.volume.bufferedBlocks.TryAcquire(maxBufferedBlocks), "the failure did not release its memory")
	})
}

func TestReportedFailureBlocksNoCallByPath(t *testing.T) {
	runFixture(t, simcluster.Options{}, true, func(f *fixture) {
		f.bufferFailingAppend()
		require.ErrorIs(f, f.file.Flush(f.Context()), errcode.TooLarge)
		require.NoError(f, f.volume.Truncate(f.Context(), vfs.Checks{}, f.id, 1))
		require.ErrorIs(f, f.volume.PrepareRename(f.Context(), format.RootID, fileName), errcode.TooLarge)

		require.ErrorIs(f, f.file.Sync(f.Context()), errcode.TooLarge)
		require.NoError(f, f.volume.PrepareRename(f.Context(), format.RootID, fileName))
		_, err := f.volume.SetAttributes(f.Context(), nil, f.id, namespace.AttributeChange{ModifyTime: new(time.Unix(1234, 0))})
		require.NoError(f, err)
		require.ErrorIs(f, f.file.Sync(f.Context()), errcode.TooLarge)
		f.requireCommitted([]byte{0})
	})
}

func TestReportOfLaterFailureLeavesFileIncomplete(t *testing.T) {
	runFixture(t, simcluster.Options{}, true, func(f *fixture) {
		f.bufferFailingAppend()
		f.reopenAfterFailedFlush()
		f.bufferFailingAppend()
		require.ErrorIs(f, f.file.Sync(f.Context()), errcode.TooLarge)
		require.ErrorIs(f, f.volume.PrepareRename(f.Context(), format.RootID, fileName), errcode.TooLarge)
	})
}

func TestDirectoryRenameFailsWhileIncompleteFileHasName(t *testing.T) {
	runFixture(t, simcluster.Options{}, true, func(f *fixture) {
		_, err := f.other.Create(f.Context(), format.RootID, "directory", namespace.NewInode{Mode: fs.ModeDir})
		require.NoError(f, err)
		require.NoError(f, f.createOtherFile().Close())
		f.bufferFailingAppend()
		require.ErrorIs(f, f.volume.PrepareRename(f.Context(), format.RootID, "directory"), errcode.TooLarge)
		require.NoError(f, f.volume.PrepareRename(f.Context(), format.RootID, "other"))
		f.reopenAfterFailedFlush()
		require.NoError(f, f.other.Rename(f.Context(), format.RootID, "other", format.RootID, fileName, 0))
		require.NoError(f, f.volume.PrepareRename(f.Context(), format.RootID, "directory"))
	})
}

func TestSyncAllReportsLossUntilItsFileIsClosed(t *testing.T) {
	runFixture(t, simcluster.Options{}, true, func(f *fixture) {
		f.bufferFailingAppend()
		for range 2 {
			err := f.volume.SyncAll(f.Context())
			require.ErrorIs(f, err, errcode.TooLarge)
			require.ErrorContains(f, err, f.id.String())
		}
		f.reopenAfterFailedFlush()
		require.NoError(f, f.volume.SyncAll(f.Context()))
	})
}
