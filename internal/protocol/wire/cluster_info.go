package wire

import "math"

// SummaryEpoch is the KnownEpoch of a caller that needs no servers and groups of the placement map. No map has it, so
// a server below feature level 3 sends its whole map.
const SummaryEpoch = math.MaxUint64

// CountShards returns the number of shards that hold files.
func (x *ClusterInfo) CountShards() uint32 {
	return x.GetShardCount() + x.GetPlacement().GetAddedShardCount()
}

// LargeStorageCount is the number of storage servers from which their periodic requests are rarer and share work, because
// those would keep the metadata servers busy.
const LargeStorageCount = 64
