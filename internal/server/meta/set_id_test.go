package meta_test

import (
	"io/fs"
	"os"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/clienttest"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/meta"
	"github.com/blindfs/blindfs/internal/verify/knownbug"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

var setUIDChange = namespace.AttributeChange{Mode: new(fs.ModeSetuid | 0o755)}

func TestWriteClearsSetIDAfterRecoveryHasLostItsAnnouncement(t *testing.T) {
	runWithLaggingShard(t, func(s *laggingShardScenario) {
		file, id := s.openDescriptor("SDK", "program")
		require.NoError(s, writeBlock(file, 0))
		s.isolateReplica()
		_, err := s.volume.SetAttributes(s.Context(), id, setUIDChange)
		require.NoError(s, err)
		s.loseMajority()
		time.Sleep(time.Minute)

		info, err := s.volume.Stat(s.Context(), id)
		require.NoError(s, err)
		require.Equal(s, *setUIDChange.Mode, info.Mode)
		require.NoError(s, writeBlock(file, 1))
		info, err = s.volume.Stat(s.Context(), id)
		require.NoError(s, err)
		require.Equal(s, fs.FileMode(0o755), info.Mode)
	})
}

func TestWriteClearsSetIDOfChmodThatSpansUpgrade(t *testing.T) { checkChmodThatSpansUpgrade(t, false) }

func TestWriteClearsSetIDOfInterruptedChmodThatSpansUpgrade(t *testing.T) {
	checkChmodThatSpansUpgrade(t, true)
}

// The read lease of an isolated client delays the chmod until the cluster has announcements, and the writer has read the old mode.
// If isInterrupted is set, the client of the chmod crashes and the server that receives its announcement is cut off.
func checkChmodThatSpansUpgrade(t *testing.T, isInterrupted bool) {
	maxLevel := uint32(format.FeatureLevel2)
	options := simcluster.Options{ConfigureMeta: func(config *meta.Config) {
		config.Cluster.MaxFeatureLevel, config.Cluster.TickInterval = &maxLevel, 100*time.Millisecond
	}}
	var interruptedNetwork atomic.Pointer[simnet.Net]
	options.Observe = func(server *simcluster.Node, _ rpc.Peer, request rpc.Message) {
		if _, isAnnouncement := request.(*wire.ModeAnnouncement); isAnnouncement {
			if network := interruptedNetwork.Swap(nil); network != nil {
				network.Isolate(server.Name)
				network.Crash("owner")
			}
		}
	}
	simcluster.Run(t, options, func(t *testing.T, cluster *simcluster.Cluster) {
		if isInterrupted {
			interruptedNetwork.Store(cluster.Net)
		}
		ctx, owner, holder := t.Context(), cluster.OpenVolume("owner"), cluster.OpenVolume("holder")
		info, err := owner.Create(ctx, format.RootID, "program", namespace.NewInode{Mode: 0o755})
		require.NoError(t, err)
		clienttest.EnableReadLeases(holder)
		for range 100 {
			_, err = holder.Stat(ctx, info.ID)
			require.NoError(t, err)
			time.Sleep(100 * time.Millisecond)
		}
		cluster.Net.Isolate("holder")
		defer cluster.Net.Heal()
		result := make(chan error, 1)
		go func() {
			_, err := owner.SetAttributes(ctx, info.ID, setUIDChange)
			result <- err
		}()
		time.Sleep(100 * time.Millisecond)
		synctest.Wait()
		maxLevel = format.CurrentFeatureLevel
		cluster.Net.SetFaults(simnet.Faults{}) // The network's mutex orders that write before the read that follows the leader's next poll.
		time.Sleep(300 * time.Millisecond)
		writer := vfs.NewInodes(cluster.OpenVolume("writer"))
		info, err = writer.Stat(ctx, info.ID)
		require.NoError(t, err)
		require.Equal(t, fs.FileMode(0o755), info.Mode)
		file, err := writer.OpenInode(ctx, info, "program", os.O_WRONLY)
		require.NoError(t, err)
		defer file.Close()
		err = <-result
		require.Equal(t, isInterrupted, err != nil, "the chmod returned %v", err)
		info, err = writer.Stat(ctx, info.ID)
		require.NoError(t, err)
		require.Equal(t, *setUIDChange.Mode, info.Mode)

		require.NoError(t, writeBlock(file, 0))
		info, err = writer.Stat(ctx, info.ID)
		require.NoError(t, err)
		checkMode := func(t require.TestingT) { require.Equal(t, fs.FileMode(0o755), info.Mode) }
		if isInterrupted {
			knownbug.ExpectFailure(t, "setid1", checkMode)
		} else {
			checkMode(t)
		}
	})
}
