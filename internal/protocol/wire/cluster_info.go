package wire

// CountShards returns the number of shards that hold files.
func (x *ClusterInfo) CountShards() uint32 {
	return x.GetShardCount() + x.GetPlacement().GetAddedShardCount()
}
