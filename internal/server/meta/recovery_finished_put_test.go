package meta_test

import (
	"bytes"
	"io"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs"
	"github.com/blindfs/blindfs/internal/admin/backup"
	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/clienttest"
	"github.com/blindfs/blindfs/internal/client/content"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/metaclient"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/meta"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

const laggingShardCount = 2

// laggingShardScenario loses the last commits of one shard, and none of the other groups.
type laggingShardScenario struct {
	*recoveryScenario
	// While dropsAppends is set, meta1 gets no entry of contentShard, which is the shard of the latest commit or window.
	contentShard atomic.Uint32
	dropsAppends atomic.Bool
	// isShardPinned keeps commits from changing contentShard.
	isShardPinned atomic.Bool
	// onCommit, unless it is nil, runs at the arrival of each commit.
	onCommit atomic.Pointer[func()]
}

func runWithLaggingShard(t *testing.T, test func(s *laggingShardScenario)) {
	s := &laggingShardScenario{}
	options := simcluster.Options{ConfigureMeta: func(config *meta.Config) {
		config.ShardCount = laggingShardCount
	}}
	options.Observe = func(server *simcluster.Node, caller rpc.Peer, request rpc.Message) {
		switch request := request.(type) {
		case *wire.CommitRequest:
			if onCommit := s.onCommit.Load(); onCommit != nil {
				(*onCommit)()
			}
			if !s.isShardPinned.Load() {
				s.contentShard.Store(format.GetFileShard(format.FileID(request.File), laggingShardCount))
			}
		case *wire.RestoreWindowRequest:
			s.contentShard.Store(format.GetFileShard(format.FileID(request.Window.File), laggingShardCount))
		case *wire.RaftBatch:
			if s.dropsAppends.Load() && (server.Name == "meta1" || caller.Name == "meta1") {
				request.Messages = slices.DeleteFunc(request.Messages, func(m *wire.RaftMessage) bool { return m.Group == s.contentShard.Load() })
			}
		}
	}
	simcluster.Run(t, options, func(t *testing.T, cluster *simcluster.Cluster) {
		s.recoveryScenario = newRecoveryScenario(t, cluster, 0)
		s.connect()
		test(s)
	})
}

func (s *laggingShardScenario) isolateReplica() {
	time.Sleep(5 * time.Second)
	s.dropsAppends.Store(true)
	time.Sleep(10 * time.Second)
}

func (s *laggingShardScenario) loseMajority() {
	time.Sleep(5 * time.Second)
	s.crashMetadataServers()
	s.dropsAppends.Store(false)
	s.forceRejoin(s.cluster.Meta[1:])
}

func getNameShard(volumeID uint64) uint32 {
	return format.GetVolumeShard(format.VolumeID(volumeID), laggingShardCount)
}

// createInOtherShard returns a file whose contents are not in the shard of its name.
func (s *laggingShardScenario) createInOtherShard(volumeName, name string, data []byte) format.FileID {
	volume := s.openVolume(volumeName)
	stored, err := s.admin.FetchVolume(s.Context(), volumeName)
	require.NoError(s, err)
	for {
		info, err := volume.Create(s.Context(), format.RootID, name, namespace.NewInode{Data: data})
		require.NoError(s, err)
		if format.GetFileShard(info.ID, laggingShardCount) != getNameShard(stored.Id) {
			return info.ID
		}
		require.NoError(s, volume.Unlink(s.Context(), format.RootID, name))
	}
}

// requireDamaged checks the mark by which fsck names a file, and a read by a client that has the file open.
func (s *laggingShardScenario) requireDamaged(volume *client.Volume, name string) {
	s.Helper()
	files, damaged := s.readFiles(volume)
	require.NotContains(s, files, name)
	require.Len(s, damaged, 1)
	require.ErrorIs(s, damaged[0].Info.CheckContents(), errcode.DataMissing)
	info, err := volume.Lookup(s.Context(), format.RootID, name)
	require.NoError(s, err)
	require.ErrorIs(s, info.CheckContents(), errcode.DataMissing)
}

func TestRecoveryPublishesNoIntermediateStateOfFinishedPut(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	runWithLaggingShard(t, func(s *laggingShardScenario) {
		volume, err := (*blindfs.Client)(vfs.NewClient(s.admin, simcluster.VolumeName)).Volume(s.Context(), "")
		require.NoError(s, err)
		isolateReplica := callbackReader(func() {
			if s.contentShard.Load() != getNameShard(s.fetchVolumeID()) {
				s.isolateReplica()
			}
		})
		data := clienttest.NewRandomBytes(1, 4*content.ChunkSize+100)
		for !s.dropsAppends.Load() { // A random ID decides whether the contents are in the directory's shard.
			reader := io.MultiReader(bytes.NewReader(data[:len(data)/2]), isolateReplica, bytes.NewReader(data[len(data)/2:]))
			_, err = volume.Put(s.Context(), "file", reader, blindfs.PutOptions{})
			require.NoError(s, err)
		}
		s.loseMajority()
		s.requireDamaged(s.volume, "file")

		_, err = volume.Put(s.Context(), "file", bytes.NewReader([]byte("replacement")), blindfs.PutOptions{})
		require.NoError(s, err)
		s.requireFiles(s.volume, map[string][]byte{"file": []byte("replacement")})
	})
}

func TestRecoveryPublishesNoIntermediateStateOfRenamedFile(t *testing.T) {
	runWithLaggingShard(t, func(s *laggingShardScenario) {
		id := s.createInOtherShard(simcluster.VolumeName, "temporary", []byte("first"))
		require.NoError(s, s.volume.Rename(s.Context(), format.RootID, "temporary", format.RootID, "partial", 0))
		s.createSnapshot(s.volume, "old")
		s.isolateReplica()
		require.NoError(s, s.volume.WriteAt(s.Context(), id, []byte("second"), 5))
		require.NoError(s, s.volume.Rename(s.Context(), format.RootID, "partial", format.RootID, "file", 0))
		s.loseMajority()
		s.requireDamaged(s.volume, "file")
		s.requireOldSnapshot(map[string][]byte{"partial": []byte("first")})

		require.ErrorIs(s, s.volume.WriteAt(s.Context(), id, []byte("third"), 11), errcode.DataMissing)
		require.NoError(s, s.volume.Rename(s.Context(), format.RootID, "file", format.RootID, "moved", 0))
		s.requireDamaged(s.volume, "moved")
		s.removeFile("moved")
		s.requireOldSnapshot(map[string][]byte{"partial": []byte("first")})
	})
}

// The commits that follow a file's last rename are not required.
func TestRecoveryKeepsOlderStateOfFileThatWasWrittenAfterItsRename(t *testing.T) {
	runWithLaggingShard(t, func(s *laggingShardScenario) {
		id := s.createInOtherShard(simcluster.VolumeName, "temporary", []byte("first"))
		require.NoError(s, s.volume.Rename(s.Context(), format.RootID, "temporary", format.RootID, "file", 0))
		s.isolateReplica()
		require.NoError(s, s.volume.WriteAt(s.Context(), id, []byte("lost"), 2*format.BlockSize))
		s.loseMajority()
		info, err := s.volume.Stat(s.Context(), id)
		require.NoError(s, err)
		require.EqualValues(s, 5, info.Size)
		require.NoError(s, s.volume.Commit(s.Context(), id, content.Batch{content.NewTruncate(0), content.NewWrite([]byte("second"), 0)}))
		require.NoError(s, s.volume.Rename(s.Context(), format.RootID, "file", format.RootID, "moved", 0))
		s.requireFiles(s.volume, map[string][]byte{"moved": []byte("second")})
	})
}

// A mount keeps a file of O_TMPFILE across sessions, and an upload can end before a shard's recovery has ended its session.
func TestFileWithoutNameIsNotLinkedAfterRecovery(t *testing.T) {
	for _, writesAgain := range []bool{false, true} {
		runWithLaggingShard(t, func(s *laggingShardScenario) {
			volume := s.volume
			defer volume.EnableSessionRecovery()()
			info, handle, err := volume.CreateUnlinked(s.Context(), namespace.NewInode{})
			require.NoError(s, err)
			defer handle.Close()
			s.isolateReplica()
			require.NoError(s, volume.WriteAt(s.Context(), info.ID, []byte("lost"), 0))
			s.loseMajority()
			if writesAgain {
				require.NoError(s, s.volume.Commit(s.Context(), info.ID, content.Batch{content.NewTruncate(0), content.NewWrite(make([]byte, format.BlockSize), 0)}))
			}
			_, err = volume.Link(s.Context(), info.ID, format.RootID, "file", false)
			require.ErrorContains(s, err, "force-rejoin may have lost")
			s.requireFiles(s.volume, nil)
		})
	}
}

func TestRecoveryPublishesNoPartOfRestoredFile(t *testing.T) {
	var stream bytes.Buffer
	var file format.FileID
	var volumeID uint64
	runWithLaggingShard(t, func(s *laggingShardScenario) {
		require.NoError(s, s.admin.CreateVolume(s.Context(), otherVolumeName))
		stored, err := s.admin.FetchVolume(s.Context(), otherVolumeName)
		require.NoError(s, err)
		volumeID, file = stored.Id, s.createInOtherShard(otherVolumeName, "file", clienttest.NewRandomBytes(1, 8<<20))
		_, err = backup.Write(s.Context(), s.admin, backup.Source{VolumeName: otherVolumeName}, &stream)
		require.NoError(s, err)
	})
	runWithLaggingShard(t, func(s *laggingShardScenario) {
		firstHalf := bytes.NewReader(stream.Next(stream.Len() / 2))
		_, err := backup.Restore(s.Context(), s.admin, io.MultiReader(firstHalf, callbackReader(s.isolateReplica), &stream))
		require.NoError(s, err)
		readState := func() *wire.FileState {
			view, err := metaclient.Call(s.Context(), s.admin.Meta(), getNameShard(volumeID), wire.GetInode, &wire.GetInodeRequest{Volume: volumeID, File: file[:]})
			require.NoError(s, err)
			return view.State
		}
		require.NotNil(s, readState())
		s.loseMajority()
		require.Nil(s, readState())
		_, err = metaclient.Call(s.Context(), s.admin.Meta(), s.contentShard.Load(), wire.Lookup, &wire.LookupRequest{Volume: volumeID, File: file[:]})
		require.ErrorIs(s, err, errcode.DataMissing)
	})
}

func TestRestoreIsNotReportedAsFinishedAfterRecovery(t *testing.T) {
	var stream bytes.Buffer
	runWithLaggingShard(t, func(s *laggingShardScenario) {
		require.NoError(s, s.admin.CreateVolume(s.Context(), otherVolumeName))
		s.createInOtherShard(otherVolumeName, "file", []byte("contents"))
		_, err := backup.Write(s.Context(), s.admin, backup.Source{VolumeName: otherVolumeName}, &stream)
		require.NoError(s, err)
	})
	runWithLaggingShard(t, func(s *laggingShardScenario) {
		s.isolateReplica()
		_, err := backup.Restore(s.Context(), s.admin, bytes.NewReader(stream.Bytes()))
		require.NoError(s, err)
		s.loseMajority()
		_, err = backup.Restore(s.Context(), s.admin, &stream)
		require.ErrorIs(s, err, errcode.Exists)
		require.ErrorContains(s, err, "force-rejoin")
	})
}
