package consensus

import (
	"context"
	"sync"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/topology"
)

const lagSampleTicks = 10

// lagState compares the applied index with recent commit indices, so that the entries that are
// merely in flight do not count as lag.
type lagState struct {
	// leaderCommitIndex is the highest commit index that a leader has announced, in an append or as a read index.
	leaderCommitIndex uint64
	// commitSamples holds the commit index at the last two samples, the older first.
	commitSamples [2]uint64
	// staleTickCount is the number of consecutive ticks as a leader with Node.isFirstGroupStale set.
	staleTickCount int
}

func (g *Group) sampleLag() {
	if g.tickCount%lagSampleTicks == 0 {
		g.commitSamples = [2]uint64{g.commitSamples[1], max(g.commitIndex, g.leaderCommitIndex)}
	}
}

func (g *Group) isCaughtUp() bool {
	return g.hasRejoined() && g.hasLeaderContact() &&
		g.appliedIndex >= max(g.commitSamples[0], g.barrierIndex) && g.log.getPosition(g.appliedIndex).term == g.term
}

// GetStatus returns this server's view of its groups. It involves no other server.
func (n *Node) GetStatus() *wire.ConsensusStatus {
	status := &wire.ConsensusStatus{Name: n.self.name, LowOnSpace: n.space.isLow.Load(), FeatureLevel: format.CurrentFeatureLevel}
	status.FailureDomain = n.config.FailureDomain
	status.Empty, status.ClusterGroupHolders = !n.membership.isInitialized.Load(), topology.ListHolders(n.GetTopology().Groups[0])
	for _, member := range n.GetMembers() {
		status.Members = append(status.Members, &wire.MetaMember{Name: member.Name, Address: member.Address})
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
	if !g.isHeld.Load() && !g.isAssigned() {
		return &wire.RaftGroupStatus{Absent: true}
	}
	status := &wire.RaftGroupStatus{
		Term: g.term, CommitIndex: g.commitIndex, AppliedIndex: g.appliedIndex, Voter: g.isVoter, CaughtUp: g.isCaughtUp(),
		SettledVersion: g.appliedConfiguration.getSettledVersion(), RequestCount: g.requestCount,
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
