package replica

// A chained commit travels with the put of its only fragment, and the forwarder passes it to the shard's leader once two copies are
// durable (journal/chained-commits.md). It is sealed for the leader, and its tag is masked with each peer's receipt. So the forwarder
// can neither read nor alter it, nor deliver it before a peer has stored the fragment.

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/receipt"
	"github.com/blindfs/blindfs/internal/protocol/retry"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// unchainedCommitCount commits are not chained after one without a final reply. That one is sent twice, so this bounds
// the additional requests of an overloaded shard.
const unchainedCommitCount = 32

// ChainedCommit is the argument and the result of PutAndCommit.
type ChainedCommit struct {
	Shard uint32
	// Request has one extent, which is the fragment. PutAndCommit sets its placement epoch.
	Request *wire.CommitRequest
	// IsAnswered is set if Response and Err are the shard's final reply. Otherwise a forwarder may still deliver the commit.
	IsAnswered bool
	Response   *wire.CommitResponse
	Err        error

	// leaderAddress is empty until the commit is sent.
	leaderAddress string
	call          rpc.SealedCall
}

// CanChain reports whether PutAndCommit would pass a commit of blocks to a forwarder now.
func (c *Client) CanChain(shard uint32, blocks *wire.FragmentRange) bool {
	cluster := c.meta.GetCachedCluster()
	if cluster.GetPlacement().GetFeatureLevel() < format.FeatureLevel3 || c.pendingUnchainedCount.Load() > 0 && c.pendingUnchainedCount.Add(-1) >= 0 {
		return false
	}
	now, l := time.Now(), c.locateRange(cluster, blocks)
	if _, key := c.getLeaderKey(shard); key == nil || len(l.current) != replicaCount || !c.shouldForward(blocks.BlockCount) {
		return false
	}
	_, keyCount := c.getCachedKeys(l)
	ranks := []int{l.current[0].getRank(now), l.current[1].getRank(now), l.current[2].getRank(now)}
	return keyCount == replicaCount && slices.Min(ranks) == rankHealthy && slices.Max(ranks) < rankDown
}

// PutAndCommit is Put for the fragment of commit. Unless commit.IsAnswered, the caller sends the commit itself after a success,
// and must abort its operation after a failure.
func (c *Client) PutAndCommit(ctx context.Context, request *wire.PutRequest, commit *ChainedCommit) (err error) {
	commit.Request.Extents[0].PlacementEpoch, err = c.put(ctx, request, commit)
	if !commit.IsAnswered {
		c.pendingUnchainedCount.Store(unchainedCommitCount)
	}
	return err
}

// attachCommit adds the commit to the request of f, unless it has been sent or the leader's key is missing.
func (p *quorumPut) attachCommit(f *forwardedPut, request *wire.PutRequest) {
	commit := p.commit
	if commit == nil || commit.leaderAddress != "" {
		return
	}
	address, key := p.client.getLeaderKey(commit.Shard)
	commit.Request.Extents[0].PlacementEpoch = request.PlacementEpoch
	call, sealed, err := wire.Commit.SealRequest(key, commit.Request)
	if err != nil || len(sealed) > format.MaxChainedCommitSize {
		return
	}
	commit.leaderAddress, commit.call, f.hasCommit = address, call, true
	request.Commit = &wire.ChainedCommit{Address: address, SealedRequest: sealed}
	for position, index := range f.peerIndices {
		request.Forwards[position].MaskedTag = new(receipt.MaskTag(call.Tag, f.expectedReceipts[index]))[:]
	}
}

// recordCommitReply takes the forwarder's answer to the put with the commit.
func (p *quorumPut) recordCommitReply(response *wire.PutResponse) {
	commit := p.commit
	reply, err := wire.Commit.OpenReply(&commit.call, response.GetSealedReply())
	if !retry.IsTransient(err) {
		commit.IsAnswered, commit.Response, commit.Err = true, reply, err
	} else if remote, ok := errors.AsType[*errcode.Error](err); ok {
		p.client.meta.NoteLeader(commit.Shard, remote.Redirect)
	}
}

// getLeaderKey returns a nil key unless one has arrived on the current connection to the shard's leader, and then requests it for
// later commits. So a key outlasts neither the leader's process nor the validity of its certificate.
func (c *Client) getLeaderKey(shard uint32) (address string, _ receipt.Key) {
	address = c.meta.GetLeaderAddress(shard)
	c.mutex.Lock()
	leader := c.leaders[address]
	if leader == nil {
		leader = &server{Address: address, endpoint: c.pool.NewEndpoint(address, rpc.RoleMeta), key: new(keySlot)}
		c.leaders[address] = leader
	}
	slot := *leader.key
	c.mutex.Unlock()
	switch health := leader.endpoint.GetHealth(); {
	case health.Unresponsive || health.DialTime.IsZero():
	case slot.key != nil && !slot.arrivalTime.Before(health.DialTime):
		return address, slot.key
	default:
		c.fetchKey(leader, wire.GetCommitKey, nil)
	}
	return address, nil
}
