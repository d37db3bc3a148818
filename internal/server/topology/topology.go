// Package topology decides which metadata servers hold and lead each Raft group. Its functions are
// deterministic, do no I/O and modify the topology that they are given.
//
// Invariants, on which the rejoin rule of package consensus depends:
//
//   - An assignment's version increases whenever its set of servers or of holders changes.
//   - A server stops being a holder only in FinishMove, after the group has committed the move.
package topology

import (
	"slices"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

const (
	// DefaultReplicaCount lets one server of a group restart while another is down, which 3 would not.
	DefaultReplicaCount = 5
	// MaxGroupCount includes the cluster group.
	MaxGroupCount = 257
	// MaxMemberCount includes the removed members.
	MaxMemberCount = 1024
)

// CheckReplicaCount validates a replica count that an operator chose.
func CheckReplicaCount(replicaCount uint32, serverCount int) error {
	if replicaCount != 3 && replicaCount != 5 || int(replicaCount) > serverCount {
		return errcode.New(errcode.InvalidArgument, "replica count is %d, expected 3 or 5, and at most the %d metadata servers", replicaCount, serverCount)
	}
	return nil
}

// CheckGrowth fails if a cluster that has had memberCount servers cannot take another.
func CheckGrowth(memberCount int) error {
	switch {
	case memberCount == 1:
		// On an old disk, the first server would take itself for the whole cluster.
		return errcode.New(errcode.InvalidArgument, "a cluster of one metadata server cannot grow; restore a backup into one of 3 or more")
	case memberCount >= MaxMemberCount:
		return errcode.New(errcode.TooLarge, "the limit of %d metadata servers is reached", MaxMemberCount)
	}
	return nil
}

// GetReplicaCount returns the largest odd number that exceeds neither limit nor serverCount.
func GetReplicaCount(limit, serverCount int) int { return (min(limit, serverCount) - 1) | 1 }

// New returns the topology of a new cluster. Each server computes it, so the result must never change. Every
// group has replicaCount of the sorted founders, or all of them if that is 0.
func New(founders []string, groupCount, replicaCount int) *wire.Topology {
	topology := &wire.Topology{ReplicaCount: uint32(replicaCount)}
	if replicaCount == 0 {
		replicaCount, topology.ReplicaCount = len(founders), uint32(max(len(founders), DefaultReplicaCount))
	}
	replicaCount = GetReplicaCount(replicaCount, len(founders))
	for _, name := range founders {
		topology.Members = append(topology.Members, &wire.MetaMember{Name: name})
	}
	// A group has consecutive servers, so that a server has few peers and its groups' messages share batches. Groups
	// with the same first server have different second ones, which spreads the load of a leader that fails.
	for group := range groupCount {
		servers := []string{founders[group%len(founders)]}
		for rank := range replicaCount - 1 {
			distance := 1 + (rank+group/len(founders))%(replicaCount-1)
			servers = append(servers, founders[(group+distance)%len(founders)])
		}
		topology.Groups = append(topology.Groups, &wire.Assignment{Servers: servers, Founders: slices.Clone(servers)})
	}
	return topology
}

// Validate checks what the other functions assume of a topology, unless it has no groups.
func Validate(topology *wire.Topology) error {
	if len(topology.GetGroups()) == 0 {
		return nil
	}
	if len(topology.Groups) > MaxGroupCount || len(topology.Members) > MaxMemberCount || GetGroupSize(topology) < 1 {
		return errcode.New(errcode.InvalidArgument, "the topology has %d groups, %d members and replica count %d", len(topology.Groups), len(topology.Members), topology.ReplicaCount)
	}
	isMember := map[string]bool{}
	for _, member := range topology.Members {
		isMember[member.Name] = !member.Removed
	}
	for group, assignment := range topology.Groups {
		if len(assignment.Servers) == 0 || len(assignment.Founders) == 0 || slices.ContainsFunc(ListHolders(assignment), func(name string) bool { return !isMember[name] }) {
			return errcode.New(errcode.InvalidArgument, "group %d lacks servers or founders, or has a holder that is not a member", group)
		}
	}
	return nil
}

// ListHolders returns the servers that have a replica of a group: its servers, then its previous ones.
func ListHolders(assignment *wire.Assignment) []string {
	return slices.Concat(assignment.GetServers(), assignment.GetPreviousServers())
}

// IsHolder reports whether the named server is among ListHolders.
func IsHolder(assignment *wire.Assignment, name string) bool {
	return slices.Contains(assignment.GetServers(), name) || slices.Contains(assignment.GetPreviousServers(), name)
}

// ListHeldGroups returns the groups of which the named server is a holder.
func ListHeldGroups(topology *wire.Topology, name string) (groups []uint32) {
	for group, assignment := range topology.Groups {
		if IsHolder(assignment, name) {
			groups = append(groups, uint32(group))
		}
	}
	return groups
}

// FindMember returns the named member, which may be removed, or nil.
func FindMember(topology *wire.Topology, name string) *wire.MetaMember {
	for _, member := range topology.GetMembers() {
		if member.Name == name {
			return member
		}
	}
	return nil
}

// StartMove gives a group other servers. The group may be moving already. Later moves get higher versions.
func StartMove(topology *wire.Topology, assignment *wire.Assignment, servers []string) {
	assignment.Servers, assignment.PreviousServers = servers, Exclude(ListHolders(assignment), servers...)
	assignment.Moving, assignment.Version = true, max(assignment.Version, topology.Version)+1
}

// FinishMove releases the previous servers of a group, provided that settledVersion is the assignment's: the
// version under which the group has committed a configuration whose voters are the assignment's servers.
func FinishMove(assignment *wire.Assignment, settledVersion uint64) {
	if assignment.Moving && settledVersion == assignment.Version {
		assignment.PreviousServers, assignment.Moving = nil, false
		assignment.Version++
	}
}

// Exclude returns a copy of names without the excluded ones.
func Exclude(names []string, excluded ...string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return slices.Contains(excluded, name) })
}

// Replace returns a copy of names, which contains previous, with next in its stead.
func Replace(names []string, previous, next string) []string {
	replaced := slices.Clone(names)
	replaced[slices.Index(names, previous)] = next
	return replaced
}
