package meta_test

import (
	"errors"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs"
	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

func (s *laggingShardScenario) openSDKVolume() *blindfs.Volume {
	volume, err := (*blindfs.Client)(vfs.NewClient(s.admin, simcluster.VolumeName)).Volume(s.Context(), "")
	require.NoError(s, err)
	return volume
}

// No surviving server, and no other client, knows of the lost write.
func TestRenameByAnotherClientPublishesSurvivingStateOfClosedFile(t *testing.T) {
	runWithLaggingShard(t, func(s *laggingShardScenario) {
		file, _ := s.openDescriptor("SDK", "temporary")
		require.NoError(s, writeBlock(file, 0))
		s.isolateReplica()
		require.NoError(s, writeBlock(file, 1))
		require.NoError(s, file.(*blindfs.File).Close())
		s.loseMajority()
		time.Sleep(time.Minute)

		renameErr := s.openSDKVolume().Rename(s.Context(), "temporary", "file")
		info, statErr := s.openSDKVolume().Stat(s.Context(), "file")
		if !errors.Is(errors.Join(renameErr, statErr), blindfs.ErrDataMissing) {
			require.NoError(s, errors.Join(renameErr, statErr))
			require.EqualValues(s, len("data"), info.Size())
		}
	})
}

// This is `: > log; job >> log` with a recovery between the two, and `job` on another client.
func TestAppendByAnotherClientFollowsSurvivingState(t *testing.T) {
	runWithLaggingShard(t, func(s *laggingShardScenario) {
		s.createInOtherShard(simcluster.VolumeName, "log", []byte("old"))
		volume := s.openSDKVolume()
		s.isolateReplica()
		require.NoError(s, volume.Truncate(s.Context(), "log", 0))
		s.loseMajority()
		time.Sleep(time.Minute)

		file, err := volume.OpenFile(s.Context(), "log", os.O_WRONLY|os.O_APPEND, 0)
		require.NoError(s, err)
		_, err = file.WriteString("new")
		require.ErrorIs(s, errors.Join(err, file.Close()), blindfs.ErrDataMissing, "the client that truncated")

		volume = s.openSDKVolume()
		file, err = volume.OpenFile(s.Context(), "log", os.O_WRONLY|os.O_APPEND, 0)
		require.NoError(s, err)
		_, err = file.WriteString("new")
		writeErr := errors.Join(err, file.Close())
		contents, readErr := volume.ReadFile(s.Context(), "log")
		// The loss is reported if the storage servers have already deleted the block that the truncate superseded.
		if err := errors.Join(writeErr, readErr); !errors.Is(err, blindfs.ErrDataMissing) {
			require.NoError(s, err)
			require.Equal(s, "oldnew", string(contents))
		}
	})
}
