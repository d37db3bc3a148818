package meta

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
	"github.com/blindfs/blindfs/internal/server/meta/content"
)

// A deletion waits for the shards in the same way as a new key epoch, and needs no keyring.
func TestShardsAreFencedBeforeTheReply(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		mustCall(c, format.ClusterGroup, wire.DeleteVolume, &wire.DeleteVolumeRequest{Volume: testVolume})
		for _, replica := range c.servers[0].shards[1 : 1+c.servers[0].router.GetShardCount()] {
			require.NoError(c, replica.group.Read(c.Context(), func(reader kv.Reader) error {
				require.Equal(c, uint64(math.MaxUint64), content.GetKeyEpochFence(reader, testVolume), "shard %d", replica.Index)
				return nil
			}))
		}
	})
}
