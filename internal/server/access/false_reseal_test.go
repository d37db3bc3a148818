package access_test

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/treecopy"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

func TestFalseResealHidesNoChangeFromComparison(t *testing.T) {
	var claimsReseal atomic.Bool
	observe := func(_ *simcluster.Node, _ rpc.Peer, request rpc.Message) {
		if commit, isCommit := request.(*wire.CommitRequest); isCommit && claimsReseal.Load() {
			commit.Reseal = true
		}
	}
	simcluster.Run(t, simcluster.Options{Observe: observe}, func(t *testing.T, cluster *simcluster.Cluster) {
		writer, live := cluster.OpenVolume("writer"), cluster.OpenVolume("reader")
		file := createFile(t, writer, "contract", []byte("100"))
		_, err := live.CreateSnapshot(t.Context(), "monday")
		require.NoError(t, err)
		claimsReseal.Store(true)
		require.NoError(t, writer.WriteAt(t.Context(), file, []byte("900"), 0))
		past, err := live.OpenSnapshot(t.Context(), "monday")
		require.NoError(t, err)
		var nodes []*treecopy.Node
		for _, volume := range []*client.Volume{past, live} {
			info, err := volume.Stat(t.Context(), file)
			require.NoError(t, err)
			nodes = append(nodes, treecopy.NewNode(treecopy.VolumeSource{Volume: volume}, info))
		}
		require.Equal(t, nodes[0].PlaintextGeneration, nodes[1].PlaintextGeneration)
		isEqual, err := treecopy.HasEqualContents(t.Context(), nodes[0], nodes[1])
		require.NoError(t, err)
		require.False(t, isEqual)
	})
}
