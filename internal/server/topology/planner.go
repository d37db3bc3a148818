package topology

import (
	"cmp"
	"slices"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// maxIncomingGroups is the number of groups that one server copies at once.
const maxIncomingGroups = 2

// Reports has, by name, the statuses of the servers that answered.
type Reports map[string]*wire.ConsensusStatus

func (reports Reports) getGroup(name string, group int) *wire.RaftGroupStatus {
	if groups := reports[name].GetGroups(); group < len(groups) {
		return groups[group]
	}
	return nil
}

// ListActiveServers returns the members that may hold groups, whether or not they are up.
func ListActiveServers(topology *wire.Topology) (names []string) {
	for _, member := range topology.Members {
		if !member.Draining {
			names = append(names, member.Name)
		}
	}
	return names
}

// GetGroupSize returns the number of servers that each group should have.
func GetGroupSize(topology *wire.Topology) int {
	return GetReplicaCount(int(topology.ReplicaCount), len(ListActiveServers(topology)))
}

type planner struct {
	*wire.Topology
	// active is ListActiveServers. working has those of them that are up and caught up, and ready those
	// of working that have the space to take a group.
	active, working, ready []string
	// groupCounts counts the groups that a server has or will have, and incomingCounts those that it is copying.
	groupCounts, incomingCounts map[string]int
	failureDomains              map[string]string
}

func newPlanner(topology *wire.Topology, reports Reports) *planner {
	p := &planner{Topology: topology, active: ListActiveServers(topology), groupCounts: map[string]int{}, incomingCounts: map[string]int{}}
	p.failureDomains = map[string]string{}
	for _, member := range topology.Members {
		p.failureDomains[member.Name] = cmp.Or(member.FailureDomain, member.Name)
	}
	for _, name := range p.active {
		if reports.getGroup(name, format.ClusterGroup).GetCaughtUp() && !reports[name].Empty {
			if p.working = append(p.working, name); !reports[name].LowOnSpace {
				p.ready = append(p.ready, name)
			}
		}
	}
	for group, assignment := range topology.Groups {
		for _, name := range assignment.Servers {
			p.groupCounts[name]++
			if !reports.getGroup(name, group).GetCaughtUp() {
				p.incomingCounts[name]++
			}
		}
	}
	return p
}

// Advance ends the moves that are complete, and starts those that empty draining servers, give each group
// its size, spread it over failure domains, and even out the number of groups per server, in this order.
func Advance(topology *wire.Topology, reports Reports) {
	for _, member := range topology.Members {
		if report := reports[member.Name]; report != nil {
			member.FailureDomain = report.FailureDomain
		}
	}
	for group, assignment := range topology.Groups {
		for _, name := range assignment.Servers {
			FinishMove(assignment, reports.getGroup(name, group).GetSettledVersion())
		}
	}
	p, size := newPlanner(topology, reports), GetGroupSize(topology)
	for _, assignment := range topology.Groups {
		if !p.hasSize(assignment, size) {
			p.resizeGroup(assignment, size)
		}
	}
	for next := p.findBestMove(); next.assignment != nil; next = p.findBestMove() {
		p.startMove(next.assignment, Replace(next.assignment.Servers, next.source, next.target))
	}
}

// IsBalanced reports whether Advance would start no move, even if every server were ready. It modifies nothing.
func IsBalanced(topology *wire.Topology) bool {
	p, size := newPlanner(topology, nil), GetGroupSize(topology)
	p.working, p.ready, p.incomingCounts = p.active, p.active, nil
	return p.findBestMove().assignment == nil && !slices.ContainsFunc(topology.Groups, func(assignment *wire.Assignment) bool {
		return !p.hasSize(assignment, size)
	})
}

// AddShards raises the number of shards to shardCount. It also starts a move of each existing group to its own servers,
// whose end proves that every future leader of the group knows of the new shards.
func AddShards(topology *wire.Topology, reports Reports, shardCount uint32) error {
	p, size, currentCount := newPlanner(topology, reports), GetGroupSize(topology), uint32(len(topology.Groups)-1)
	switch {
	case shardCount == currentCount:
		return nil
	case shardCount < currentCount || shardCount >= MaxGroupCount:
		return errcode.New(errcode.InvalidArgument, "shard count is %d, expected %d to %d", shardCount, currentCount, MaxGroupCount-1)
	case len(p.ready) < size:
		return errcode.New(errcode.Conflict, "a new shard needs %d metadata servers, but only %d are ready", size, len(p.ready))
	}
	for _, assignment := range topology.Groups {
		StartMove(topology, assignment, assignment.Servers)
	}
	for range shardCount - currentCount {
		servers := p.selectServers(nil, p.ready, size)
		for _, name := range servers {
			p.groupCounts[name]++
		}
		leader := slices.MinFunc(servers, func(a, b string) int { return countLedGroups(topology, a) - countLedGroups(topology, b) })
		topology.Groups = append(topology.Groups, &wire.Assignment{Servers: append([]string{leader}, Exclude(servers, leader)...), Founders: servers})
	}
	return nil
}

func countLedGroups(topology *wire.Topology, name string) (count int) {
	for _, assignment := range topology.Groups {
		if assignment.Servers[0] == name {
			count++
		}
	}
	return count
}

// countSameDomain returns the number of servers that are in the failure domain of the named one.
func (p *planner) countSameDomain(servers []string, name string) (count int) {
	for _, other := range servers {
		if p.failureDomains[other] == p.failureDomains[name] {
			count++
		}
	}
	return count
}

// selectServers appends candidates to servers until they are size. It prefers unused failure domains, then few groups.
func (p *planner) selectServers(servers, candidates []string, size int) []string {
	for len(servers) < size && len(candidates) > 0 {
		best := slices.MinFunc(candidates, func(a, b string) int {
			return cmp.Or(p.countSameDomain(servers, a)-p.countSameDomain(servers, b), p.groupCounts[a]-p.groupCounts[b])
		})
		servers, candidates = append(servers, best), Exclude(candidates, best)
	}
	return servers
}

// listTargets returns the servers that can start to copy a group.
func (p *planner) listTargets(assignment *wire.Assignment) []string {
	return slices.DeleteFunc(Exclude(p.ready, assignment.Servers...), func(name string) bool { return p.incomingCounts[name] >= maxIncomingGroups })
}

func (p *planner) startMove(assignment *wire.Assignment, servers []string) {
	for _, name := range Exclude(assignment.Servers, servers...) {
		p.groupCounts[name]--
	}
	for _, name := range Exclude(servers, assignment.Servers...) {
		p.groupCounts[name]++
		p.incomingCounts[name]++
	}
	StartMove(p.Topology, assignment, servers)
}

// hasSize reports whether a group has size servers, which are all active.
func (p *planner) hasSize(assignment *wire.Assignment, size int) bool {
	return len(assignment.Servers) == size && len(Exclude(assignment.Servers, p.active...)) == 0
}

// resizeGroup gives a group size active servers, unless too few can copy it now.
func (p *planner) resizeGroup(assignment *wire.Assignment, size int) {
	kept := Exclude(assignment.Servers, Exclude(assignment.Servers, p.active...)...)
	if len(kept) > size {
		unready := Exclude(kept, p.ready...)
		kept = p.selectServers(p.selectServers(nil, Exclude(kept, unready...), size), unready, size)
	}
	if servers := p.selectServers(kept, p.listTargets(assignment), size); len(servers) == size {
		p.startMove(assignment, servers)
	}
}

// move replaces one server of a group.
type move struct {
	assignment     *wire.Assignment
	source, target string
	// domainGain is how many fewer servers of the group share the target's failure domain than the source's.
	domainGain int
	// countGain is positive if the move evens out the numbers of groups.
	countGain int
	// spaceGain is 1 if the move has another gain and its source is low on space.
	spaceGain int
}

func compareGains(a, b move) int {
	return cmp.Or(a.domainGain-b.domainGain, a.spaceGain-b.spaceGain, a.countGain-b.countGain)
}

// findBestMove returns the move of a healthy group with the highest gain, or the zero move. Among equals it takes
// the group that moved least recently, and so does not undo an operator's move.
func (p *planner) findBestMove() (best move) {
	for group, assignment := range p.Groups {
		if assignment.Moving || len(Exclude(assignment.Servers, p.working...)) > 0 {
			continue
		}
		targets := p.listTargets(assignment)
		for _, source := range assignment.Servers {
			others := Exclude(assignment.Servers, source)
			for _, target := range targets {
				next := move{assignment: assignment, source: source, target: target, domainGain: p.countSameDomain(others, source) - p.countSameDomain(others, target)}
				if group != format.ClusterGroup { // Every server applies that group anyway.
					next.countGain = p.groupCounts[source] - p.groupCounts[target] - 1
				}
				if compareGains(next, move{}) > 0 && !slices.Contains(p.ready, source) {
					next.spaceGain = 1
				}
				if order := compareGains(next, best); order > 0 || order == 0 && assignment.Version < best.assignment.GetVersion() {
					best = next
				}
			}
		}
	}
	return best
}
