package format

import (
	"os"
	"strconv"
)

// FusedShardCount is the cluster's shard count if each shard also stores the blocks of its files, and else 0. The
// mode is a prototype for measurements, and can lose data (journal/fused-shards.md). Every process of the cluster
// needs the same value, which must divide the placement group count.
var FusedShardCount = parseFusedShardCount()

func parseFusedShardCount() uint32 {
	count, _ := strconv.ParseUint(os.Getenv("BLINDFS_FUSED_SHARDS"), 10, 8)
	return uint32(count)
}
