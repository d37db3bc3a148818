package meta_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs"
	"github.com/blindfs/blindfs/internal/client/clienttest"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

// prepareSpareFile sets contentShard to the shard of a spare file, and returns a function that creates an empty file there.
func (s *laggingShardScenario) prepareSpareFile(isInNameShard bool) func() (string, format.FileID) {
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
	for fileCount < 2 || (s.contentShard.Load() == getNameShard(s.fetchVolumeID())) != isInNameShard {
		createFile()
	}
	s.isShardPinned.Store(true)
	return func() (string, format.FileID) {
		name, id := createFile()
		for format.GetFileShard(id, laggingShardCount) != s.contentShard.Load() {
			name, id = createFile()
		}
		return name, id
	}
}

// The file is created in the lost period, but its empty contents were committed before it.
func TestFileFromSpareWithLostWritesReplacesNoOtherFile(t *testing.T) {
	t.Run("EdgeBlockKept", func(t *testing.T) { testFileFromSpareWithLostWrites(t, false) })
	t.Run("EdgeBlockDeleted", func(t *testing.T) { testFileFromSpareWithLostWrites(t, true) })
}

// A write needs the edge block that the lost commit has superseded, which storage servers delete after a few seconds.
func testFileFromSpareWithLostWrites(t *testing.T, isEdgeBlockDeleted bool) {
	runWithLaggingShard(t, func(s *laggingShardScenario) {
		s.createInOtherShard(simcluster.VolumeName, "file", []byte("old"))
		createFile := s.prepareSpareFile(false)
		s.isolateReplica()
		name, id := createFile()
		require.NoError(s, s.volume.WriteAt(s.Context(), id, []byte("new"), 0))
		if isEdgeBlockDeleted {
			time.Sleep(time.Minute)
		} else {
			s.crashMetadataServers()
		}
		s.loseMajority()
		time.Sleep(time.Minute)

		volume := s.openSDKVolume()
		require.ErrorIs(s, volume.Rename(s.Context(), name, "file"), blindfs.ErrDataMissing)
		require.NoError(s, volume.Rename(s.Context(), name, "unused"))
		require.ErrorIs(s, volume.Rename(s.Context(), "unused", "file"), blindfs.ErrDataMissing)
		contents, err := volume.ReadFile(s.Context(), "file")
		require.NoError(s, err)
		require.Equal(s, "old", string(contents))

		if isEdgeBlockDeleted {
			require.ErrorIs(s, s.volume.WriteAt(s.Context(), id, []byte("new"), 0), blindfs.ErrDataMissing)
			require.NoError(s, s.volume.Truncate(s.Context(), id, 0))
		}
		require.NoError(s, s.volume.WriteAt(s.Context(), id, []byte("new"), 0))
		require.NoError(s, volume.Rename(s.Context(), "unused", "file"))
		contents, err = volume.ReadFile(s.Context(), "file")
		require.NoError(s, err)
		require.Equal(s, "new", string(contents))
	})
}

// The file is created before the lost period, and written within it.
func TestFileFromSpareInNameShardWithLostWritesReplacesNoOtherFile(t *testing.T) {
	runWithLaggingShard(t, func(s *laggingShardScenario) {
		s.createInOtherShard(simcluster.VolumeName, "file", []byte("old"))
		name, id := s.prepareSpareFile(true)()
		s.isolateReplica()
		require.NoError(s, s.volume.WriteAt(s.Context(), id, []byte("new"), 0))
		s.loseMajority()
		time.Sleep(time.Minute)
		require.ErrorIs(s, s.openSDKVolume().Rename(s.Context(), name, "file"), blindfs.ErrDataMissing)
	})
}

func TestEmptyFileFromSpareReplacesFileUnlessItSpansRecovery(t *testing.T) {
	runWithLaggingShard(t, func(s *laggingShardScenario) {
		s.createInOtherShard(simcluster.VolumeName, "file", []byte("old"))
		createFile := s.prepareSpareFile(false)
		name, _ := createFile()
		require.NoError(s, s.openSDKVolume().Rename(s.Context(), name, "file"))
		s.isolateReplica()
		s.loseMajority()
		time.Sleep(time.Minute)

		createFile() // It replaces the spare files of the old session.
		name, _ = createFile()
		require.NoError(s, s.openSDKVolume().Rename(s.Context(), name, "file"))
	})
}
