package consensus

// The leader of a shard serves no request unless its server follows group 0. If the leader of group 0 reaches a majority
// of the shard's holders, one of them is in the shard's quorum, and tickHandover moves the shard there. Otherwise
// group 0 moves to a voter that reaches such a majority. Safety does not depend on who leads.

import (
	"context"
	"slices"
	"sync"
	"time"

	"go.etcd.io/raft/v3/tracker"

	"github.com/blindfs/blindfs/internal/base/periodic"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/topology"
)

const (
	reachabilityInterval = time.Second
	// reachabilityTimeout outlasts the silence after which a connection counts as unresponsive.
	reachabilityTimeout = time.Second
)

func (n *Node) runReachabilityChecks() {
	g := n.Group(0)
	for range periodic.Ticks(n.ctx, reachabilityInterval) {
		if !g.isReachabilityCheckDue() {
			continue
		}
		unreachable := n.listUnreachableMembers()
		groups := n.listGroupsWithoutMajority(unreachable)
		n.hasUnreachableGroup.Store(len(groups) > 0)
		if len(groups) == 0 {
			continue
		}
		if successor := n.selectBetterConnectedVoter(g.listSuccessors(), groups); successor != nil {
			g.transferForReachability(successor, unreachable)
		}
	}
}

// isReachabilityCheckDue reports whether this server is about to take group 0 over, or leads it and does not hear
// from a majority of some group.
func (g *Group) isReachabilityCheckDue() bool {
	if !g.lock() {
		return false
	}
	defer g.mutex.Unlock()
	return g.healthyTickCount > 0 || g.hasSilentGroup()
}

func (g *Group) hasSilentGroup() bool {
	if !g.isLeader() {
		return false
	}
	var silent []string
	for _, f := range g.followers {
		if g.tickCount-f.contact.tickCount > 2*electionTicks {
			silent = append(silent, f.name)
		}
	}
	return len(g.node.listGroupsWithoutMajority(silent)) > 0
}

// listGroupsWithoutMajority returns the groups in which the other holders than the excluded ones are no majority.
func (n *Node) listGroupsWithoutMajority(excluded []string) (groups []int) {
	for index, assignment := range n.GetTopology().Groups {
		if holders := topology.ListHolders(assignment); len(topology.Exclude(holders, excluded...)) <= len(holders)/2 {
			groups = append(groups, index)
		}
	}
	return groups
}

// listUnreachableMembers omits a member that is only slow. It may be receiving a snapshot, which a new leader would restart.
func (n *Node) listUnreachableMembers() (names []string) {
	ctx, cancel := context.WithTimeout(n.ctx, reachabilityTimeout)
	defer cancel()
	statuses := n.QueryMembers(ctx, func(name string) bool { return name != n.self.name })
	for _, member := range n.GetMembers() {
		if statuses[member.Name] == nil && member.Name != n.self.name && n.config.Pool.GetServerStatus(member.Address, rpc.RoleMeta).Unresponsive {
			names = append(names, member.Name)
		}
	}
	return names
}

// listMembersUnreachableFrom calls the other members through proxy. A proxy of an older release reaches none.
func (n *Node) listMembersUnreachableFrom(proxy *peer) (names []string) {
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for _, member := range n.GetMembers() {
		if member.Name == proxy.name {
			continue
		}
		calls.Add(1)
		timeout := rpc.Timeout{Duration: reachabilityTimeout}
		wire.GetConsensusStatus.StartForwarded(n.config.Pool, proxy.getAddress(), member.Address, &wire.Empty{}, timeout, func(status *wire.ConsensusStatus, err error) {
			defer calls.Done()
			if err != nil || status.Name != member.Name {
				mutex.Lock()
				defer mutex.Unlock()
				names = append(names, member.Name)
			}
		})
	}
	calls.Wait()
	return names
}

// selectBetterConnectedVoter returns a candidate whose unreachable groups are a proper subset of ownGroups, or nil.
// So transfers form no cycle, and servers that are down cause none.
func (n *Node) selectBetterConnectedVoter(candidates []*peer, ownGroups []int) *peer {
	for _, candidate := range candidates {
		if n.ctx.Err() != nil {
			break
		}
		groups := n.listGroupsWithoutMajority(n.listMembersUnreachableFrom(candidate))
		isLost := func(group int) bool { return group == 0 || !slices.Contains(ownGroups, group) }
		if len(groups) < len(ownGroups) && !slices.ContainsFunc(groups, isLost) {
			return candidate
		}
	}
	return nil
}

// listSuccessors returns none on a follower.
func (g *Group) listSuccessors() (successors []*peer) {
	if !g.lock() {
		return nil
	}
	defer g.mutex.Unlock()
	for _, f := range g.followers {
		if g.isSuccessor(f) {
			successors = append(successors, f.peer)
		}
	}
	return successors
}

// isSuccessor excludes a voter whose disk is so slow that it would hand the group back.
func (g *Group) isSuccessor(f *follower) bool {
	progress := g.raft.Status().Progress[f.id]
	return g.isLeader() && f.isVoter && progress.State == tracker.StateReplicate && progress.Match >= g.commitSamples[0] &&
		g.canLead(f.id) && f.writeTicks < stalledWriteTicks
}

// transferForReachability does nothing if the links or the successor have changed during the check.
func (g *Group) transferForReachability(successor *peer, unreachable []string) {
	if !g.lock() {
		return
	}
	defer g.unlock()
	if f := g.findFollower(successor.id); f != nil && g.isSuccessor(f) && g.hasSilentGroup() {
		g.logger.Info("transferring leadership to a server that reaches more shards", "successor", successor.name, "unreachable", unreachable)
		g.raft.TransferLeader(successor.id)
	}
}
