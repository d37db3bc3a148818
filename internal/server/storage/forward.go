package storage

import (
	"slices"
	"strings"
	"sync/atomic"

	"github.com/blindfs/blindfs/internal/base/failstop"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/receipt"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

const (
	// maxForwardCount is the number of other servers in a group.
	maxForwardCount = 2
	// putQuorumSize is the number of durable copies that a client waits for.
	putQuorumSize = 2
)

func (s *Server) handleGetReceiptKey(caller rpc.Peer, _ *wire.ReceiptKeyRequest, reply func(*wire.ReceiptKey, error)) {
	reply(&wire.ReceiptKey{Key: s.receiptSecret.DeriveKey(caller), Incarnation: s.incarnation, ServerRoundTrip: uint64(s.pool.GetShortestRoundTrip())}, nil)
}

// resolveForwards returns the index of each forward's server. They and this server must serve the fragment's
// group, so a client cannot direct traffic anywhere else.
func (a *assignment) resolveForwards(group uint32, forwards []*wire.PutForward) (peers [maxForwardCount]uint32, err error) {
	members := a.Groups[group].Servers
	for position, forward := range forwards {
		index := slices.IndexFunc(members, func(member uint32) bool { return member != a.self && a.Servers[member].Name == forward.Server })
		if index < 0 || a.roles[group] != roleServing {
			return peers, errcode.New(errcode.StalePlacement, "server %.64q is not a peer in group %d at placement epoch %d", forward.Server, group, a.Epoch)
		}
		peers[position] = members[index]
	}
	return peers, nil
}

// forward sends request to the servers of its Forwards, if any.
func (p *putCall) forward(current *assignment, peers [maxForwardCount]uint32, request *wire.PutRequest) {
	if len(request.Forwards) == 0 {
		return
	}
	s, forwarded := p.server, receipt.CopyPut(request)
	forwarded.Origin = &wire.PutOrigin{Role: uint32(p.origin.Role), Name: p.origin.Name, IsMember: p.origin.IsMember}
	for index, forward := range request.Forwards {
		forwarded.Origin.Authenticator = forward.Authenticator
		remote, pool := &p.copies.remotes[index], s.forwardPools[int(peers[index])%len(s.forwardPools)]
		wire.Put.StartObserved(pool, current.Servers[peers[index]].Address, forwarded, &remote.response, rpc.Timeout{Duration: s.config.CallTimeout}, remote)
	}
}

// copyCollector replies once: when a quorum of copies is durable, or when none is pending.
type copyCollector struct {
	put     *putCall
	remotes [maxForwardCount]remoteCopy
	results [maxForwardCount]*wire.ForwardResult

	mutex                      failstop.Mutex // also guards put.response
	pendingCount, durableCount int
	isHeld                     bool
	// hasReplied is also read without the mutex.
	hasReplied atomic.Bool
}

// remoteCopy is one forwarded call.
type remoteCopy struct {
	collector *copyCollector
	response  wire.PutResponse
	result    wire.ForwardResult
}

func newCopyCollector(p *putCall, forwardCount int) *copyCollector {
	c := &copyCollector{put: p, pendingCount: forwardCount + 1}
	for index := range forwardCount {
		c.remotes[index].collector, c.results[index] = c, &c.remotes[index].result
	}
	p.response.Incarnation, p.response.IsUnconfirmed, p.response.Forwards = p.server.incarnation, true, c.results[:forwardCount]
	return c
}

// HandleResult implements rpc.CallObserver.
func (r *remoteCopy) HandleResult(err error) {
	r.collector.mutex.Lock()
	defer r.collector.mutex.Unlock()
	if r.result.HasFailed = err != nil; err == nil {
		r.result.Receipt = r.response.Receipt
	}
	r.collector.countResult(err)
}

// HandleStatusChange implements rpc.CallObserver.
func (*remoteCopy) HandleStatusChange() {}

// IsRedundant implements rpc.RedundancyObserver.
func (r *remoteCopy) IsRedundant() bool { return r.collector.hasReplied.Load() }

func (c *copyCollector) recordLocalResult(err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.put.response.IsUnconfirmed = err != nil
	c.countResult(err)
}

func (c *copyCollector) countResult(err error) {
	if c.pendingCount--; err == nil {
		c.durableCount++
	}
	c.replyIfComplete()
}

func (c *copyCollector) replyIfComplete() {
	if !c.hasReplied.Load() && !c.isHeld && (c.durableCount >= putQuorumSize || c.pendingCount == 0) {
		c.hasReplied.Store(true)
		c.put.call.Reply(&c.put.response, nil)
	}
}

// setHeld delays the reply while isHeld is set. It does nothing to a nil collector.
func (c *copyCollector) setHeld(isHeld bool) {
	if c != nil {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.isHeld = isHeld
		c.replyIfComplete()
	}
}

// authorizeForwarded treats a put from another storage server as if its origin had sent it, and prepares a receipt.
func (p *putCall) authorizeForwarded(request *wire.PutRequest) {
	s := p.server
	// The gate may keep the name, which is borrowed.
	p.origin = rpc.Peer{Role: rpc.Role(request.Origin.GetRole()), Name: strings.Clone(request.Origin.GetName()), IsMember: request.Origin.GetIsMember()}
	if p.receipt, p.isForwarded = s.putVerifier.VerifyPut(p.origin, request); !p.isForwarded {
		p.call.Reply(nil, errcode.New(errcode.PermissionDenied, "forwarded put has no authenticator of %.64q for this incarnation of server %q", p.origin.Name, s.config.Name))
		return
	}
	request = receipt.CopyPut(request)
	if p.origin.Role != rpc.RoleClient {
		p.checkPlacement(request)
		return
	}
	switch decide, err := s.gate.CheckRequest(p.origin, wire.Put.Name(), request); {
	case err != nil:
		p.call.Reply(nil, err)
	case decide == nil:
		p.checkPlacement(request)
	default:
		p.waitForMeta(request, decide)
	}
}
