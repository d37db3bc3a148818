package vfs_test

import (
	"errors"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/knownbug"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

func TestRekeyForEarlierRotationCoversConcurrentTrashVersion(t *testing.T) {
	var beforeCreation atomic.Pointer[func()]
	observe := func(_ *simcluster.Node, _ rpc.Peer, request rpc.Message) {
		if change, isChange := request.(*wire.ChangeNamespaceRequest); isChange && len(change.GetCreate().GetVersionOf()) > 0 {
			(*beforeCreation.Load())()
		}
	}
	runVersionTest(t, simcluster.Options{Observe: observe}, func(t *testing.T, f trashFixture) {
		f.putFile("/brief", "text")
		f.rotateKey()
		saver, paused, resumed := f.cluster.OpenVolume("saver"), make(chan struct{}), make(chan struct{})
		file, err := saver.Lookup(t.Context(), format.RootID, "brief")
		require.NoError(t, err)
		pause := sync.OnceFunc(func() { close(paused) })
		beforeCreation.Store(new(func() { pause(); <-resumed }))
		result := startCall(func() error {
			_, err := saver.AddTrashVersion(t.Context(), format.RootID, "brief", file.ID)
			return err
		})
		<-paused
		_, err = f.tree.Rekey(t.Context(), new(namespace.RekeyProgress))
		close(resumed)
		require.NoError(t, errors.Join(err, <-result))
		require.Len(t, f.listEntries(), 1)

		var progress namespace.RekeyProgress
		_, err = f.tree.Rekey(t.Context(), &progress)
		require.NoError(t, err)
		knownbug.ExpectFailure(t, "rekey1", func(t require.TestingT) { require.Zero(t, progress.BlockCount.Load()) })
	})
}
