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
	"github.com/blindfs/blindfs/internal/client/clienttest"
	"github.com/blindfs/blindfs/internal/client/content"
	"github.com/blindfs/blindfs/internal/client/sdkclient"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/meta"
	"github.com/blindfs/blindfs/internal/verify/knownbug"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

func TestRecoveryPublishesNoIntermediateStateOfFinishedPut(t *testing.T) {
	const shardCount = 2
	// While dropsAppends is set, meta1 gets no entry of contentShard, which is the shard of the latest commit.
	var contentShard atomic.Uint32
	var dropsAppends atomic.Bool
	options := simcluster.Options{ConfigureMeta: func(config *meta.Config) { config.ShardCount = shardCount }}
	options.Observe = func(server *simcluster.Node, caller rpc.Peer, request rpc.Message) {
		switch request := request.(type) {
		case *wire.CommitRequest:
			contentShard.Store(format.GetFileShard(format.FileID(request.File), shardCount))
		case *wire.RaftBatch:
			if dropsAppends.Load() && (server.Name == "meta1" || caller.Name == "meta1") {
				request.Messages = slices.DeleteFunc(request.Messages, func(m *wire.RaftMessage) bool { return m.Group == contentShard.Load() })
			}
		}
	}
	simcluster.Run(t, options, func(t *testing.T, cluster *simcluster.Cluster) {
		s := newRecoveryScenario(t, cluster, 0)
		s.connect()
		volume, err := (*blindfs.Client)(sdkclient.New(s.admin, simcluster.VolumeName)).Volume(t.Context(), "")
		require.NoError(t, err)
		isolateReplica := callbackReader(func() {
			time.Sleep(5 * time.Second)
			dropsAppends.Store(contentShard.Load() != format.GetVolumeShard(format.VolumeID(s.fetchVolumeID()), shardCount))
			time.Sleep(10 * time.Second)
		})
		data := clienttest.NewRandomBytes(1, 4*content.ChunkSize+100)
		for !dropsAppends.Load() { // A random ID decides whether the contents are in the directory's shard.
			reader := io.MultiReader(bytes.NewReader(data[:len(data)/2]), isolateReplica, bytes.NewReader(data[len(data)/2:]))
			_, err = volume.Put(t.Context(), "file", reader, blindfs.PutOptions{})
			require.NoError(t, err)
		}
		time.Sleep(5 * time.Second)
		for _, node := range cluster.Meta {
			node.Crash()
		}
		dropsAppends.Store(false)
		s.forceRejoin(cluster.Meta[1:])

		info, err := s.volume.Lookup(t.Context(), format.RootID, "file")
		require.NoError(t, err)
		buffer := make([]byte, len(data)+1)
		byteCount, err := s.volume.ReadAt(t.Context(), info.ID, buffer, 0)
		knownbug.ExpectFailure(t, "rack1", func(t require.TestingT) {
			require.True(t, err != nil || bytes.Equal(data, buffer[:byteCount]), "read %d bytes that differ from the %d of the put", byteCount, len(data))
		})
	})
}
