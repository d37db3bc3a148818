package meta_test

import (
	"fmt"
	"io/fs"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

// keepCombinerBusy overwrites the first byte of a file from several new clients, and calls run once one is its combiner.
func (s *laggingShardScenario) keepCombinerBusy(file format.FileID, run func()) {
	var writers sync.WaitGroup
	stop := make(chan struct{})
	for range 4 {
		volume := s.cluster.OpenVolume(s.newName("busy"))
		writers.Go(func() {
			for {
				select {
				case <-stop:
					return
				case <-time.After(time.Millisecond):
					assert.NoError(s, volume.WriteAt(s.Context(), file, []byte{1}, 0))
				}
			}
		})
	}
	defer writers.Wait()
	defer close(stop)
	time.Sleep(300 * time.Millisecond)
	run()
}

func (s *laggingShardScenario) crashMetadataServers() {
	for _, node := range s.cluster.Meta {
		node.Crash()
	}
}

// openDistantVolume returns a client that is too distant to become a combiner.
func (s *laggingShardScenario) openDistantVolume() *client.Volume {
	s.cluster.Net.SetHostFaults("distant", simnet.Faults{MinDelay: 20 * time.Millisecond, MaxDelay: 20 * time.Millisecond})
	return s.cluster.OpenVolume("distant")
}

func TestClientIsRefusedAfterLossOfCombinedWrite(t *testing.T) {
	runWithLaggingShard(t, func(s *laggingShardScenario) {
		file := s.createInOtherShard(simcluster.VolumeName, "temporary", []byte("old"))
		volume := s.openDistantVolume()
		s.isolateReplica()
		s.keepCombinerBusy(file, func() { require.NoError(s, volume.WriteAt(s.Context(), file, []byte("L"), 1)) })
		s.loseMajority()
		time.Sleep(time.Minute)

		require.ErrorIs(s, volume.Rename(s.Context(), format.RootID, "temporary", format.RootID, "file", 0), errcode.DataMissing)
		require.NoError(s, s.volume.Truncate(s.Context(), file, 0)) // Another client replaces the block that storage has deleted.
		s.keepCombinerBusy(file, func() {
			for range 3 {
				_, err := volume.Append(s.Context(), file, []byte("N")) // An append always enters the queue.
				require.ErrorContains(s, err, "which this client wrote")
				require.ErrorContains(s, volume.WriteAt(s.Context(), file, []byte("N"), 2), "which this client wrote")
			}
			require.NoError(s, volume.Truncate(s.Context(), file, 0))
			require.NoError(s, volume.WriteAt(s.Context(), file, []byte("N"), 2))
		})
		require.NoError(s, volume.Rename(s.Context(), format.RootID, "temporary", format.RootID, "file", 0))
	})
}

func TestClientIsRefusedAfterLossOfResentWrite(t *testing.T) {
	runWithLaggingShard(t, func(s *laggingShardScenario) {
		file := s.createInOtherShard(simcluster.VolumeName, "temporary", []byte("old"))
		volume := s.openDistantVolume()
		s.isolateReplica()
		var once sync.Once
		s.onCommit.Store(new(func() { once.Do(func() { go s.cluster.Net.ResetConnections("distant") }) }))
		require.NoError(s, volume.WriteAt(s.Context(), file, []byte("L"), 1))
		s.loseMajority()
		time.Sleep(time.Minute)

		require.ErrorIs(s, volume.Rename(s.Context(), format.RootID, "temporary", format.RootID, "file", 0), errcode.DataMissing)
	})
}

// createInDirectory returns a new file below a new directory. Its contents are in the shard of its name, or in the other.
func (s *laggingShardScenario) createInDirectory(directoryName string, isInNameShard bool) format.FileID {
	file := s.createInShard("file", isInNameShard)
	directory, err := s.volume.Create(s.Context(), format.RootID, directoryName, namespace.NewInode{Mode: fs.ModeDir | 0o755})
	require.NoError(s, err)
	require.NoError(s, s.volume.Rename(s.Context(), format.RootID, "file", directory.ID, "file", 0))
	return file
}

func (s *laggingShardScenario) openWriter(configure func(*client.Config)) *client.Volume {
	volume, err := s.cluster.Dial("writer", configure).OpenVolume(s.Context(), simcluster.VolumeName)
	require.NoError(s, err)
	return volume
}

func (s *laggingShardScenario) renameInRoot(volume *client.Volume, source, destination string) error {
	return volume.Rename(s.Context(), format.RootID, source, format.RootID, destination, 0)
}

func TestDirectoryRenamePublishesNoOlderStateOfOwnFile(t *testing.T) {
	runWithLaggingShard(t, func(s *laggingShardScenario) {
		ctx, writer, idle := s.Context(), s.volume, s.cluster.OpenVolume("idle")
		lost := s.createInDirectory("temporary", false)
		s.createInOtherShard(simcluster.VolumeName, "plain", nil)
		require.NoError(s, idle.EnsureSession(ctx))
		s.isolateReplica()
		require.NoError(s, writer.WriteAt(ctx, lost, []byte("lost"), 0))
		s.loseMajority()
		time.Sleep(time.Minute)

		require.ErrorIs(s, s.renameInRoot(writer, "temporary", "published"), errcode.DataMissing)
		require.ErrorIs(s, writer.Rename(ctx, format.RootID, "plain", format.RootID, "temporary", namespace.RenameExchange), errcode.DataMissing)
		require.NoError(s, s.renameInRoot(writer, "plain", "plain.1"))
		require.NoError(s, s.renameInRoot(idle, "temporary", "published"))
	})
}

func TestDirectoryRenameIsRefusedAfterLossOfOwnNewFile(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	runWithLaggingShard(t, func(s *laggingShardScenario) {
		ctx, writer := s.Context(), s.volume // The recovery replaces s.volume by a new client.
		stored, err := s.admin.FetchVolume(ctx, simcluster.VolumeName)
		require.NoError(s, err)
		directory, err := writer.Create(ctx, format.RootID, "temporary", namespace.NewInode{Mode: fs.ModeDir | 0o755})
		require.NoError(s, err)
		s.isShardPinned.Store(true)
		s.contentShard.Store(getNameShard(stored.Id))
		s.isolateReplica()
		_, err = writer.Create(ctx, directory.ID, "file", namespace.NewInode{Data: []byte("lost")})
		require.NoError(s, err)
		s.loseMajority()
		time.Sleep(time.Minute)

		_, err = s.volume.Lookup(ctx, directory.ID, "file")
		require.ErrorIs(s, err, errcode.NotFound)
		err = s.renameInRoot(writer, "temporary", "published")
		require.ErrorIs(s, err, errcode.DataMissing)
	})
}

// The renames have the session from before the recovery, which the cluster group ends only later.
func TestDirectoryRenameDuringOutagePublishesNoOlderState(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	runWithLaggingShard(t, func(s *laggingShardScenario) {
		const directoryCount = 16
		writer := s.openWriter(func(config *client.Config) { config.Timeout = -1 })
		var files []format.FileID
		for index := range directoryCount {
			files = append(files, s.createInDirectory(fmt.Sprint("temporary", index), true))
		}
		s.isolateReplica()
		for index, file := range files {
			require.NoError(s, writer.WriteAt(s.Context(), file, []byte("lost"), 0))
			_, err := writer.Lookup(s.Context(), format.RootID, fmt.Sprint("temporary", index)) // The rename then predicts its child.
			require.NoError(s, err)
		}
		s.crashMetadataServers()
		var renames sync.WaitGroup
		for index := range directoryCount {
			renames.Go(func() {
				assert.Error(s, s.renameInRoot(writer, fmt.Sprint("temporary", index), fmt.Sprint("published", index)))
			})
		}
		s.dropsAppends.Store(false)
		s.forceRejoin(s.cluster.Meta[1:])
		renames.Wait()

		for index := range directoryCount {
			_, err := s.volume.Lookup(s.Context(), format.RootID, fmt.Sprint("published", index))
			require.ErrorIs(s, err, errcode.NotFound)
		}
	})
}

func TestClientIsRefusedAfterLossOfEvictedCommit(t *testing.T) {
	runWithLaggingShard(t, func(s *laggingShardScenario) {
		ctx := s.Context()
		writer := s.openWriter(func(config *client.Config) { config.CommitRecordCount = 1 })
		others := []format.FileID{s.createInDirectory("first", true), s.createInDirectory("second", true)}
		file := s.createInOtherShard(simcluster.VolumeName, "temporary", nil)
		s.isShardPinned.Store(true)
		s.isolateReplica()
		require.NoError(s, writer.WriteAt(ctx, file, []byte("lost"), 0))
		for _, other := range others {
			require.NoError(s, writer.WriteAt(ctx, other, []byte("other"), 0))
		}
		s.loseMajority()
		time.Sleep(time.Minute)

		require.ErrorContains(s, s.renameInRoot(writer, "temporary", "file"), "too many files")
		require.ErrorContains(s, s.renameInRoot(writer, "first", "moved"), "below the directory")
		_, err := writer.Link(ctx, file, format.RootID, "link", false)
		require.ErrorContains(s, err, "too many files")
		require.ErrorContains(s, writer.WriteAt(ctx, file, []byte("next"), 4), "too many files")
		require.NoError(s, writer.Truncate(ctx, file, 0))
		require.NoError(s, s.renameInRoot(writer, "temporary", "file"))
	})
}

func TestClientIsRefusedAfterLossOfWriteKnownFromAbort(t *testing.T) {
	runWithLaggingShard(t, func(s *laggingShardScenario) {
		s.createInDirectory("directory", false)
		file := s.createInOtherShard(simcluster.VolumeName, "temporary", nil)
		writer := s.openWriter(func(config *client.Config) { config.Timeout = -1 })
		s.isolateReplica()
		// The reply is lost, and the session expires before the second copy of the commit arrives.
		s.onCommit.Store(new(sync.OnceFunc(func() {
			s.cluster.Net.Isolate("writer")
			go s.cluster.Net.ResetConnections("writer")
			time.AfterFunc(time.Minute, s.cluster.Net.Heal)
		})))
		require.NoError(s, writer.WriteAt(s.Context(), file, []byte("lost"), 0))
		s.loseMajority()
		time.Sleep(time.Minute)

		require.ErrorContains(s, s.renameInRoot(writer, "temporary", "file"), "may have lost a commit")
		require.ErrorContains(s, s.renameInRoot(writer, "directory", "moved"), "below the directory")
		require.ErrorContains(s, writer.WriteAt(s.Context(), file, []byte("next"), 4), "may have lost a commit")
		require.NoError(s, writer.Truncate(s.Context(), file, 0))
		require.NoError(s, s.renameInRoot(writer, "temporary", "file"))
	})
}
