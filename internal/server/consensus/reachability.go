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
	"github.com/blindfs/blindfs/internal/base/timing"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/topology"
)

const (
	reachabilityInterval = reachabilityTimeout
	// reachabilityTimeout outlasts the silence after which a connection counts as unresponsive.
	reachabilityTimeout = timing.QueryTimeout
	// slowLinkCooldown follows a transfer for slow links. The former leader then neither takes group 0 back nor makes another
	// such transfer, because delays vary, and congestion can come from leading.
	slowLinkCooldown = 5 * time.Minute
	// transferRetryDelay replaces slowLinkCooldown while the transfer has not ended the term. Raft aborts a transfer after one
	// election timeout, during which the group accepts no proposal.
	transferRetryDelay = timing.FailoverTimeout
)

func (n *Node) runReachabilityChecks() {
	g := n.Group(0)
	var transferTime time.Time
	var transferTerm uint64
	for range periodic.Ticks(n.ctx, reachabilityInterval) {
		cooldown := slowLinkCooldown
		term, isLeader := g.Leadership()
		if isLeader && term == transferTerm {
			cooldown = transferRetryDelay
		}
		isCoolingDown := time.Since(transferTime) < cooldown
		if !g.transfer.isReachabilityCheckDue() {
			continue
		}
		unreachable, late := n.listUnreachableMembers()
		groups := n.listGroupsWithoutMajority(unreachable)
		lateGroups := n.listGroupsWithoutMajority(late)
		countsSlowLinks := !isCoolingDown && hasOnlyShards(lateGroups) && len(lateGroups) > len(groups)
		if countsSlowLinks {
			unreachable, groups = late, lateGroups
		}
		n.hasUnreachableGroup.Store(len(groups) > 0 || isCoolingDown)
		if len(groups) == 0 {
			continue
		}
		successor := n.selectBetterConnectedVoter(g.transfer.listSuccessors(), groups)
		if successor == nil {
			continue
		}
		// The links may have changed during the calls.
		switch hasSilentGroup, hasStaleShard := g.transfer.checkFollowerMajorities(); {
		case hasSilentGroup && !countsSlowLinks:
			g.transfer.transferForReachability(successor, "more shards", unreachable)
		case (hasSilentGroup || hasStaleShard) && !isCoolingDown:
			if g.transfer.transferForReachability(successor, "more shards", unreachable) {
				transferTime, transferTerm = time.Now(), term
			}
		}
	}
}

// isReachabilityCheckDue reports whether this server is about to take group 0 over, or leads it and is not followed
// by a majority of some group.
func (t *leadershipTransfer) isReachabilityCheckDue() bool {
	hasSilentGroup, hasStaleShard := t.checkFollowerMajorities()
	if !t.group.lock() {
		return false
	}
	defer t.group.mutex.Unlock()
	return t.group.index == 0 && !t.group.isLeader() && t.group.leadership.Load().leader != nil && t.group.getRank(t.group.node.self) < t.group.getRank(t.group.leadership.Load().leader) || hasSilentGroup || hasStaleShard
}

// checkFollowerMajorities reports whether this leader hears no majority of some group, and whether no majority of some
// shard has current replicas of group 0. One that receives a snapshot counts as current, because a new leader would restart it.
func (t *leadershipTransfer) checkFollowerMajorities() (hasSilentGroup, hasStaleShard bool) {
	g := t.group
	if !g.isLeader() || !g.lock() {
		return false, false
	}
	defer g.mutex.Unlock()
	var silent, stale []string
	for _, f := range g.replicator.followers {
		if g.tickCount-f.contact.tickCount > 2*electionTicks {
			silent = append(silent, f.name)
		} else if !f.followsClusterGroup && g.raft.Status().Progress[f.contact.raftID].State != tracker.StateSnapshot {
			stale = append(stale, f.name)
		}
	}
	return len(g.node.listGroupsWithoutMajority(silent)) > 0, hasOnlyShards(g.node.listGroupsWithoutMajority(append(stale, silent...)))
}

