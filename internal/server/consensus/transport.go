package consensus

import (
	"sync/atomic"

	"github.com/blindfs/blindfs/internal/base/failstop"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

const maxBatchBytes = 1 << 20

// peer is a member, with the messages that wait to be sent to it.
type peer struct {
	id                uint64
	name              string
	configuredAddress string
	// previousAddress is Member.PreviousAddress.
	previousAddress string
	address         atomic.Pointer[string]
	// surveyingIncarnation is the incarnation that sent the last survey request.
	surveyingIncarnation atomic.Uint64
	// pendingChunkCount is the number of unanswered requests of all chunk streams.
	pendingChunkCount atomic.Int32
	// promotionNumber orders the peers by their last acknowledgement that helped to commit an entry of any group.
	promotionNumber atomic.Uint64

	hasMessages atomic.Bool
	mutex       failstop.Mutex
	messages    []*wire.RaftMessage
}

func (p *peer) getAddress() string { return *p.address.Load() }

func (p *peer) enqueue(m *wire.RaftMessage) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.messages = append(p.messages, m)
	p.hasMessages.Store(true)
}

// flushPeers sends the queued messages without blocking. Raft recovers from any that are lost.
func (n *Node) flushPeers() {
	for _, p := range n.getView().peerList {
		if p.hasMessages.Load() {
			n.flushPeer(p)
		}
	}
}

func (n *Node) flushPeer(p *peer) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for remaining := p.messages; len(remaining) > 0; {
		count, byteCount := 1, remaining[0].SizeVT()
		for ; count < len(remaining); count++ {
			if byteCount += remaining[count].SizeVT(); byteCount > maxBatchBytes {
				break
			}
		}
		_ = wire.StepRaft.Send(n.config.Pool, p.getAddress(), &wire.RaftBatch{Sender: n.sender, Messages: remaining[:count]})
		remaining = remaining[count:]
	}
	clear(p.messages)
	p.messages = p.messages[:0]
	p.hasMessages.Store(false)
}

func (n *Node) handleStepRaft(call rpc.Call[wire.Empty], batch *wire.RaftBatch) {
	from, err := n.identifySender(call.GetCaller(), batch.Sender)
	if err != nil {
		call.Reply(nil, err)
		return
	}
	for _, m := range batch.Messages {
		if g, err := n.findGroup(m.Group); err == nil && g.lock() {
			g.receive(from, batch.Sender.Incarnation, m)
			g.unlock()
		}
	}
	call.Reply(&wire.Empty{}, nil)
}

// identifySender returns the member that made a request. It refuses a process that has a member's
// name but not its address, such as a server that has been replaced.
func (n *Node) identifySender(caller rpc.Peer, sender *wire.RaftSender) (*peer, error) {
	if n.ctx.Err() != nil {
		return nil, n.newStoppedError()
	}
	n.recordUnknownPeer(caller.Name, sender)
	if err := n.checkPeerIdentity(caller.Name, sender.GetClusterId(), sender.GetSettingsDigest()); err != nil {
		return nil, err
	}
	from := n.findMember(caller.Name)
	if from == nil || from == n.self {
		return nil, errcode.New(errcode.PermissionDenied, "%q is not a peer of metadata server %s", caller.Name, n.self.name)
	}
	if sender.GetIncarnation() < minLearnerID {
		return nil, errcode.New(errcode.InvalidArgument, "incarnation %d of %s is not valid", sender.GetIncarnation(), from.name)
	}
	if expected := from.getAddress(); sender.Address != expected {
		return nil, errcode.New(errcode.PermissionDenied, "metadata server %s is configured with address %q, but %s expects it at %q; if the cluster has moved, make that its previous_address in every server.toml",
			from.name, sender.Address, n.self.name, expected)
	}
	if expected := n.minFeatureLevel.Load(); sender.FeatureLevel < expected {
		return nil, errcode.New(errcode.UnsupportedVersion, "metadata server %s supports feature level %d, but the cluster uses level %d; upgrade the server",
			from.name, sender.FeatureLevel, expected)
	}
	return from, nil
}

// RequireFeatureLevel makes the node refuse peers below level, which would misapply the log. It never lowers the level.
func (n *Node) RequireFeatureLevel(level uint32) {
	for current := n.minFeatureLevel.Load(); current < level && !n.minFeatureLevel.CompareAndSwap(current, level); {
		current = n.minFeatureLevel.Load()
	}
}

// GetAddress returns the address at which the other members call this server.
func (n *Node) GetAddress() string { return n.self.configuredAddress }

// findMember returns nil for a server that is unknown or removed.
func (n *Node) findMember(name string) *peer {
	if name == n.self.name {
		return n.self
	}
	return n.getView().peers[name]
}
