package meta_test

import (
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs"
	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/meta"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

func TestOpenFileIsWritableWhileNameShardHasNoQuorum(t *testing.T) {
	var stoppedShard atomic.Uint32
	options := simcluster.Options{ConfigureMeta: func(config *meta.Config) { config.ShardCount = laggingShardCount }}
	options.Observe = func(_ *simcluster.Node, _ rpc.Peer, request rpc.Message) {
		if batch, ok := request.(*wire.RaftBatch); ok && stoppedShard.Load() != 0 {
			batch.Messages = slices.DeleteFunc(batch.Messages, func(m *wire.RaftMessage) bool { return m.Group == stoppedShard.Load() })
		}
	}
	simcluster.Run(t, options, func(t *testing.T, cluster *simcluster.Cluster) {
		s := &laggingShardScenario{recoveryScenario: newRecoveryScenario(t, cluster, 0)}
		s.connect()
		s.createInOtherShard(simcluster.VolumeName, "log", []byte("first"))
		volume, err := (*blindfs.Client)(vfs.NewClient(s.admin, simcluster.VolumeName)).Volume(t.Context(), "")
		require.NoError(t, err)
		file, err := volume.OpenFile(t.Context(), "log", os.O_WRONLY, 0)
		require.NoError(t, err)
		defer file.Close()
		stoppedShard.Store(getNameShard(s.fetchVolumeID()))
		time.Sleep(5 * time.Second)
		_, err = file.Append([]byte("second"))
		stoppedShard.Store(0)
		require.NoError(t, err)
	})
}
