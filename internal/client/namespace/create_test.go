package namespace_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/clienttest"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

// The contents are committed, the reply is lost, and the shard deletes them when the session expires.
func TestCreationRestartsAfterItsContentsAreReclaimed(t *testing.T) {
	var onCommit atomic.Pointer[func()]
	options := simcluster.Options{Observe: func(_ *simcluster.Node, _ rpc.Peer, request rpc.Message) {
		if commit, ok := request.(*wire.CommitRequest); ok && commit.Create {
			if interrupt := onCommit.Swap(nil); interrupt != nil {
				(*interrupt)()
			}
		}
	}}
	simcluster.Run(t, options, func(t *testing.T, cluster *simcluster.Cluster) {
		writer, err := cluster.Dial("writer", func(config *client.Config) { config.Timeout = 2 * time.Minute }).OpenVolume(t.Context(), simcluster.VolumeName)
		require.NoError(t, err)
		clienttest.CreateFile(t, writer, nil) // Finds the leaders.
		interrupt := func() {
			cluster.Net.Isolate("writer")
			time.AfterFunc(20*time.Second+reclaimDelay, cluster.Net.Heal)
		}
		onCommit.Store(&interrupt)

		created := clienttest.CreateInode(t, writer, format.RootID, "file", namespace.NewInode{Data: []byte("contents")})
		require.Nil(t, onCommit.Load())
		time.Sleep(reclaimDelay)
		require.Equal(t, "contents", readShortFile(t, cluster.OpenVolume("reader"), created.ID))
	})
}
