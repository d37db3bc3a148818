package meta_test

import (
	"fmt"
	"io/fs"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs"
	"github.com/blindfs/blindfs/internal/client/clienttest"
	"github.com/blindfs/blindfs/internal/client/content"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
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

				// A later commit does not hide the loss, unless it truncates the file.
				require.NoError(s, writer.WriteAt(ctx, ids["lost"], []byte("later"), 3*format.BlockSize))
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
