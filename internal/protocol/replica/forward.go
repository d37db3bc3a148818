package replica

import (
	"context"
	"crypto/hmac"
	"slices"
	"time"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/receipt"
	"github.com/blindfs/blindfs/internal/protocol/retry"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

const (
	// largePutBlocks is the size from which the time of a put follows its bytes, and not its messages.
	largePutBlocks = 32
	// maxForwarderWait is how long a client on a LAN waits for a forwarder.
	maxForwarderWait = 4 * rpc.ProbeInterval
	// maxForwardingLatency is the recent peak latency above which small puts are not forwarded.
	maxForwardingLatency = maxForwarderWait - rpc.ProbeInterval
	// lateForwarderPeriod is how long a late forwarder counts as a sign of congested servers.
	lateForwarderPeriod = 10 * time.Second
	// maxForwarderSilence is how long, beyond a round trip, the forwarder of a client on a WAN may send nothing at all.
	maxForwarderSilence = 3 * rpc.ProbeInterval
	// maxForwarderHold is how long it may hold a fragment that has arrived, unless the upload took longer.
	maxForwarderHold = 2 * rpc.ProbeInterval
	// maxForwarderUpload is how long it may claim to be receiving, beyond what recent puts explain.
	maxForwarderUpload = 5 * time.Second
)

// shouldForward decides between one upload and three (journal/one-upload.md). Forwarding saves the client
// two thirds of its messages and bytes, but a large fragment then crosses two links in sequence. That pays
// only if the first is much the slower, which is assumed of a client on a WAN. A congested forwarder looks like a
// hung one, so small puts then go to all three servers, which does not add to their writes.
func (c *Client) shouldForward(cluster *wire.ClusterInfo, blockCount uint32) bool {
	switch {
	case cluster.GetPlacement().GetFeatureLevel() < format.MinFeatureLevel:
		return false
	case blockCount >= largePutBlocks:
		return c.meta.IsOnWAN()
	}
	// The latency of a client on a WAN may be that of its own link, unless a forwarder has held a put.
	return !c.IsCongested() || c.meta.IsOnWAN() && !c.wasForwarderLate()
}

func (c *Client) wasForwarderLate() bool {
	lateTime := c.lateForwarderTime.Load()
	return lateTime != nil && time.Since(*lateTime) < lateForwarderPeriod
}

// putThroughReplicas repeats putThroughReplica after a failed connection, if copies are expensive.
func (p *quorumPut) putThroughReplicas(ctx context.Context) bool {
	hasFailed := func(target putTarget) bool { return isUnreachable(target.err) }
	hasCopy := func(target putTarget) bool {
		return target.confirmed || !target.sendTime.IsZero() && !hasFailed(target)
	}
	for range replicaCount {
		if p.putThroughReplica(ctx) {
			return true
		}
		targets, _ := p.getProgress()
		if ctx.Err() != nil || !p.client.isCopyExpensive(p.request.Range.BlockCount) || !slices.ContainsFunc(targets[:], hasFailed) || slices.ContainsFunc(targets[:], hasCopy) {
			break
		}
	}
	return false
}

// putThroughReplica uploads the fragment to one server, the forwarder, which sends it to the others and
// returns their receipts. It reports whether that reached a quorum. If not, the caller sends the missing
// copies itself.
func (p *quorumPut) putThroughReplica(ctx context.Context) bool {
	keys := p.client.loadKeys(ctx, p.location, p.request.Range.BlockCount)
	forwarderIndex, peerIndices := p.selectForwarder(keys)
	if forwarderIndex < 0 || len(peerIndices) == 0 {
		return false
	}
	sendTime := time.Now()
	answered := p.sendToForwarder(ctx, forwarderIndex, peerIndices, keys)
	p.sendToRemaining(ctx, append(slices.Clip(peerIndices), forwarderIndex)) // Its answer may have run forgetSend already.
	address := p.location.current[forwarderIndex].Address
	for _, failedIndex := range p.client.awaitForwarder(ctx, address, answered, p.newLinkProbe(peerIndices)) {
		p.send(ctx, failedIndex) // Even with a quorum: a stale key must not leave a copy to repair.
	}
	_, confirmedCount := p.getProgress()
	if confirmedCount < quorumSize && ctx.Err() == nil {
		p.client.markSlow(address)
		p.client.lateForwarderTime.Store(new(time.Now()))
		// While a large fragment is in transit, a second copy would only queue behind it.
		if p.request.Range.BlockCount < largePutBlocks || p.client.getStatus(address).AcknowledgedTime.After(sendTime) {
			p.forgetSend(forwarderIndex) // It may hold its answer for a hung peer, although its own copy is durable.
		}
	}
	return confirmedCount >= quorumSize
}

// selectForwarder divides the servers that have keys. forwarderIndex is -1 if none of them should forward.
// A put that follows the read of its base prefers the same server, and so carries the TCP acknowledgement of that read.
func (p *quorumPut) selectForwarder(keys groupKeys) (forwarderIndex int, peerIndices []int) {
	forwarderIndex = -1
	rotation := int((p.client.rotation.Add(1) - 1) % replicaCount)
	for offset := range replicaCount {
		switch index := (rotation + offset) % replicaCount; {
		case keys[index] == nil:
		case forwarderIndex < 0 && p.client.isHealthy(p.location.current[index]):
			forwarderIndex = index
		case !p.location.current[index].Down:
			peerIndices = append(peerIndices, index)
		}
	}
	if forwarderIndex < 0 && len(peerIndices) > 0 && p.client.isCopyExpensive(p.request.Range.BlockCount) {
		return peerIndices[0], peerIndices[1:] // The client's own link is the likelier cause.
	}
	return forwarderIndex, peerIndices
}

// sendToForwarder returns a channel that delivers the indices of the failed peers once the forwarder's answer is recorded.
func (p *quorumPut) sendToForwarder(ctx context.Context, forwarderIndex int, peerIndices []int, keys groupKeys) <-chan []int {
	request, digest := receipt.CopyPut(p.request), receipt.HashPut(p.request)
	var expectedReceipts [replicaCount][]byte
	for _, index := range peerIndices {
		key := receipt.Key(keys[index].Key)
		authenticator := key.ComputeAuthenticator(digest)
		expectedReceipts[index] = key.ComputeReceipt(authenticator)
		request.Forwards = append(request.Forwards, &wire.PutForward{Server: p.location.current[index].Name, Authenticator: authenticator})
	}
	answered, sendTime := make(chan []int, 1), p.recordSend(forwarderIndex)
	wire.Put.StartTimed(p.client.pool, p.location.current[forwarderIndex].Address, request, retry.GetAttemptTimeout(ctx), func(response *wire.PutResponse, err error) {
		var failedIndices []int
		results := response.GetForwards()
		for resultIndex, result := range results[:min(len(results), len(peerIndices))] {
			if index := peerIndices[resultIndex]; hmac.Equal(result.Receipt, expectedReceipts[index]) {
				p.recordResult(index, sendTime, keys[index].Incarnation, nil)
			} else if result.HasFailed {
				// The peer may have restarted. The failure is not recorded, because the forwarder could invent it.
				p.client.dropKey(p.location.current[index])
				failedIndices = append(failedIndices, index)
			}
		}
		if response.GetIsUnconfirmed() {
			p.forgetSend(forwarderIndex)
		} else {
			p.recordResult(forwarderIndex, sendTime, response.GetIncarnation(), err)
		}
		answered <- failedIndices
	})
	return answered
}

// forgetSend makes a server due for a direct put, whose answer tells why its copy failed.
func (p *quorumPut) forgetSend(index int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.targets[index].sendTime = time.Time{}
}

// awaitForwarder returns once the forwarder has answered or is late. A fixed timeout cannot tell a hung server
// from a slow WAN link, so it watches the connection: a live server reports progress during the upload,
// and answers a later ping only when the fragment has arrived. Time is counted in ticks, so that a client
// that was itself suspended does not blame the server.
func (c *Client) awaitForwarder(ctx context.Context, address string, answered <-chan []int, probe *linkProbe) (failedIndices []int) {
	ticker := time.NewTicker(rpc.ProbeInterval)
	defer ticker.Stop()
	sendTime, previous := time.Now(), c.getStatus(address)
	var age, silence, holdTime time.Duration
	for {
		select {
		case failedIndices = <-answered:
			return failedIndices
		case <-ctx.Done():
			return nil
		case <-ticker.C:
		}
		status, maxAge := c.getStatus(address), maxForwarderWait
		if c.meta.IsOnWAN() {
			maxAge = maxForwarderUpload + c.GetSlowThreshold()
		}
		age += rpc.ProbeInterval
		if silence += rpc.ProbeInterval; status.ReceivedBytes != previous.ReceivedBytes {
			silence = 0
		}
		if previous.AcknowledgedTime.After(sendTime) {
			holdTime += rpc.ProbeInterval
		}
		if silence >= maxForwarderSilence { // The result is then due together with the forwarder's answer.
			probe.startProbe(age)
		}
		isLate := silence >= maxForwarderSilence+status.RoundTrip || age >= maxAge
		if isLate && probe.shouldSendCopies(age, silence-status.RoundTrip) || holdTime >= max(maxForwarderHold, age-holdTime) {
			return nil
		}
		previous = status
		c.pool.ProbeServer(address, rpc.RoleStorage)
	}
}
