package placement

import (
	"slices"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// GetIntentServers returns the servers of a block, or nil unless an intent may put it under epoch. All three must
// be up and witnesses of that epoch, so that the intent can still be decided after any one of them fails.
func GetIntentServers(placementMap *wire.PlacementMap, file format.FileID, block, epoch uint64) []uint32 {
	if placementMap.GetFeatureLevel() < format.FeatureLevel1 || !IsAssigned(placementMap) || epoch > placementMap.Epoch {
		return nil
	}
	group := placementMap.Groups[format.GetPlacementGroup(file, block, uint32(len(placementMap.Groups)))]
	isUnusable := func(index uint32) bool {
		server := placementMap.Servers[index]
		return server.Down || server.Draining || server.WitnessEpoch == 0 || epoch < server.WitnessEpoch
	}
	if epoch < group.Epoch || IsMoving(group) || slices.ContainsFunc(group.Servers, isUnusable) {
		return nil
	}
	return group.Servers
}
