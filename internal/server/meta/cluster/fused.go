package cluster

import (
	"slices"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/placement"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/topology"
)

// assignFusedGroups puts each placement group on the servers of its shard. It assumes that storage-N shares a
// process with meta-N, so that both kinds of name sort alike, and that no shard moves.
func assignFusedGroups(placementMap *wire.PlacementMap) {
	var names []string
	for _, server := range placementMap.Servers {
		names = append(names, server.Name)
	}
	slices.Sort(names)
	shards := topology.New(names, int(format.FusedShardCount)+1, placement.ReplicaCount).Groups[1:]
	for index, group := range placementMap.Groups {
		for _, name := range shards[index%len(shards)].Servers {
			server, _ := placement.FindServer(placementMap, name)
			group.Servers = append(group.Servers, server)
		}
		group.Epoch = placementMap.Epoch
	}
}
