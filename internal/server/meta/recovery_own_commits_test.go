package meta_test

import (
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
	"github.com/blindfs/blindfs/internal/verify/knownbug"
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

func TestDirectoryRenamePublishesNoOlderStateOfOwnFile(t *testing.T) {
	runWithLaggingShard(t, func(s *laggingShardScenario) {
		file := s.createInOtherShard(simcluster.VolumeName, "file", nil)
		directory, err := s.volume.Create(s.Context(), format.RootID, "temporary", namespace.NewInode{Mode: fs.ModeDir | 0o755})
		require.NoError(s, err)
		require.NoError(s, s.volume.Rename(s.Context(), format.RootID, "file", directory.ID, "file", 0))
		s.isolateReplica()
		require.NoError(s, s.volume.WriteAt(s.Context(), file, []byte("lost"), 0))
		s.loseMajority()
		time.Sleep(time.Minute)

		err = s.volume.Rename(s.Context(), format.RootID, "temporary", format.RootID, "published", 0)
		knownbug.ExpectFailure(s, "redo2", func(t require.TestingT) { require.ErrorIs(t, err, errcode.DataMissing) })
	})
}
