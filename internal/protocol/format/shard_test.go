package format

import (
	"encoding/binary"
	"encoding/hex"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNewFileIDsSpreadOverAllShards(t *testing.T) {
	const initialShardCount, shardCount, filesPerShard = 4, 256, 1000
	fileCounts, inodeNumbers := map[uint32]int{}, map[uint64]bool{}
	for range shardCount * filesPerShard {
		id := NewFileIDAmong(initialShardCount, shardCount)
		fileCounts[GetFileShard(id, initialShardCount)]++
		inodeNumbers[binary.BigEndian.Uint64(id[:8])^binary.BigEndian.Uint64(id[8:])] = true
	}
	require.Len(t, inodeNumbers, shardCount*filesPerShard)
	for shard := uint32(1); shard <= shardCount; shard++ {
		require.InDelta(t, filesPerShard, fileCounts[shard], 250, "shard %d", shard)
	}
}

func TestShardOfStoredFileIDNeverChanges(t *testing.T) {
	decoded, err := hex.DecodeString("aa150ed6f83fc59d0123456789abcdef")
	require.NoError(t, err)
	id := FileID(decoded)
	require.EqualValues(t, 20, GetFileShard(id, 4))
	require.Equal(t, GetInitialFileShard(id, 29), GetFileShard(id, 29), "a cluster that starts with more shards ignores the tag")
}
