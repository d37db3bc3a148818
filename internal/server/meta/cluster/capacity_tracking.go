package cluster

import (
	"time"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

const (
	// capacityToleranceDivisor sets the fraction by which a server's capacity must change before groups move.
	capacityToleranceDivisor = 20
	// shrinkDelayFactor times the eviction delay is how long a lower capacity must last. The server has repaired a failed
	// drive's groups on its others, so nothing is urgent, and the drive may return or be replaced.
	shrinkDelayFactor = 30
)

// trackCapacities copies the servers' capacities to the map. Below feature level 3, the next leader could
// balance by number and undo the moves.
func (current *leader) trackCapacities(placementMap *wire.PlacementMap, heartbeats map[string]heartbeat, serviceTime, evictionDelay time.Duration) (changed bool) {
	if placementMap.MetaFeatureLevel < format.FeatureLevel3 {
		return false
	}
	for index, server := range placementMap.Servers {
		recorded, reported := server.CapacityBytes, heartbeats[server.Name].usage.GetCapacityBytes()
		switch start, isTracked := current.capacityChangeTimes[index]; {
		case reported == 0 || server.Down || max(recorded, reported)-min(recorded, reported) <= recorded/capacityToleranceDivisor:
			delete(current.capacityChangeTimes, index)
		case reported > recorded || isTracked && serviceTime-start >= shrinkDelayFactor*evictionDelay:
			server.CapacityBytes, changed = reported, true
			delete(current.capacityChangeTimes, index)
		case !isTracked:
			current.capacityChangeTimes[index] = serviceTime
		}
	}
	return changed
}
