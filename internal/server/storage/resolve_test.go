package storage

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

// A recovery can lose the map that opened a shard, and keep the shard.
func TestOnlyShardOutsideTopologyCountsAsLost(t *testing.T) {
	runCluster(t, 3, nil, func(c *testCluster) {
		for shard := uint32(1); shard <= testShardCount+1; shard++ {
			sets, resolutions := make([]blockSet, 1), make([]resolution, 1)
			sets[0].blocks.Set(0)
			for file := &sets[0].key.File; format.GetFileShard(*file, testShardCount) != shard; {
				*file = format.NewFileIDAmong(testShardCount, testShardCount+1)
			}
			err := c.servers["s0"].resolveInLostShards(c.newContext(), sets, []int{0}, resolutions)
			if shard <= testShardCount {
				require.ErrorIs(c, err, errcode.Unavailable)
				require.Zero(c, resolutions[0])
			} else {
				require.NoError(c, err)
				require.Equal(c, resolution{unreferenced: sets[0].blocks}, resolutions[0])
			}
		}
	})
}
