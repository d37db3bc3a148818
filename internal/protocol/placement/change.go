package placement

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// Summarize returns a map that has the fields of placementMap except its servers and groups.
func Summarize(placementMap *wire.PlacementMap) *wire.PlacementMap {
	return &wire.PlacementMap{
		Epoch: placementMap.GetEpoch(), ClusterId: placementMap.GetClusterId(), MetaFeatureLevel: placementMap.GetMetaFeatureLevel(),
		FeatureLevel: placementMap.GetFeatureLevel(), AddedShardCount: placementMap.GetAddedShardCount(),
	}
}

// Clone returns a deep copy. It allocates all groups together, unlike proto.Clone.
func Clone(placementMap *wire.PlacementMap) *wire.PlacementMap {
	clone := Summarize(placementMap)
	for _, server := range placementMap.Servers {
		clone.Servers = append(clone.Servers, proto.CloneOf(server))
	}
	groups, members := make([]wire.PlacementGroup, len(placementMap.Groups)), make([]uint32, 0, ReplicaCount*len(placementMap.Groups))
	clone.Groups = make([]*wire.PlacementGroup, len(groups))
	for index, group := range placementMap.Groups {
		members = append(members, group.Servers...)
		clone.Groups[index] = &groups[index]
		groups[index].Servers, members = slices.Clip(members), members[len(members):]
		groups[index].PreviousServers, groups[index].Epoch = slices.Clone(group.PreviousServers), group.Epoch
	}
	return clone
}

// ComputeChange returns what turns previous into next, which has the following epoch, the same number of groups and
// at least as many servers. The result shares memory with next.
func ComputeChange(previous, next *wire.PlacementMap) *wire.PlacementChange {
	change := &wire.PlacementChange{Map: Summarize(next)}
	for index, server := range next.Servers {
		if index >= len(previous.Servers) || !proto.Equal(server, previous.Servers[index]) {
			change.ServerIndices, change.Map.Servers = append(change.ServerIndices, uint32(index)), append(change.Map.Servers, server)
		}
	}
	for index, group := range next.Groups {
		if old := previous.Groups[index]; group.Epoch != old.Epoch || !slices.Equal(group.Servers, old.Servers) || !slices.Equal(group.PreviousServers, old.PreviousServers) {
			change.GroupIndices, change.Map.Groups = append(change.GroupIndices, uint32(index)), append(change.Map.Groups, group)
		}
	}
	return change
}

// ApplyChanges returns the map that consecutive changes make of base. It modifies neither, and shares their memory: if no
// group changes, the result has the same slice of groups. It fails with Conflict for a change that does not follow base.
func ApplyChanges(base *wire.PlacementMap, changes ...*wire.PlacementChange) (*wire.PlacementMap, error) {
	last, servers, groups, isShared := base, slices.Clone(base.GetServers()), base.GetGroups(), true
	for _, change := range changes {
		if expected := last.GetEpoch() + 1; change.GetMap().GetEpoch() != expected {
			return nil, errcode.New(errcode.Conflict, "placement change has epoch %d, expected %d", change.GetMap().GetEpoch(), expected)
		}
		if last = change.Map; len(change.ServerIndices) != len(last.Servers) || len(change.GroupIndices) != len(last.Groups) {
			return nil, errcode.New(errcode.Corrupt, "placement change %d has %d and %d indices for %d servers and %d groups",
				last.Epoch, len(change.ServerIndices), len(change.GroupIndices), len(last.Servers), len(last.Groups))
		}
		for position, index := range change.ServerIndices {
			if uint64(index) > uint64(len(servers)) {
				return nil, errcode.New(errcode.Corrupt, "placement change %d has server index %d, but there are %d servers", last.Epoch, index, len(servers))
			} else if int(index) == len(servers) {
				servers = append(servers, nil)
			}
			servers[index] = last.Servers[position]
		}
		if isShared && len(last.Groups) > 0 {
			groups, isShared = slices.Clone(groups), false
		}
		for position, index := range change.GroupIndices {
			if uint64(index) >= uint64(len(groups)) {
				return nil, errcode.New(errcode.Corrupt, "placement change %d has group index %d, but there are %d groups", last.Epoch, index, len(groups))
			}
			if err := validateGroup(int(index), last.Groups[position], len(servers)); err != nil {
				return nil, err
			}
			groups[index] = last.Groups[position]
		}
	}
	next := Summarize(last)
	next.Servers, next.Groups = servers, groups
	return next, nil
}

// Validate checks the server indices of a map, so that its users need not.
func Validate(placementMap *wire.PlacementMap) error {
	for index, group := range placementMap.GetGroups() {
		if err := validateGroup(index, group, len(placementMap.Servers)); err != nil {
			return err
		}
	}
	return nil
}

func validateGroup(groupIndex int, group *wire.PlacementGroup, serverCount int) error {
	for _, servers := range [...][]uint32{group.Servers, group.PreviousServers} {
		for _, index := range servers {
			if uint64(index) >= uint64(serverCount) {
				return errcode.New(errcode.Corrupt, "placement group %d has server index %d, but there are %d servers", groupIndex, index, serverCount)
			}
		}
	}
	return nil
}
