package namespace_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/clienttest"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/metaclient"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

// heldFile is a file that holder has opened, with the request for its hold.
type heldFile struct {
	*testing.T
	cluster       *simcluster.Cluster
	holder, other *client.Volume
	id            format.FileID
	handle        *namespace.Handle
	request       *wire.UpdateHoldsRequest
}

func runWithHeldFile(t *testing.T, test func(*heldFile)) {
	var first atomic.Pointer[wire.UpdateHoldsRequest]
	observe := func(_ *simcluster.Node, _ rpc.Peer, request rpc.Message) {
		if update, ok := request.(*wire.UpdateHoldsRequest); ok {
			first.CompareAndSwap(nil, proto.CloneOf(update))
		}
	}
	simcluster.Run(t, simcluster.Options{Observe: observe}, func(t *testing.T, cluster *simcluster.Cluster) {
		f := &heldFile{T: t, cluster: cluster, holder: cluster.OpenVolume("holder"), other: cluster.OpenVolume("other")}
		info, err := f.other.Create(t.Context(), format.RootID, "file", namespace.NewInode{Data: []byte("old")})
		require.NoError(t, err)
		f.handle, err = f.holder.OpenHeld(t.Context(), info.ID, nil)
		require.NoError(t, err)
		defer f.handle.Close()
		f.id, f.request = info.ID, first.Load()
		test(f)
	})
}

func (f *heldFile) resendRequest() {
	sender := f.cluster.Dial("delayed", nil)
	shard := format.GetVolumeShard(format.VolumeID(f.request.Volume), sender.Meta().GetCachedCluster().ShardCount)
	_, err := metaclient.Call(f.Context(), sender.Meta(), shard, wire.UpdateHolds, f.request)
	require.NoError(f, err)
}

func TestDelayedHoldAfterItsReleaseIsIgnored(t *testing.T) {
	runWithHeldFile(t, func(f *heldFile) {
		clienttest.DisableTrash(f.T, f.other)
		f.handle.Close()
		time.Sleep(2 * time.Second)
		f.resendRequest()
		require.NoError(f, f.other.Unlink(f.Context(), format.RootID, "file"))
		time.Sleep(reclaimDelay)
		requireReclaimed(f.T, f.other, f.id)
	})
}

func TestDelayedHoldDoesNotEndLaterRetention(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	runWithHeldFile(t, func(f *heldFile) {
		defer f.holder.EnableSessionRecovery()()
		time.Sleep(3 * time.Second)
		f.resendRequest()
		f.cluster.Net.Isolate("holder")
		require.NoError(f, f.other.Unlink(f.Context(), format.RootID, "file"))
		time.Sleep(time.Minute + reclaimDelay)
		f.cluster.Net.Heal()
		time.Sleep(time.Minute)
		require.Equal(f, "old", readShortFile(f.T, f.holder, f.id))
	})
}

func TestIgnoredHoldIsSentAgain(t *testing.T) {
	runWithHeldFile(t, func(f *heldFile) {
		f.request.Sequence += 100
		f.resendRequest()
		info, err := f.other.Create(f.Context(), format.RootID, "second", namespace.NewInode{Data: []byte("new")})
		require.NoError(f, err)
		handle, err := f.holder.OpenHeld(f.Context(), info.ID, nil)
		require.NoError(f, err)
		defer handle.Close()
		require.NoError(f, f.other.Unlink(f.Context(), format.RootID, "second"))
		time.Sleep(reclaimDelay)
		require.Equal(f, "new", readShortFile(f.T, f.holder, info.ID))
	})
}
