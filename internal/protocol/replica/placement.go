package replica

import (
	"slices"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// server is a storage server as one placement map describes it.
type server struct {
	Down bool
	// endpoint and key are shared with the other maps in which the server has the same name and address.
	endpoint      *rpc.Endpoint
	key           *keySlot
	Name, Address string
}

// location is where one placement map puts a fragment. Its slices are shared, and never modified.
type location struct {
	epoch uint64
	// current and previous are the group's servers. current is empty until enough have registered.
	current, previous []*server
}

// placementTable is a placement map in the form that a request needs. It is immutable.
type placementTable struct {
	source     *wire.PlacementMap
	epoch      uint64
	groupCount uint32
	// members has the replicaCount servers of each group. They are nil for the groups in irregular, which are moving or unplaced.
	members   []*server
	irregular map[uint32]location
	servers   []server
}

// locateRange takes a range that validateRange has accepted.
func (c *Client) locateRange(cluster *wire.ClusterInfo, blocks *wire.FragmentRange) location {
	table := c.placement.Load()
	if placement := cluster.GetPlacement(); table.source != placement {
		table = c.replacePlacement(placement)
	}
	if table.groupCount == 0 {
		return location{epoch: table.epoch}
	}
	group := format.GetPlacementGroup(format.FileID(blocks.File), blocks.FirstBlock, table.groupCount)
	if current := table.members[group*replicaCount:][:replicaCount]; current[0] != nil {
		return location{epoch: table.epoch, current: current}
	}
	return table.irregular[group]
}

func (c *Client) replacePlacement(placement *wire.PlacementMap) *placementTable {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	previous := c.placement.Load()
	if previous.source == placement {
		return previous
	}
	table := &placementTable{
		source: placement, epoch: placement.GetEpoch(), groupCount: uint32(len(placement.GetGroups())),
		members: make([]*server, len(placement.GetGroups())*replicaCount), irregular: map[uint32]location{}, servers: c.listServers(placement, previous.servers),
	}
	for groupIndex, group := range placement.GetGroups() {
		if len(group.Servers) != replicaCount || len(group.PreviousServers) > 0 {
			table.irregular[uint32(groupIndex)] = table.buildLocation(group)
			continue
		}
		for position, index := range group.Servers {
			table.members[groupIndex*replicaCount+position] = &table.servers[index]
		}
	}
	if table.epoch >= previous.epoch { // A slow caller can still have the map before.
		c.placement.Store(table)
	}
	return table
}

func (c *Client) listServers(placement *wire.PlacementMap, known []server) []server {
	byName := make(map[string]server, len(known))
	for _, s := range known {
		byName[s.Name] = s
	}
	servers := make([]server, len(placement.GetServers()))
	for index, described := range placement.GetServers() {
		s, isKnown := byName[described.Name]
		if !isKnown || s.Address != described.Address {
			s = server{endpoint: c.pool.NewEndpoint(described.Address, rpc.RoleStorage), key: new(keySlot)}
		}
		s.Name, s.Address, s.Down = described.Name, described.Address, described.Down
		servers[index] = s
	}
	return servers
}

func (t *placementTable) buildLocation(group *wire.PlacementGroup) location {
	l := location{epoch: t.epoch}
	for _, index := range group.Servers {
		l.current = append(l.current, &t.servers[index])
	}
	for _, index := range group.PreviousServers {
		if !slices.Contains(group.Servers, index) {
			l.previous = append(l.previous, &t.servers[index])
		}
	}
	return l
}

func (l location) hasSameServers(other location) bool {
	isSame := func(a, b *server) bool { return a.Name == b.Name && a.Address == b.Address }
	return slices.EqualFunc(l.current, other.current, isSame) && slices.EqualFunc(l.previous, other.previous, isSame)
}
