// Package placement decides which storage servers hold each placement group. Its functions are
// deterministic, do no I/O and modify the map that they are given. The caller raises the map's epoch
// first, and a group whose servers change takes that epoch.
//
// Invariants:
//
//   - An assigned group has ReplicaCount distinct servers, in as many failure domains as possible.
//   - As far as that allows, each server has groups in proportion to its capacity.
//   - A server that leaves a group stays in its previous_servers until the move ends.
//   - A move ends only when all of the group's servers are up and hold everything that was committed
//     before it began, so ending it never leaves a fragment with fewer copies than can be made.
//   - A moving group changes again only to replace a server that cannot finish the move.
//   - No move starts onto a server that lacks the space for it and for its earlier moves.
package placement

import (
	"slices"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// ReplicaCount is the number of servers in a group.
const ReplicaCount = 3

// Progress is how far a server has come in a move.
type Progress int

// The stages of a move on one server.
const (
	// Copying means that the server has not reconciled the group at the group's current epoch.
	Copying Progress = iota
	// Blocked means that the server has copied what it can, but not everything.
	Blocked
	// Complete means that the server holds everything that its peers can supply.
	Complete
)

// ProgressFunc returns the progress of a server, an index into the map's servers, in a moving group.
type ProgressFunc func(server, group uint32) Progress

// IsAssigned reports whether the groups of placementMap have servers.
func IsAssigned(placementMap *wire.PlacementMap) bool {
	return len(placementMap.Groups) > 0 && len(placementMap.Groups[0].Servers) > 0
}

// IsMoving reports whether group is moving away from a server.
func IsMoving(group *wire.PlacementGroup) bool {
	return len(group.PreviousServers) > 0
}

// ListHolders returns the servers that may hold data of group: its servers, then its previous ones.
func ListHolders(group *wire.PlacementGroup) []uint32 {
	return slices.Concat(group.Servers, group.PreviousServers)
}

// FindServer returns the index of the server with the given name.
func FindServer(placementMap *wire.PlacementMap, name string) (index uint32, found bool) {
	position := slices.IndexFunc(placementMap.Servers, func(server *wire.StorageServer) bool { return server.Name == name })
	return uint32(position), position >= 0
}

// IsDeclaredLost reports whether an operator has given up the server at index. An eviction, or an outage during a drain, says
// nothing about its copies. Below feature level 4, the map does not tell the two together from the drain of a server that is down.
func IsDeclaredLost(placementMap *wire.PlacementMap, index uint32) bool {
	server := placementMap.Servers[index]
	return server.Removed || server.IsDeclaredLost || placementMap.MetaFeatureLevel < format.FeatureLevel4 && server.Draining && server.Evicted
}

// Assign gives every group of an unassigned map its first servers. It returns false, and changes
// nothing, if fewer than ReplicaCount servers can take groups.
func Assign(placementMap *wire.PlacementMap) bool {
	p := newPlanner(placementMap)
	if len(p.candidates) < ReplicaCount {
		return false
	}
	for index, group := range placementMap.Groups {
		for range ReplicaCount {
			target, _ := p.selectTarget(index, group.Servers)
			group.Servers = append(group.Servers, target)
			p.loads[target]++
		}
		group.Epoch = placementMap.Epoch
	}
	// No data exists yet, so moves that even out the greedy result end at once.
	for Advance(placementMap, func(_, _ uint32) Progress { return Complete }, len(placementMap.Groups)) {
	}
	return true
}

// Advance ends the moves that are complete, and starts new ones while fewer than maxMoves are
// copying. It reports whether it changed the map.
//
// Groups with a lost server have maxMoves of their own, so nothing delays repair. Moves that only improve
// the spread over failure domains or the balance use half of maxMoves, and leave the rest to drains.
func Advance(placementMap *wire.PlacementMap, getProgress ProgressFunc, maxMoves int) bool {
	changed, _ := AdvanceWithinSpace(placementMap, getProgress, nil, maxMoves)
	return changed
}

// AdvanceWithinSpace is Advance for servers whose usage is known. usages is indexed by server, and a nil element
// sets no limit. lacksSpace reports that a later call may find more to do without any change of the map.
func AdvanceWithinSpace(placementMap *wire.PlacementMap, getProgress ProgressFunc, usages []*wire.StorageUsage, maxMoves int) (changed, lacksSpace bool) {
	p := newPlanner(placementMap)
	p.endMoves(getProgress)
	p.space = p.measureSpace(getProgress, usages)
	p.replaceLostServers(maxMoves)
	p.replaceFullServers(getProgress, maxMoves)
	p.replaceDrainingServers(getProgress, maxMoves)
	p.spreadDomains((maxMoves + 1) / 2)
	p.balanceLoads((maxMoves + 1) / 2)
	return p.changed, slices.ContainsFunc(p.candidates, func(server uint32) bool { return !p.space.hasRoom(server) })
}

// GetDefaultMaxMoves returns the default maxMoves of Advance: one per server that can take groups, and
// at least 64. Each server limits its own copy rate, so fewer moves would leave servers idle in a repair.
func GetDefaultMaxMoves(placementMap *wire.PlacementMap) int {
	return max(len(newPlanner(placementMap).candidates), 64)
}

// CountDomainViolations returns the number of settled groups that have several copies in one failure domain, and how
// many of those have all copies there although a running server that is not draining is in another domain.
func CountDomainViolations(placementMap *wire.PlacementMap) (groupCount, singleDomainCount int) {
	p := newPlanner(placementMap)
	for _, group := range p.Groups {
		isDuplicate := func(server uint32) bool { return p.sharesDomain(server, removeServer(group.Servers, server)) }
		if !p.isSettled(group) || !slices.ContainsFunc(group.Servers, isDuplicate) {
			continue
		}
		groupCount++
		isInOtherDomain := func(server uint32) bool { return !p.sharesDomain(server, group.Servers[:1]) }
		if !slices.ContainsFunc(group.Servers, isInOtherDomain) && slices.ContainsFunc(p.candidates, isInOtherDomain) {
			singleDomainCount++
		}
	}
	return groupCount, singleDomainCount
}
