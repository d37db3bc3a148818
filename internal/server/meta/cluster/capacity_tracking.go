package cluster

import (
	"time"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// capacityToleranceDivisor sets the fraction by which a server's capacity must change before groups move.
const capacityToleranceDivisor = 20

// trackCapacities copies the servers' capacities to the map. A change must last for delay, because a drive that hangs
// briefly lowers the capacity too. Below feature level 3, the next leader could balance by number and undo the moves.
func (current *leader) trackCapacities(placementMap *wire.PlacementMap, heartbeats map[string]heartbeat, serviceTime, delay time.Duration) (changed bool) {
	if placementMap.MetaFeatureLevel < format.FeatureLevel3 {
		return false
	}
	for index, server := range placementMap.Servers {
		recorded, reported := server.CapacityBytes, heartbeats[server.Name].usage.GetCapacityBytes()
		switch start, isTracked := current.capacityChangeTimes[index]; {
		case reported == 0 || server.Down || max(recorded, reported)-min(recorded, reported) <= recorded/capacityToleranceDivisor:
			delete(current.capacityChangeTimes, index)
		case recorded == 0 || isTracked && serviceTime-start >= delay:
			server.CapacityBytes, changed = reported, true
			delete(current.capacityChangeTimes, index)
		case !isTracked:
			current.capacityChangeTimes[index] = serviceTime
		}
	}
	return changed
}
