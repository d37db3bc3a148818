package placement

import (
	"cmp"
	"maps"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// planner holds the figures that one call derives from a map, and keeps them current as it moves groups.
type planner struct {
	*wire.PlacementMap
	loads      []int        // by server: the number of groups that it serves
	weights    []float64    // by server: its capacity
	domains    []int        // by server: the index of its failure domain
	candidates []uint32     // the servers that can take groups
	copying    map[int]bool // the moving groups in which a server is copying data
	space      spaceBudget
	changed    bool
}

func newPlanner(placementMap *wire.PlacementMap) *planner {
	p := &planner{PlacementMap: placementMap, loads: make([]int, len(placementMap.Servers)), copying: map[int]bool{}}
	p.weights = listWeights(placementMap.Servers)
	domainIndices := map[string]int{}
	for index, server := range p.Servers {
		if _, found := domainIndices[server.FailureDomain]; !found {
			domainIndices[server.FailureDomain] = len(domainIndices)
		}
		p.domains = append(p.domains, domainIndices[server.FailureDomain])
		if p.isCandidate(uint32(index)) {
			p.candidates = append(p.candidates, uint32(index))
		}
	}
	for _, group := range p.Groups {
		for _, server := range group.Servers {
			p.loads[server]++
		}
	}
	return p
}

// listWeights gives a server of unknown capacity the mean of the others.
func listWeights(servers []*wire.StorageServer) []float64 {
	var sum, knownCount float64
	for _, server := range servers {
		if server.CapacityBytes > 0 {
			sum, knownCount = sum+float64(server.CapacityBytes), knownCount+1
		}
	}
	weights := make([]float64, len(servers))
	for index, server := range servers {
		weights[index] = cmp.Or(float64(server.CapacityBytes), sum/max(knownCount, 1), 1)
	}
	return weights
}

func (p *planner) isCandidate(server uint32) bool {
	return !p.Servers[server].Down && !p.Servers[server].Draining
}

// isLost reports whether the cluster has stopped waiting for server to return.
func (p *planner) isLost(server uint32) bool {
	state := p.Servers[server]
	return state.Down && (state.Evicted || state.Draining)
}

// isSettled reports whether a group can take a move that is only an improvement.
func (p *planner) isSettled(group *wire.PlacementGroup) bool {
	return !IsMoving(group) && !slices.ContainsFunc(group.Servers, func(server uint32) bool { return !p.isCandidate(server) })
}

func (p *planner) endMoves(getProgress ProgressFunc) {
	for index, group := range p.Groups {
		if !IsMoving(group) {
			continue
		}
		completeCount := 0
		for _, server := range group.Servers {
			if p.Servers[server].Down {
				continue
			}
			switch getProgress(server, uint32(index)) {
			case Copying:
				p.copying[index] = true
			case Complete:
				completeCount++
			}
		}
		if completeCount == ReplicaCount {
			group.PreviousServers = nil
			p.changed = true
		}
	}
}

// replaceLostServers starts with the groups that have the fewest copies left. It also changes moving
// groups, since a move cannot end while one of its servers is down.
//
// Only repairs count toward maxMoves here: a drain's move can take an hour, and no repair may wait for it.
func (p *planner) replaceLostServers(maxMoves int) {
	repairing := maps.Clone(p.copying)
	maps.DeleteFunc(repairing, func(index int, _ bool) bool { return !slices.ContainsFunc(p.Groups[index].PreviousServers, p.isLost) })
	for lostCount := ReplicaCount; lostCount > 0; lostCount-- {
		for index, group := range p.Groups {
			lost := slices.DeleteFunc(slices.Clone(group.Servers), func(server uint32) bool { return !p.isLost(server) })
			if len(lost) == lostCount && group.Epoch != p.Epoch && (repairing[index] || len(repairing) < maxMoves) &&
				!p.mustWaitForEviction(index, lost[0]) && p.replaceServer(index, lost[0]) {
				repairing[index] = true
			}
		}
	}
}

// mustWaitForEviction reports whether a drain keeps waiting for its failure domain, because source may only be
// restarting and the group's other servers are up.
func (p *planner) mustWaitForEviction(groupIndex int, source uint32) bool {
	others := removeServer(p.Groups[groupIndex].Servers, source)
	isDown := func(server uint32) bool { return p.Servers[server].Down }
	return !p.Servers[source].Evicted && !IsMoving(p.Groups[groupIndex]) && !slices.ContainsFunc(others, isDown) && p.mustWaitForDomain(groupIndex, source)
}

func (p *planner) replaceDrainingServers(getProgress ProgressFunc, maxMoves int) {
	for index, group := range p.Groups {
		position := slices.IndexFunc(group.Servers, func(server uint32) bool {
			return p.Servers[server].Draining && (!IsMoving(group) || getProgress(server, uint32(index)) == Blocked)
		})
		if position >= 0 && !p.copying[index] && len(p.copying) < maxMoves && !p.mustWaitForDomain(index, group.Servers[position]) {
			p.replaceServer(index, group.Servers[position])
		}
	}
}

// mustWaitForDomain reports whether replacing source now would put two copies in one failure domain,
// although a server that is only briefly down, or that lacks space, could avoid that.
func (p *planner) mustWaitForDomain(groupIndex int, source uint32) bool {
	others := removeServer(p.Groups[groupIndex].Servers, source)
	if target, found := p.selectTarget(groupIndex, others); !found || !p.sharesDomain(target, others) {
		return false
	}
	for index, server := range p.Servers {
		isWorthWaiting := server.Down || !p.sharesDomain(source, others)
		if isWorthWaiting && !p.isLost(uint32(index)) && !server.Draining && !p.sharesDomain(uint32(index), others) {
			return true
		}
	}
	return false
}

// spreadDomains moves a server out of a failure domain that its group uses twice.
func (p *planner) spreadDomains(maxMoves int) {
	for index, group := range p.Groups {
		if len(p.copying) >= maxMoves || !p.isSettled(group) {
			continue
		}
		for _, source := range p.sortByLoad(group.Servers) {
			others := removeServer(group.Servers, source)
			if !p.sharesDomain(source, others) {
				continue
			}
			if target, found := p.selectTarget(index, others); found && !p.sharesDomain(target, others) {
				p.startMove(index, source, target)
			}
			break
		}
	}
}

// balanceLoads always takes from the most loaded server that can give, so no group moves twice.
// Each move lowers the sum of the servers' squared loads over their weights, so balancing terminates.
func (p *planner) balanceLoads(maxMoves int) {
	sources, lowestCost := p.sortByLoad(p.candidates), p.findLowestCost()
	for len(sources) > 0 && len(p.copying) < maxMoves {
		if p.unloadServer(sources[0], lowestCost) {
			sources, lowestCost = p.sortByLoad(sources), p.findLowestCost()
		} else {
			sources = sources[1:]
		}
	}
}

// getAdditionCost returns by how much one more group on server raises the sum that balanceLoads lowers.
func (p *planner) getAdditionCost(server uint32) float64 {
	return float64(2*p.loads[server]+1) / p.weights[server]
}

// getRemovalGain returns by how much one group less lowers that sum.
func (p *planner) getRemovalGain(server uint32) float64 {
	return float64(2*p.loads[server]-1) / p.weights[server]
}

func (p *planner) findLowestCost() float64 {
	lowestCost := math.Inf(1)
	for _, server := range p.candidates {
		if p.space.hasRoom(server) {
			lowestCost = min(lowestCost, p.getAdditionCost(server))
		}
	}
	return lowestCost
}

// unloadServer moves one group from source to the least loaded server that can take one, if that
// improves the balance.
func (p *planner) unloadServer(source uint32, lowestCost float64) bool {
	bestGroup, bestTarget, bestCost := -1, uint32(0), p.getRemovalGain(source)
	for index, group := range p.Groups {
		if bestCost <= lowestCost {
			break
		}
		if !slices.Contains(group.Servers, source) || !p.isSettled(group) {
			continue
		}
		others := removeServer(group.Servers, source)
		target, found := p.selectTarget(index, others)
		if found && p.getAdditionCost(target) < bestCost && (!p.sharesDomain(target, others) || p.sharesDomain(source, others)) {
			bestGroup, bestTarget, bestCost = index, target, p.getAdditionCost(target)
		}
	}
	if bestGroup >= 0 {
		p.startMove(bestGroup, source, bestTarget)
	}
	return bestGroup >= 0
}

// replaceServer moves a group off source, and reports whether any server could take it.
func (p *planner) replaceServer(groupIndex int, source uint32) bool {
	target, found := p.selectTarget(groupIndex, removeServer(p.Groups[groupIndex].Servers, source))
	if found {
		p.startMove(groupIndex, source, target)
	}
	return found
}

func (p *planner) startMove(groupIndex int, source, target uint32) {
	group := p.Groups[groupIndex]
	group.Servers[slices.Index(group.Servers, source)] = target
	group.PreviousServers = append(removeServer(group.PreviousServers, target), source)
	group.Epoch = p.Epoch
	p.loads[source]--
	p.loads[target]++
	p.space.reserveGroup(target)
	p.copying[groupIndex] = true
	p.changed = true
}

// selectTarget returns the best server with room to add to a group beside others: one in a new failure domain,
// then the least loaded for its capacity. Ties are broken pseudo-randomly, so that a server shares its groups with
// many peers and all of them take part in its repair.
func (p *planner) selectTarget(groupIndex int, others []uint32) (target uint32, found bool) {
	var bestRank [3]uint64
	for _, server := range p.candidates {
		if slices.Contains(p.Groups[groupIndex].Servers, server) || !p.space.hasRoom(server) {
			continue
		}
		rank := [3]uint64{0, math.Float64bits(p.getAdditionCost(server)), rand.NewPCG(uint64(groupIndex), uint64(server)).Uint64()}
		if p.sharesDomain(server, others) {
			rank[0] = 1
		}
		if !found || slices.Compare(rank[:], bestRank[:]) < 0 {
			target, bestRank, found = server, rank, true
		}
	}
	return target, found
}

func (p *planner) sharesDomain(server uint32, others []uint32) bool {
	return slices.ContainsFunc(others, func(other uint32) bool { return p.domains[other] == p.domains[server] })
}

func (p *planner) compareLoads(a, b uint32) int {
	return cmp.Compare(p.getRemovalGain(a), p.getRemovalGain(b))
}

// sortByLoad returns a copy of servers with the most loaded first.
func (p *planner) sortByLoad(servers []uint32) []uint32 {
	return slices.SortedStableFunc(slices.Values(servers), func(a, b uint32) int { return p.compareLoads(b, a) })
}

// removeServer returns a copy of servers without server.
func removeServer(servers []uint32, server uint32) []uint32 {
	return slices.DeleteFunc(slices.Clone(servers), func(other uint32) bool { return other == server })
}
