package consensus

import (
	"context"
	"sync"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/topology"
)

// GetStatus returns this server's view of its groups. It involves no other server.
func (n *Node) GetStatus() *wire.ConsensusStatus {
	status := &wire.ConsensusStatus{Name: n.self.name, LowOnSpace: n.space.isLow.Load(), FeatureLevel: format.CurrentFeatureLevel}
	status.FailureDomain, status.TopologyVersion, status.ClusterId = n.config.FailureDomain, n.GetTopology().Version, n.GetClusterID()
	status.Empty, status.ClusterGroupHolders = !n.membership.isInitialized.Load(), topology.ListHolders(n.GetTopology().Groups[0])
	for _, member := range n.GetMembers() {
		status.Members = append(status.Members, &wire.MetaMember{Name: member.Name, Address: member.Address})
	}
	for _, member := range n.listUnknownPeers() {
		status.UnknownPeers = append(status.UnknownPeers, &wire.MetaMember{Name: member.Name, Address: member.Address})
	}
	// Until the membership file exists, a restart would make the disk count as empty again.
	status.CaughtUp = !status.Empty
	allVote := true
	for index := range n.GetTopology().Groups {
		group := n.Group(uint32(index)).getStatus()
		status.Groups = append(status.Groups, group)
		if !group.Absent {
			status.CaughtUp, allVote = status.CaughtUp && group.CaughtUp, allVote && group.Voter
		}
	}
	if blocker := n.getRejoinBlocker(); !allVote && blocker != nil {
		status.RejoinBlocker = blocker.Error()
	}
	return status
}

func (g *Group) getStatus() *wire.RaftGroupStatus {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if !g.replica.isHeld.Load() && !g.replica.isAssigned() {
		return &wire.RaftGroupStatus{Absent: true}
	}
	status := &wire.RaftGroupStatus{
		Term: g.term, CommitIndex: g.commitIndex, AppliedIndex: g.appliedIndex, Voter: g.rejoiner.isVoter, CaughtUp: g.health.isCaughtUp(),
		SettledVersion: g.configurator.appliedConfiguration.getSettledVersion(), RequestCount: g.requestCount,
	}
	if leader := g.leadership.Load().leader; leader != nil {
		status.Leader = leader.name
	}
	return status
}

func (n *Node) handleGetStatus(context.Context, rpc.Peer, *wire.Empty) (*wire.ConsensusStatus, error) {
	return n.GetStatus(), nil
}

// QueryMembers returns, by name, the statuses of the selected members that answer before ctx ends.
func (n *Node) QueryMembers(ctx context.Context, isSelected func(name string) bool) map[string]*wire.ConsensusStatus {
	statuses := map[string]*wire.ConsensusStatus{}
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for _, member := range n.GetMembers() {
		if !isSelected(member.Name) {
			continue
		}
		calls.Go(func() {
			if status, err := wire.GetConsensusStatus.Call(ctx, n.config.Pool, member.Address, &wire.Empty{}); err == nil && status.Name == member.Name {
				mutex.Lock()
				defer mutex.Unlock()
				statuses[member.Name] = status
			}
		})
	}
	calls.Wait()
	return statuses
}
