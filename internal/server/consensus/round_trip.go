package consensus

import (
	"time"

	"github.com/blindfs/blindfs/internal/base/timing"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
)

// maxRoundTrip bounds the effect of a sample that includes a pause of the peer.
const maxRoundTrip = timing.TransferPause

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
