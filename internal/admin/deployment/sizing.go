package deployment

import (
	"math/bits"

	"github.com/blindfs/blindfs/internal/server/meta"
	"github.com/blindfs/blindfs/internal/server/topology"
)

// groupsPerServer gives each storage server about 75 groups, so that many peers share its repair.
const groupsPerServer = 25

// getDefaultShardCount lets each server of a large cluster lead two Raft groups, the cluster group included.
// Three servers do better with fewer, which batch more.
func getDefaultShardCount(metaCount int) uint32 {
	if metaCount <= 3 {
		return meta.DefaultShardCount
	}
	return uint32(min(2*metaCount-1, meta.MaxShardCount))
}

// getDefaultReplicaCount returns 0, which stands for all servers, if that gives the same layout.
func getDefaultReplicaCount(metaCount int) uint32 {
	if topology.GetReplicaCount(topology.DefaultReplicaCount, metaCount) == metaCount {
		return 0
	}
	return topology.DefaultReplicaCount
}

// getDefaultGroupCount rounds up to a power of two.
func getDefaultGroupCount(storageCount int) uint32 {
	groupCount := max(groupsPerServer*storageCount, meta.DefaultPlacementGroupCount)
	return min(1<<bits.Len(uint(groupCount-1)), uint32(meta.MaxPlacementGroupCount))
}
