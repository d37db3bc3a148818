package meta_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs"
	"github.com/blindfs/blindfs/internal/client/sdkclient"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/verify/knownbug"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

func (s *laggingShardScenario) openSDKVolume() *blindfs.Volume {
	volume, err := (*blindfs.Client)(sdkclient.New(s.admin, simcluster.VolumeName)).Volume(s.Context(), "")
	require.NoError(s, err)
	return volume
}

func TestRenameAfterRecoveryPublishesNoOlderStateOfClosedFile(t *testing.T) {
	runWithLaggingShard(t, func(s *laggingShardScenario) {
		file, _ := s.openDescriptor("SDK", "temporary")
		require.NoError(s, writeBlock(file, 0))
		s.isolateReplica()
		require.NoError(s, writeBlock(file, 1))
		require.NoError(s, file.(*blindfs.File).Close())
		volume := s.openSDKVolume()
		s.loseMajority()
		time.Sleep(time.Minute)

		renameErr := volume.Rename(s.Context(), "temporary", "file")
		info, statErr := s.openSDKVolume().Stat(s.Context(), "file")
		knownbug.ExpectFailure(s, "redo2", func(t require.TestingT) {
			if !errors.Is(errors.Join(renameErr, statErr), blindfs.ErrDataMissing) {
				require.NoError(s, errors.Join(renameErr, statErr))
				require.EqualValues(t, format.BlockSize+len("data"), info.Size())
			}
		})
	})
}

func TestDiffNamesIncompleteFile(t *testing.T) {
	runWithLaggingShard(t, func(s *laggingShardScenario) {
		s.createSnapshot(s.volume, "old")
		s.rotateLog([]byte("first"), 5)
		s.loseMajority()
		s.requireDamaged(s.volume, "log.1")
		volume := s.openSDKVolume()
		snapshot, err := volume.OpenSnapshot(s.Context(), "old")
		require.NoError(s, err)
		var paths []string
		err = snapshot.Diff(s.Context(), volume, "/", func(difference blindfs.Difference) error {
			paths = append(paths, difference.Path)
			return nil
		})
		knownbug.ExpectFailure(s, "redo3", func(t require.TestingT) { require.Contains(t, fmt.Sprint(paths, err), "log.1") })
	})
}
