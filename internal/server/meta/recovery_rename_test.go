package meta_test

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs"
	"github.com/blindfs/blindfs/internal/client/clienttest"
	"github.com/blindfs/blindfs/internal/client/content"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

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

		require.ErrorIs(s, volume.Rename(s.Context(), "temporary", "file"), blindfs.ErrDataMissing)
		_, err := s.openSDKVolume().Stat(s.Context(), "file")
		require.ErrorIs(s, err, fs.ErrNotExist)
	})
}

// createInShard returns a file whose contents are in the shard of its name, or in the other.
func (s *laggingShardScenario) createInShard(name string, isInNameShard bool) format.FileID {
	if !isInNameShard {
		return s.createInOtherShard(simcluster.VolumeName, name, nil)
	}
	for {
		id := clienttest.CreateInode(s.T, s.volume, format.RootID, name, namespace.NewInode{}).ID
		if format.GetFileShard(id, laggingShardCount) == getNameShard(s.fetchVolumeID()) {
			return id
		}
		require.NoError(s, s.volume.Unlink(s.Context(), format.RootID, name))
	}
}

func TestNewNameRequiresOwnCommits(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for _, isInNameShard := range []bool{false, true} {
		t.Run(fmt.Sprint("isInNameShard=", isInNameShard), func(t *testing.T) {
			runWithLaggingShard(t, func(s *laggingShardScenario) {
				ctx, writer, ids := s.Context(), s.volume, map[string]format.FileID{}
				for _, name := range []string{"intact", "lost", "replaced"} {
					ids[name] = s.createInShard(name, isInNameShard)
					require.NoError(s, writer.WriteAt(ctx, ids[name], []byte("kept"), 0))
				}
				s.isolateReplica()
				// These writes supersede no block but the first, which no step reads.
				require.NoError(s, writer.WriteAt(ctx, ids["lost"], []byte("lost"), 2*format.BlockSize))
				require.NoError(s, writer.WriteAt(ctx, ids["replaced"], []byte("lost"), 2*format.BlockSize))
				s.loseMajority()
				time.Sleep(time.Minute)
				rename := func(source, destination string, flags namespace.RenameFlags) error {
					return writer.Rename(ctx, format.RootID, source, format.RootID, destination, flags)
				}

				require.ErrorIs(s, rename("lost", "intact", 0), errcode.DataMissing)
				require.ErrorIs(s, rename("intact", "lost", namespace.RenameExchange), errcode.DataMissing)
				_, err := writer.Link(ctx, ids["lost"], format.RootID, "link", false)
				require.ErrorIs(s, err, errcode.DataMissing)
				require.NoError(s, rename("intact", "intact.1", 0))

				// Only a commit that truncates the file ends the refusal.
				require.ErrorIs(s, writer.WriteAt(ctx, ids["lost"], []byte("later"), 3*format.BlockSize), errcode.DataMissing)
				require.ErrorIs(s, rename("lost", "lost.1", 0), errcode.DataMissing)
				require.NoError(s, writer.Commit(ctx, ids["lost"], content.Batch{content.NewTruncate(0), content.NewWrite([]byte("again"), 0)}))
				require.NoError(s, rename("lost", "lost.1", 0))

				// The writer still predicts the old inode for this name.
				require.NoError(s, s.volume.Unlink(ctx, format.RootID, "replaced"))
				clienttest.CreateInode(s.T, s.volume, format.RootID, "replaced", namespace.NewInode{Data: []byte("new")})
				require.NoError(s, rename("replaced", "replaced.1", 0))
				s.requireFiles(s.volume, map[string][]byte{"intact.1": []byte("kept"), "lost.1": []byte("again"), "replaced.1": []byte("new")})
			})
		})
	}
}