// hasOnlyShards is false if groups is empty or has group 0, whose own voters replace a slow leader (slowLeaderDetector.tick).
func hasOnlyShards(groups []int) bool { return len(groups) > 0 && !slices.Contains(groups, 0) }

// listGroupsWithoutMajority returns the groups in which the other holders than the excluded ones are no majority.
func (n *Node) listGroupsWithoutMajority(excluded []string) (groups []int) {
	for index, assignment := range n.GetTopology().Groups {
		if holders := topology.ListHolders(assignment); len(topology.Exclude(holders, excluded...)) <= len(holders)/2 {
			groups = append(groups, index)
		}
	}
	return groups
}

// listUnreachableMembers returns the members that do not answer within reachabilityTimeout as late, and those of them
// that answer no ping either as unreachable.
func (n *Node) listUnreachableMembers() (unreachable, late []string) {
	ctx, cancel := context.WithTimeout(n.ctx, reachabilityTimeout)
	defer cancel()
	statuses := n.QueryMembers(ctx, func(name string) bool { return name != n.self.name })
	for _, member := range n.GetMembers() {
		if statuses[member.Name] == nil && member.Name != n.self.name {
			late = append(late, member.Name)
			if n.config.Pool.GetServerStatus(member.Address, rpc.RoleMeta).Unresponsive {
				unreachable = append(unreachable, member.Name)
			}
		}
	}
	return unreachable, late
}

// queryMembersThrough is QueryMembers of the named members through proxy.
func (n *Node) queryMembersThrough(proxy *peer, names []string) map[string]*wire.ConsensusStatus {
	statuses := map[string]*wire.ConsensusStatus{}
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for _, member := range n.GetMembers() {
		if !slices.Contains(names, member.Name) {
			continue
		}
		calls.Add(1)
		timeout := rpc.Timeout{Duration: reachabilityTimeout}
		wire.GetConsensusStatus.StartForwarded(n.config.Pool, proxy.getAddress(), member.Address, &wire.Empty{}, timeout, func(status *wire.ConsensusStatus, err error) {
			defer calls.Done()
			if err == nil && status.Name == member.Name {
				mutex.Lock()
				defer mutex.Unlock()
				statuses[member.Name] = status
			}
		})
	}
	calls.Wait()
	return statuses
}

func (n *Node) listMembersUnreachableFrom(proxy *peer) []string {
	names := topology.Exclude(listNames(n.GetMembers()), proxy.name)
	statuses := n.queryMembersThrough(proxy, names)
	return slices.DeleteFunc(names, func(name string) bool { return statuses[name] != nil })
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
func (t *leadershipTransfer) listSuccessors() (successors []*peer) {
	g := t.group
	if !g.lock() {
		return nil
	}
	defer g.mutex.Unlock()
	for _, f := range g.replicator.followers {
		if t.isSuccessor(f) {
			successors = append(successors, f.peer)
		}
	}
	return successors
}

// isSuccessor excludes a voter whose disk is so slow that it would hand the group back.
func (t *leadershipTransfer) isSuccessor(f *follower) bool {
	g := t.group
	progress := g.raft.Status().Progress[f.id]
	return g.isLeader() && f.isVoter && progress.State == tracker.StateReplicate && progress.Match >= g.health.commitSamples[0] &&
		g.replicator.isResponding(f.id) && !f.isLagging && f.writeTicks < stalledWriteTicks
}

// transferForReachability returns false if successor has ceased to be one during the check. reached says what it reaches, for the log.
func (t *leadershipTransfer) transferForReachability(successor *peer, reached string, unreachable []string) bool {
	g := t.group
	if !g.lock() {
		return false
	}
	defer g.unlock()
	if f := g.replicator.findFollower(successor.id); f == nil || !t.isSuccessor(f) {
		return false
	}
	g.logger.Info("transferring leadership to a server that reaches "+reached, "successor", successor.name, "unreachable", unreachable)
	g.raft.TransferLeader(successor.id)
	return true
}
