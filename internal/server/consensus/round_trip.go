package consensus

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/blindfs/blindfs/internal/base/timing"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
)

// maxRoundTrip bounds the effect of a sample that includes a pause of the peer.
const maxRoundTrip = timing.TransferPause

// electionRoundTripCount covers a pre-vote, a vote and the first append.
const electionRoundTripCount = 3

// getTimeScale returns the factor by which an election timeout covers electionRoundTripCount round trips to the nearest
// quorum. roundTrips has those of the other voters that respond.
func getTimeScale(roundTrips []time.Duration, voterCount int) uint64 {
	count := min(voterCount/2, len(roundTrips))
	if count == 0 {
		return 1
	}
	slices.Sort(roundTrips)
	return 1 + uint64(electionRoundTripCount*min(roundTrips[count-1], maxRoundTrip)/(electionTicks*tickInterval))
}

// scaleTicks stretches a timeout that must outlast round trips to a quorum.
func (g *Group) scaleTicks(tickCount uint64) uint64 { return tickCount * max(g.timeScale, 1) }

// tickRaft slows Raft's clock by the time scale. Heartbeats keep their rate, because a follower's scale can be lower.
func (g *Group) tickRaft() {
	if g.tickCount%heartbeatTicks == 0 {
		roundTrips := make([]time.Duration, 0, 8)
		for _, f := range g.replicator.followers {
			if !f.isVoter {
				continue
			}
			if status := g.node.config.Pool.GetServerStatus(f.getAddress(), rpc.RoleMeta); !status.Unresponsive {
				roundTrips = append(roundTrips, status.RoundTrip)
			}
		}
		g.timeScale = getTimeScale(roundTrips, g.configurator.voterCount)
	}
	if g.tickCount%g.scaleTicks(1) == 0 {
		g.raft.Tick()
	}
	if g.timeScale > 1 && g.isLeader() && g.tickCount%heartbeatTicks == 0 {
		g.step(&raftpb.Message{Type: raftpb.MsgBeat.Enum(), From: new(raft.LocalAppendThread)})
	}
}

// ExtendTimeout returns timeout plus roundTripCount round trips to the farthest responsive metadata server. A request
// that is retried with a fixed timeout would never succeed over a slow link.
func (n *Node) ExtendTimeout(timeout time.Duration, roundTripCount int) time.Duration {
	var roundTrip time.Duration
	for _, p := range n.getView().peerList {
		roundTrip = max(roundTrip, n.getRoundTrip(p))
	}
	return timeout + time.Duration(roundTripCount)*min(roundTrip, maxRoundTrip)
}

// getRoundTrip returns 0 if p is nil or unresponsive, or has no sample yet.
func (n *Node) getRoundTrip(p *peer) time.Duration {
	if p == nil {
		return 0
	}
	if status := n.config.Pool.GetServerStatus(p.getAddress(), rpc.RoleMeta); !status.Unresponsive {
		return status.RoundTrip
	}
	return 0
}
