package content_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/clienttest"
	"github.com/blindfs/blindfs/internal/client/content"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

// watchedFile was created by the client other. The client owner watches it from sinceGeneration on.
type watchedFile struct {
	*testing.T
	owner, other    *client.Volume
	id              format.FileID
	sinceGeneration uint64
}

func newWatchedFile(t *testing.T, cluster *simcluster.Cluster) *watchedFile {
	f := &watchedFile{T: t, owner: cluster.OpenVolume("owner"), other: cluster.OpenVolume("other")}
	f.id = clienttest.CreateFile(t, f.other, make([]byte, 64*format.BlockSize))
	f.sinceGeneration = f.getInfo().GetPlaintextGeneration()
	return f
}

func (f *watchedFile) getInfo() content.Info {
	info, err := f.owner.StatContent(f.Context(), f.id)
	require.NoError(f, err)
	return info
}

func (f *watchedFile) hasForeignChange() bool {
	hasChange, err := f.owner.HasForeignChange(f.Context(), f.id, f.sinceGeneration, f.getInfo())
	require.NoError(f, err)
	return hasChange
}

func (f *watchedFile) writeIfPrivate(value byte, blockIndex int) error {
	batch := content.Batch{content.NewWrite([]byte{value}, int64(blockIndex)*format.BlockSize)}
	return f.owner.CommitIfPrivate(f.Context(), f.id, batch, f.sinceGeneration)
}

func runAtFeatureLevels(t *testing.T, test func(*simcluster.Cluster, *watchedFile)) {
	for name, options := range map[string]simcluster.Options{"level 2": {FeatureLevel: format.FeatureLevel2}, "level 3": {}} {
		t.Run(name, func(t *testing.T) {
			simcluster.Run(t, options, func(t *testing.T, cluster *simcluster.Cluster) { test(cluster, newWatchedFile(t, cluster)) })
		})
	}
}

// The owner has its block cached, so only the shard can refuse the second write.
func TestForeignChangeRefusesCommit(t *testing.T) {
	runAtFeatureLevels(t, func(_ *simcluster.Cluster, f *watchedFile) {
		require.NoError(f, f.writeIfPrivate(1, 0))
		require.NoError(f, f.other.WriteAt(f.Context(), f.id, []byte{9}, 9*format.BlockSize))
		require.ErrorIs(f, f.writeIfPrivate(2, 0), content.ErrForeignChange)
		require.NoError(f, f.owner.WriteAt(f.Context(), f.id, []byte{3}, 1))
		require.True(f, f.hasForeignChange(), "after a later change by the owner")
		require.ErrorIs(f, f.writeIfPrivate(2, 0), content.ErrForeignChange)
		require.Equal(f, []byte{1, 3}, clienttest.ReadFile(f.T, f.other, f.id)[:2])
	})
}

func TestConcurrentAndCombinedOwnCommitsAreNotForeignChanges(t *testing.T) {
	runAtFeatureLevels(t, func(cluster *simcluster.Cluster, f *watchedFile) {
		const writerCount = 48
		cluster.Net.SetHostFaults("owner", simnet.Faults{MinDelay: time.Millisecond, MaxDelay: 3 * time.Millisecond})
		var writers errgroup.Group
		for index := range writerCount {
			writers.Go(func() error { return f.writeIfPrivate(1, index%16) })
			writers.Go(func() error {
				_, err := f.owner.Append(f.Context(), f.id, []byte("record"))
				return err
			})
		}
		for range 100 {
			require.False(f, f.hasForeignChange())
		}
		require.NoError(f, writers.Wait())
		require.Less(f, f.getInfo().GetPlaintextGeneration()-f.sinceGeneration, uint64(2*writerCount), "no commit was combined")
		require.False(f, f.hasForeignChange())
	})
}

func TestAppendThatTheOwnerCombinesIsAForeignChange(t *testing.T) {
	runAtFeatureLevels(t, func(cluster *simcluster.Cluster, f *watchedFile) {
		cluster.Net.SetHostFaults("owner", newRoundTrip(4*time.Millisecond))
		cluster.Net.SetHostFaults("other", newRoundTrip(8*time.Millisecond))
		defer startAppendersOn(f.T, []*client.Volume{f.owner, f.owner, f.owner, f.owner}, f.id).stop()
		time.Sleep(200 * time.Millisecond)
		require.False(f, f.hasForeignChange())
		for range 50 {
			f.sinceGeneration = f.getInfo().GetPlaintextGeneration()
			_, err := f.other.Append(f.Context(), f.id, []byte("other\n"))
			require.NoError(f, err)
			require.True(f, f.hasForeignChange())
		}
	})
}

func TestSessionRenewalIsNoForeignChange(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	runAtFeatureLevels(t, func(cluster *simcluster.Cluster, f *watchedFile) {
		for range 3 {
			require.NoError(f, f.owner.WriteAt(f.Context(), f.id, []byte{1}, 0))
			cluster.Net.Isolate("owner")
			time.Sleep(time.Minute)
			cluster.Net.Heal()
		}
		require.NoError(f, f.writeIfPrivate(2, 0))
		require.False(f, f.hasForeignChange())
	})
}

func TestLostReplyIsNoForeignChange(t *testing.T) {
	var network atomic.Pointer[simnet.Net]
	dropReply := func(server *simcluster.Node, _ rpc.Peer, request rpc.Message) {
		if _, isCommit := request.(*wire.CommitRequest); isCommit {
			if armed := network.Swap(nil); armed != nil {
				armed.PartitionOneWay([]string{server.Name}, []string{"owner"})
				time.AfterFunc(100*time.Millisecond, func() { armed.ResetConnections("owner"); armed.Heal() })
			}
		}
	}
	simcluster.Run(t, simcluster.Options{Observe: dropReply}, func(t *testing.T, cluster *simcluster.Cluster) {
		f := newWatchedFile(t, cluster)
		require.NoError(t, f.writeIfPrivate(1, 0))
		network.Store(cluster.Net)
		require.NoError(t, f.writeIfPrivate(2, 0))
		require.False(t, f.hasForeignChange())
		require.NoError(t, f.writeIfPrivate(3, 0))
		require.Equal(t, f.sinceGeneration+3, f.getInfo().GetPlaintextGeneration())
	})
}

func TestCommitOfExpiredSessionWithoutReplyIsNoForeignChange(t *testing.T) {
	var network atomic.Pointer[simnet.Net]
	isolateOwner := func(_ *simcluster.Node, _ rpc.Peer, request rpc.Message) {
		if _, isCommit := request.(*wire.CommitRequest); isCommit {
			if armed := network.Swap(nil); armed != nil {
				armed.Isolate("owner")
			}
		}
	}
	simcluster.Run(t, simcluster.Options{Observe: isolateOwner}, func(t *testing.T, cluster *simcluster.Cluster) {
		f := newWatchedFile(t, cluster)
		network.Store(cluster.Net)
		require.ErrorIs(t, f.writeIfPrivate(1, 0), errcode.OutcomeUnknown)
		cluster.Net.ResetConnections("owner")
		cluster.Net.Heal()
		require.NoError(t, f.owner.WriteAt(t.Context(), f.id, []byte{2}, 1))
		require.Equal(t, f.sinceGeneration+2, f.getInfo().GetPlaintextGeneration())
		require.False(t, f.hasForeignChange())
		require.NoError(t, f.writeIfPrivate(3, 0))
	})
}
