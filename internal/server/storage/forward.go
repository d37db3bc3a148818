package storage

import (
	"context"
	"crypto/hmac"
	"slices"
	"strings"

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
	reply(&wire.ReceiptKey{Key: s.receiptSecret.DeriveKey(caller), Incarnation: s.incarnation}, nil)
}

// replicatePut stores a put, and forwards it to the servers that it names.
func (s *Server) replicatePut(current *assignment, caller rpc.Peer, request *wire.PutRequest, reply func(*wire.PutResponse, error)) {
	if len(request.Forwards) == 0 {
		s.storePut(current, request, reply)
		return
	}
	addresses, err := current.resolveForwards(request)
	if err != nil {
		reply(nil, err)
		return
	}
	response := &wire.PutResponse{Incarnation: s.incarnation, IsUnconfirmed: true}
	for range addresses {
		response.Forwards = append(response.Forwards, &wire.ForwardResult{})
	}
	copies := &copyCollector{pendingCount: len(addresses) + 1, sendReply: func() { reply(response, nil) }}
	forwarded := receipt.CopyPut(request)
	for index, forward := range request.Forwards {
		forwarded.Origin = &wire.PutOrigin{Role: uint32(caller.Role), Name: caller.Name, IsMember: caller.IsMember, Authenticator: forward.Authenticator}
		wire.Put.Start(s.forwardPool, addresses[index], forwarded, s.config.CallTimeout, func(answer *wire.PutResponse, err error) {
			copies.recordResult(err, func() {
				response.Forwards[index].Receipt, response.Forwards[index].HasFailed = answer.GetReceipt(), err != nil
			})
		})
	}
	// The local copy comes last, because the store blocks under backpressure.
	s.storePut(current, request, func(_ *wire.PutResponse, err error) {
		copies.recordResult(err, func() { response.IsUnconfirmed = err != nil })
	})
}

// resolveForwards returns the address of each of request.Forwards. They and this server must serve the
// fragment's group, so a client cannot direct traffic anywhere else.
func (a *assignment) resolveForwards(request *wire.PutRequest) (addresses []string, err error) {
	r, err := a.parseRange(request.Range)
	if err != nil {
		return nil, err
	}
	members := a.Groups[r.Group].Servers
	for _, forward := range request.Forwards {
		index := slices.IndexFunc(members, func(member uint32) bool { return member != a.self && a.Servers[member].Name == forward.Server })
		if index < 0 || a.roles[r.Group] != roleServing {
			return nil, errcode.New(errcode.StalePlacement, "server %.64q is not a peer in group %d at placement epoch %d", forward.Server, r.Group, a.Epoch)
		}
		addresses = append(addresses, a.Servers[members[index]].Address)
	}
	return addresses, nil
}

// copyCollector calls sendReply once: when a quorum of copies is durable, or when none is pending.
type copyCollector struct {
	sendReply func()

	mutex                      failstop.Mutex
	pendingCount, durableCount int
}

// recordResult takes the result of one copy. It calls updateResponse unless the reply has been sent.
func (c *copyCollector) recordResult(err error, updateResponse func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.durableCount == putQuorumSize {
		return
	}
	updateResponse()
	if c.pendingCount--; err == nil {
		c.durableCount++
	}
	if c.durableCount == putQuorumSize || c.pendingCount == 0 {
		c.sendReply()
	}
}

// acceptForwardedPut borrows a put from another storage server. It treats it as if its origin had sent it,
// and adds a receipt to the reply.
func (s *Server) acceptForwardedPut(request *wire.PutRequest, reply func(*wire.PutResponse, error)) {
	// The gate may keep the name, which is borrowed.
	origin := rpc.Peer{Role: rpc.Role(request.Origin.GetRole()), Name: strings.Clone(request.Origin.GetName()), IsMember: request.Origin.GetIsMember()}
	key := s.receiptSecret.DeriveKey(origin)
	authenticator := key.ComputeAuthenticator(receipt.HashPut(request))
	if !hmac.Equal(authenticator, request.Origin.GetAuthenticator()) {
		reply(nil, errcode.New(errcode.PermissionDenied, "forwarded put has no authenticator of %.64q for this incarnation of server %q", origin.Name, s.config.Name))
		return
	}
	request = receipt.CopyPut(request)
	replyWithReceipt := func(_ *wire.PutResponse, err error) {
		if err != nil {
			reply(nil, err)
			return
		}
		reply(&wire.PutResponse{Receipt: key.ComputeReceipt(authenticator)}, nil)
	}
	if origin.Role != rpc.RoleClient {
		s.acceptPut(origin, request, replyWithReceipt)
		return
	}
	switch decide, err := s.gate.CheckRequest(origin, wire.Put.Name(), request); {
	case err != nil:
		reply(nil, err)
	case decide == nil:
		s.acceptPut(origin, request, replyWithReceipt)
	default:
		s.deferPut(request, reply, func(ctx context.Context, request *wire.PutRequest) {
			if err := decide(ctx); err != nil {
				reply(nil, err)
				return
			}
			s.acceptPut(origin, request, replyWithReceipt)
		})
	}
}
