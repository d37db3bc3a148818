package meta_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs"
	"github.com/blindfs/blindfs/internal/client/clienttest"
	"github.com/blindfs/blindfs/internal/client/namespace"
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

// No surviving server, and no other client, knows of the lost write.
func TestRenameByAnotherClientPublishesNoOlderStateOfClosedFile(t *testing.T) {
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
		knownbug.ExpectFailure(s, "redo2", func(t require.TestingT) {
			if !errors.Is(errors.Join(renameErr, statErr), blindfs.ErrDataMissing) {
				require.NoError(s, errors.Join(renameErr, statErr))
				require.EqualValues(t, format.BlockSize+len("data"), info.Size())
			}
		})
	})
}

// The file is created in the lost period, but its empty contents were committed before it.
func TestFileFromSpareWithLostWritesReplacesNoOtherFile(t *testing.T) {
	runWithLaggingShard(t, func(s *laggingShardScenario) {
		s.createInOtherShard(simcluster.VolumeName, "file", []byte("old"))
		s.volume.EnableSpareFiles()
		fileCount := 0
		createFile := func() (string, format.FileID) {
			fileCount++
			name := fmt.Sprint("temporary", fileCount)
			id := clienttest.CreateInode(s.T, s.volume, format.RootID, name, namespace.NewInode{}).ID
			time.Sleep(time.Second) // The next spare file is committed.
			return name, id
		}
		// From the second creation on, contentShard is the shard of the newest spare file.
		for fileCount < 2 || s.contentShard.Load() == getNameShard(s.fetchVolumeID()) {
			createFile()
		}
		s.isShardPinned.Store(true)
		s.isolateReplica()
		name, id := createFile()
		for format.GetFileShard(id, laggingShardCount) != s.contentShard.Load() {
			name, id = createFile()
		}
		require.NoError(s, s.volume.WriteAt(s.Context(), id, []byte("new"), 0))
		s.loseMajority()
		time.Sleep(time.Minute)

		if err := s.openSDKVolume().Rename(s.Context(), name, "file"); err != nil {
			require.ErrorIs(s, err, blindfs.ErrDataMissing)
		}
		info, err := s.openSDKVolume().Stat(s.Context(), "file")
		require.NoError(s, err)
		knownbug.ExpectFailure(s, "redo2", func(t require.TestingT) { require.EqualValues(t, len("old"), info.Size()) })
	})
}