func TestDamagedFileReplacesNoOtherFile(t *testing.T) {
	for name, loseCommits := range map[string]func(s *laggingShardScenario) format.FileID{
		"lost creation": func(s *laggingShardScenario) format.FileID {
			s.isolateReplica()
			return s.createInOtherShard(simcluster.VolumeName, "temporary", []byte("new"))
		},
		"lost write before a rename": func(s *laggingShardScenario) format.FileID {
			id := s.createInOtherShard(simcluster.VolumeName, "partial", []byte("first"))
			s.isolateReplica()
			require.NoError(s, s.volume.WriteAt(s.Context(), id, []byte("lost"), 2*format.BlockSize))
			require.NoError(s, s.volume.Rename(s.Context(), format.RootID, "partial", format.RootID, "temporary", 0))
			return id
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithLaggingShard(t, func(s *laggingShardScenario) {
				ctx := s.Context()
				s.createInOtherShard(simcluster.VolumeName, "file", []byte("old"))
				id := loseCommits(s)
				s.loseMajority()
				rename := func(source, destination string, flags namespace.RenameFlags) error {
					return s.volume.Rename(ctx, format.RootID, source, format.RootID, destination, flags)
				}
				s.requireDamaged(s.volume, "temporary")

				require.ErrorIs(s, rename("temporary", "file", 0), errcode.DataMissing)
				require.ErrorIs(s, rename("temporary", "file", namespace.RenameExchange), errcode.DataMissing)
				require.ErrorIs(s, rename("file", "temporary", namespace.RenameExchange), errcode.DataMissing)
				require.ErrorIs(s, rename("temporary", "file", namespace.RenameNoReplace), errcode.Exists)
				_, err := s.volume.Link(ctx, id, format.RootID, "file", true)
				require.ErrorIs(s, err, errcode.DataMissing)

				require.NoError(s, rename("temporary", "temporary", 0))
				require.NoError(s, rename("temporary", "temporary", namespace.RenameExchange))
				require.NoError(s, rename("temporary", "moved", 0))
				require.ErrorIs(s, rename("temporary", "file", 0), errcode.NotFound)
				require.NoError(s, rename("file", "moved", 0))
				s.requireFiles(s.volume, map[string][]byte{"moved": []byte("old")})
			})
		})
	}
}

// The rename reads the history, and then waits for a recall while a link raises the inode's version.
func TestRenameBesideWriteAndLinkReportsNoDamage(t *testing.T) {
	runWithLaggingShard(t, func(s *laggingShardScenario) {
		ctx, id := s.Context(), s.createInOtherShard(simcluster.VolumeName, "source", nil)
		target := s.createInOtherShard(simcluster.VolumeName, "target", nil)
		holder, renamer := s.cluster.OpenVolume("holder"), s.cluster.OpenVolume("renamer")
		clienttest.EnableReadLeases(holder)
		for range 5 {
			time.Sleep(time.Second)
			_, err := holder.Stat(ctx, target)
			require.NoError(s, err)
		}
		s.cluster.Net.Isolate("holder")
		defer s.cluster.Net.Heal()
		result := make(chan error, 1)
		go func() { result <- renamer.Rename(ctx, format.RootID, "source", format.RootID, "target", 0) }()
		time.Sleep(100 * time.Millisecond)

		require.NoError(s, s.volume.WriteAt(ctx, id, []byte("data"), 0))
		_, err := s.volume.Link(ctx, id, format.RootID, "link", false)
		require.NoError(s, err)
		require.Empty(s, result, "the rename must wait for the recall")
		require.NoError(s, <-result)
	})
}

// The lost write supersedes only the first block, which the append does not read.
func TestAppendThroughNewDescriptorRequiresOwnCommits(t *testing.T) {
	runWithLaggingShard(t, func(s *laggingShardScenario) {
		s.createInOtherShard(simcluster.VolumeName, "log", make([]byte, 3*format.BlockSize))
		volume := s.openSDKVolume()
		writeRecord := func(flag int, record string) error {
			file, err := volume.OpenFile(s.Context(), "log", os.O_WRONLY|flag, 0)
			require.NoError(s, err)
			_, err = file.WriteString(record)
			return errors.Join(err, file.Close())
		}
		s.isolateReplica()
		require.NoError(s, writeRecord(0, "lost"))
		s.loseMajority()
		time.Sleep(time.Minute)

		require.ErrorContains(s, writeRecord(os.O_APPEND, "next"), "which this client wrote")
		require.NoError(s, writeRecord(os.O_TRUNC, "first"))
		require.NoError(s, writeRecord(os.O_APPEND, "second"))
		s.requireFiles(s.volume, map[string][]byte{"log": []byte("firstsecond")})
	})
}
