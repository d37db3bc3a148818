package meta_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

func TestFeedWatchesFollowALeaderThatHandsOver(t *testing.T) {
	var pollCount atomic.Int64
	options := simcluster.Options{Observe: func(_ *simcluster.Node, _ rpc.Peer, request rpc.Message) {
		if _, isPoll := request.(*wire.ReadChangesRequest); isPoll {
			pollCount.Add(1)
		}
	}}
	simcluster.Run(t, options, func(t *testing.T, cluster *simcluster.Cluster) {
		time.Sleep(10 * time.Second) // The preferred leaders take over.
		cluster.Meta[1].Crash()
		time.Sleep(5 * time.Second)
		cluster.Meta[1].Start()
		time.Sleep(20 * time.Second)
		pollCount.Store(0)
		time.Sleep(5 * time.Second)
		require.Zero(t, pollCount.Load())
	})
}
