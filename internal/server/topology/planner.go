package topology

import (
	"slices"

	"google.golang.org/protobuf/proto"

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
	// active is ListActiveServers, and ready has those of them that can take a group now.
	active, ready []string
	// groupCounts counts the groups that a server has or will have, and incomingCounts those that it is copying.
	groupCounts, incomingCounts map[string]int
}

func newPlanner(topology *wire.Topology, reports Reports) *planner {
	p := &planner{Topology: topology, active: ListActiveServers(topology), groupCounts: map[string]int{}, incomingCounts: map[string]int{}}
	for _, name := range p.active {
		if reports.getGroup(name, format.ClusterGroup).GetCaughtUp() && !reports[name].Empty && !reports[name].LowOnSpace {
			p.ready = append(p.ready, name)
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
// its size, and even out the number of groups per server, in this order.
func Advance(topology *wire.Topology, reports Reports) {
	for group, assignment := range topology.Groups {
		for _, name := range assignment.Servers {
			FinishMove(assignment, reports.getGroup(name, group).GetSettledVersion())
		}
	}
	p, size := newPlanner(topology, reports), GetGroupSize(topology)
	for _, assignment := range topology.Groups {
		p.resizeGroup(assignment, size)
	}
	for p.moveSurplusGroup() {
	}
}

// IsBalanced reports whether Advance would start no move, even if every server were ready. It modifies nothing.
func IsBalanced(topology *wire.Topology) bool {
	next, reports := proto.CloneOf(topology), Reports{}
	ready := &wire.ConsensusStatus{Groups: slices.Repeat([]*wire.RaftGroupStatus{{CaughtUp: true}}, len(topology.Groups))}
	for _, member := range topology.Members {
		reports[member.Name] = ready
	}
	Advance(next, reports)
	return proto.Equal(next, topology)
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
		servers := p.sortByGroupCount(p.ready)[:size]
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

// sortByGroupCount puts the servers with the fewest groups first.
func (p *planner) sortByGroupCount(names []string) []string {
	return slices.SortedStableFunc(slices.Values(names), func(a, b string) int { return p.groupCounts[a] - p.groupCounts[b] })
}

// listTargets returns the servers that can start to copy a group, the best first.
func (p *planner) listTargets(assignment *wire.Assignment) []string {
	return p.sortByGroupCount(slices.DeleteFunc(Exclude(p.ready, assignment.Servers...), func(name string) bool {
		return p.incomingCounts[name] >= maxIncomingGroups
	}))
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

// resizeGroup gives a group size active servers, unless too few can copy it now.
func (p *planner) resizeGroup(assignment *wire.Assignment, size int) {
	kept := Exclude(assignment.Servers, Exclude(assignment.Servers, p.active...)...)
	if len(kept) == size && len(assignment.Servers) == size {
		return
	}
	if len(kept) > size {
		unready := Exclude(kept, p.ready...)
		kept = Exclude(kept, append(p.sortByGroupCount(Exclude(kept, unready...)), unready...)[size:]...)
	}
	if servers := append(kept, p.listTargets(assignment)...); len(servers) >= size {
		p.startMove(assignment, servers[:size])
	}
}

// moveSurplusGroup starts the move of a healthy shard that evens out the group counts most, and reports whether there
// was one. Among equals it takes the shard that moved least recently, and so does not undo an operator's move.
func (p *planner) moveSurplusGroup() bool {
	var best *wire.Assignment
	var bestSource, bestTarget string
	bestGap := 2
	for _, assignment := range p.Groups[format.ClusterGroup+1:] {
		targets := p.listTargets(assignment)
		if assignment.Moving || len(targets) == 0 || len(Exclude(assignment.Servers, p.ready...)) > 0 {
			continue
		}
		source := p.sortByGroupCount(assignment.Servers)[len(assignment.Servers)-1]
		if gap := p.groupCounts[source] - p.groupCounts[targets[0]]; gap > bestGap || gap == bestGap && (best == nil || assignment.Version < best.Version) {
			best, bestSource, bestTarget, bestGap = assignment, source, targets[0], gap
		}
	}
	if best != nil {
		p.startMove(best, Replace(best.Servers, bestSource, bestTarget))
	}
	return best != nil
}
