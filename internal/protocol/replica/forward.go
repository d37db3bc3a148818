package replica

import (
	"context"
	"crypto/hmac"
	"slices"
	"time"

	"github.com/blindfs/blindfs/internal/base/timing"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/hedge"
	"github.com/blindfs/blindfs/internal/protocol/peer"
	"github.com/blindfs/blindfs/internal/protocol/receipt"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

const (
	// smallTransferBlocks is the size up to which a needless copy of a put or get costs little.
	smallTransferBlocks = peer.SampleSize / format.BlockSize
	// largeTransferBlocks is the size from which the time of a put or get follows its bytes, and not its messages.
	largeTransferBlocks = 32
	// extraCopiesDuration is the time that two more copies of a block take on a link of 1 Gbit/s.
	extraCopiesDuration = 2 * format.SealedBlockSize * 8 * time.Nanosecond
	// maxForwardingLatency is the recent peak latency above which small puts are not forwarded.
	maxForwardingLatency = peer.MaxLANUploadAge - timing.ProbeInterval
	// lateForwarderPeriod is how long a late forwarder counts as a sign of congested servers.
	lateForwarderPeriod = 10 * retryDelay
)

var sampleRequest = &wire.ReceiptKeyRequest{Padding: make([]byte, peer.SampleSize)}

// shouldForward decides between one upload and three (journal/one-upload.md). Forwarding saves the client
// two thirds of its messages and bytes, but a large fragment then crosses two links in sequence. That pays
// only if the first is much the slower, which is assumed of a client on a WAN. A congested forwarder looks like a
// hung one, so small puts then go to all three servers, which does not add to their writes.
func (c *Client) shouldForward(blockCount uint32) bool {
	if blockCount >= largeTransferBlocks {
		return c.meta.IsOnWAN()
	}
	// The latency of a client on a WAN may be that of its own link, unless a forwarder has held a put.
	return !c.IsCongested() || c.meta.IsOnWAN() && !c.wasForwarderLate()
}

// isDirectFaster reports whether the forwarder's round trip to its peers takes longer than two more copies of the puts in flight
// (journal/direct-puts.md). The rate of the client's link is unknown, so only a few blocks are copied at a time.
func (c *Client) isDirectFaster(serverRoundTrip time.Duration) bool {
	blockCount := c.pendingBlockCount.Load()
	if blockCount > smallTransferBlocks || time.Duration(blockCount)*extraCopiesDuration > serverRoundTrip {
		return false
	}
	// A client that is much farther from the servers than they are from each other may have a slow link. If its gets of a block
	// wait in queues for longer than direct copies save, more packets would delay each of its steps further.
	distance := c.pool.GetShortestRoundTrip()
	return c.isNearby() && distance <= 2*serverRoundTrip && c.readLatencies[0].GetMean() <= distance+serverRoundTrip
}

func (c *Client) wasForwarderLate() bool {
	lateTime := c.lateForwarderTime.Load()
	return lateTime != nil && time.Since(*lateTime) < lateForwarderPeriod
}

// isCopyExpensive reports whether a needless copy of the fragment can cost more than a round trip that avoids it.
func (p *quorumPut) isCopyExpensive() bool {
	return p.request.Range.BlockCount > smallTransferBlocks && p.client.meta.IsOnWAN()
}

// forwardedPut is an upload to one server, the forwarder, which sends the fragment to its peers and returns their receipts.
type forwardedPut struct {
	forwarderIndex   int
	peerIndices      []int
	keys             groupKeys
	expectedReceipts [replicaCount][]byte
	isAnswered       bool
	upload           peer.Upload
	intervalEndTime  time.Time
}

// beginForwarding ends stageKeys. The servers without a key get the fragment directly.
func (p *quorumPut) beginForwarding(ctx context.Context, keys groupKeys) {
	forwarderIndex, peerIndices := p.selectForwarder(keys)
	if forwarderIndex < 0 || len(peerIndices) == 0 || p.client.isDirectFaster(keys[forwarderIndex].serverRoundTrip) {
		p.stage = stageDirect
		return
	}
	f := &forwardedPut{forwarderIndex: forwarderIndex, peerIndices: peerIndices, keys: keys}
	request, digest := receipt.CopyPut(p.request), []byte(nil)
	if p.client.meta.GetCachedCluster().GetPlacement().GetFeatureLevel() < format.FeatureLevel3 {
		digest = receipt.HashPut(request)
	}
	request.Forwards = make([]*wire.PutForward, 0, len(peerIndices))
	for _, index := range peerIndices {
		key := keys[index].key
		var authenticator []byte
		if digest == nil {
			authenticator = key.AuthenticatePut(request)
		} else {
			authenticator = key.ComputeAuthenticator(digest)
		}
		f.expectedReceipts[index] = key.ComputeReceipt(authenticator)
		request.Forwards = append(request.Forwards, &wire.PutForward{Server: p.location.current[index].Name, Authenticator: authenticator})
	}
	p.stage, p.forwarded, p.forwardCount = stageForwarding, f, p.forwardCount+1
	p.sendRequest(ctx, forwarderIndex, request, f)
	p.sendToRemaining(ctx, peerIndices)

	copySize, now := 0, time.Now() // Hashing and encoding a large fragment take time.
	if p.isCopyExpensive() {
		copySize = quorumSize * len(request.SealedBlocks)
	}
	f.upload, f.intervalEndTime = peer.NewUpload(now, p.getStatus(forwarderIndex), copySize), now.Add(timing.ProbeInterval)
	p.WakeAt(f.intervalEndTime)
}

// selectForwarder divides the servers that have keys. forwarderIndex is -1 if none of them should forward.
// A put that follows the read of its base prefers the same server, and so carries the TCP acknowledgement of that read.
func (p *quorumPut) selectForwarder(keys groupKeys) (forwarderIndex int, peerIndices []int) {
	forwarderIndex, peerIndices = -1, make([]int, 0, replicaCount)
	var ranked [replicaCount]readTarget
	for _, target := range (location{current: p.location.current}).rankReplicas(ranked[:0], p.client.rotation.Add(1)-1, p.isLatencyBound) {
		switch index := slices.Index(p.location.current, target.server); {
		case keys[index].key == nil:
		case forwarderIndex < 0 && target.rank == rankHealthy:
			forwarderIndex = index
		case !target.server.Down:
			peerIndices = append(peerIndices, index)
		}
	}
	if forwarderIndex < 0 && len(peerIndices) > 0 && p.isCopyExpensive() {
		return peerIndices[0], peerIndices[1:] // The client's own link is the likelier cause.
	}
	return forwarderIndex, peerIndices
}

// recordForwarded takes a forwarder's answer, and returns the indices of the peers that it reports as failed.
func (p *quorumPut) recordForwarded(f *forwardedPut, attempt *hedge.Attempt, response *wire.PutResponse) (failedIndices []int) {
	p.recordLatency(f.forwarderIndex, attempt)
	results := response.GetForwards()
	for resultIndex, result := range results[:min(len(results), len(f.peerIndices))] {
		if index := f.peerIndices[resultIndex]; hmac.Equal(result.Receipt, f.expectedReceipts[index]) {
			p.recordResult(index, attempt.SendTime, f.keys[index].incarnation, nil)
		} else if result.HasFailed {
			// The peer may have restarted. The failure is not recorded, because the forwarder could invent it.
			p.client.dropKey(p.location.current[index])
			failedIndices = append(failedIndices, index)
		}
	}
	if response.GetIsUnconfirmed() {
		p.forgetSend(f.forwarderIndex)
	} else {
		p.recordResult(f.forwarderIndex, attempt.SendTime, response.GetIncarnation(), attempt.Err)
	}
	return failedIndices
}

// forgetSend makes a server due for a direct put, whose answer tells why its copy failed.
func (p *quorumPut) forgetSend(index int) { p.targets[index].sendTime = time.Time{} }

// watchForwarder ends stageForwarding once the forwarder has answered without a quorum, or is late.
func (p *quorumPut) watchForwarder(ctx context.Context) {
	f := p.forwarded
	if f.isAnswered {
		p.endForwarding()
		return
	}
	if !p.IsDue(f.intervalEndTime) {
		return
	}
	switch action := f.upload.RecordInterval(p.getStatus(f.forwarderIndex), p.client.meta.IsOnWAN(), p.client.latency.GetSlowThreshold(p.Now)); {
	case action == peer.SendCopies || p.isSmallUploadLate():
		p.endForwarding()
		return
	case action == peer.SendSample:
		hedge.Send(ctx, &p.Call, hedge.Target{Address: p.selectSampleServer().Address, Timeout: peer.SampleTimeout, Tag: &f.upload}, wire.GetReceiptKey, sampleRequest)
	}
	p.client.pool.ProbeServer(p.location.current[f.forwarderIndex].Address, rpc.RoleStorage)
	f.intervalEndTime = p.Now.Add(timing.ProbeInterval)
	p.WakeAt(f.intervalEndTime)
}

// isSmallUploadLate needs no evidence of a fault, because the copies of a few blocks cost little on a LAN. A caller can wait for
// several puts in a row, such as two batches of a combiner.
func (p *quorumPut) isSmallUploadLate() bool {
	return p.request.Range.BlockCount <= smallTransferBlocks && !p.client.meta.IsOnWAN() &&
		p.forwarded.upload.GetAge() >= 2*p.client.latency.GetHedgeDelay(peer.MaxLANUploadAge)
}

// selectSampleServer returns the most idle responsive peer. On a busy connection, a sample would wait behind another fragment.
func (p *quorumPut) selectSampleServer() *server {
	indices := slices.DeleteFunc(slices.Clone(p.forwarded.peerIndices), func(index int) bool { return p.getStatus(index).Unresponsive })
	if len(indices) == 0 {
		indices = p.forwarded.peerIndices
	}
	return p.location.current[slices.MinFunc(indices, func(a, b int) int { return p.getStatus(a).TransferTime.Compare(p.getStatus(b).TransferTime) })]
}

// endForwarding follows a forwarder that has missed the quorum. The client sends the missing copies itself, unless
// they are expensive and only a connection has failed.
func (p *quorumPut) endForwarding() {
	index := p.forwarded.forwarderIndex
	p.location.current[index].recordLateness()
	p.client.lateForwarderTime.Store(new(p.Now))
	// While a large fragment is in transit, a second copy would only queue behind it.
	if p.request.Range.BlockCount < largeTransferBlocks || p.getStatus(index).HasReceived(p.targets[index].sendTime) {
		p.forgetSend(index) // It may hold its answer for a hung peer, although its own copy is durable.
	}
	hasFailed := func(target putTarget) bool { return isUnreachable(target.err) }
	hasCopy := func(target putTarget) bool {
		return target.confirmed || !target.sendTime.IsZero() && !hasFailed(target)
	}
	p.stage = stageDirect
	if p.forwardCount < replicaCount && p.isCopyExpensive() && slices.ContainsFunc(p.targets[:], hasFailed) && !slices.ContainsFunc(p.targets[:], hasCopy) {
		p.stage, p.keyWait = stageKeys, nil
	}
}
