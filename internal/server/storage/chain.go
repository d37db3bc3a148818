package storage

import (
	"slices"

	"github.com/blindfs/blindfs/internal/base/timing"
	"github.com/blindfs/blindfs/internal/protocol/receipt"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// commitTimeout ends at the pool's next tick, which is still before the client takes this server for hung. The client then
// sends the commit itself.
const commitTimeout = timing.ProbeInterval

// chainedCommit is the sealed commit that a forwarder passes to a metadata server once its put has a quorum.
type chainedCommit struct {
	put            *putCall
	address        string
	pool           *rpc.Pool
	maskedTags     [maxForwardCount]rpc.SealTag
	request, reply rpc.SealedMessage
}

// newChainedCommit returns nil unless request has a commit for a known and responsive metadata server.
func newChainedCommit(p *putCall, request *wire.PutRequest) *chainedCommit {
	if request.Commit == nil {
		return nil
	}
	s := p.server
	addresses := s.meta.GetAddresses()
	index := slices.Index(addresses, request.Commit.Address)
	if index < 0 {
		return nil
	}
	c := &chainedCommit{put: p, address: addresses[index], pool: s.forwardPools[index%len(s.forwardPools)]}
	if c.pool.GetServerStatus(c.address, rpc.RoleMeta).Unresponsive {
		return nil
	}
	c.request = append(make([]byte, 0, len(request.Commit.SealedRequest)+len(rpc.SealTag{})), request.Commit.SealedRequest...)
	for position, forward := range request.Forwards {
		copy(c.maskedTags[position][:], forward.MaskedTag)
	}
	return c
}

// trySend reports false if c is nil, or if no peer has returned a receipt. Otherwise HandleResult replies to the put.
func (c *chainedCommit) trySend(results []*wire.ForwardResult) bool {
	position := slices.IndexFunc(results, func(result *wire.ForwardResult) bool { return len(result.Receipt) > 0 })
	if c == nil || position < 0 {
		return false
	}
	tag := receipt.MaskTag(c.maskedTags[position], results[position].Receipt)
	c.request = append(c.request, tag[:]...)
	wire.Commit.StartSealed(c.pool, c.address, c.put.origin, &c.request, &c.reply, rpc.Timeout{Duration: commitTimeout}, c)
	return true
}

// HandleResult implements rpc.CallObserver. After an error, the reply is empty.
func (c *chainedCommit) HandleResult(error) {
	p := c.put
	p.copies.mutex.Lock()
	defer p.copies.mutex.Unlock()
	p.response.SealedReply = c.reply
	p.call.Reply(&p.response, nil)
}

// HandleStatusChange implements rpc.CallObserver.
func (*chainedCommit) HandleStatusChange() {}
