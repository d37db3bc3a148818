package replica

import (
	"time"

	"github.com/blindfs/blindfs/internal/protocol/rpc"
)

const (
	// slowLinkFactor is for how many times the latency of a large read its client trusts that its own link is the
	// bottleneck. It bounds the share of a slow link that redundant copies take.
	slowLinkFactor = 16
	// minSlowLinkLatency is the latency below which a copy has more probably lost because its own server is slow.
	minSlowLinkLatency = 500 * time.Millisecond
	// maxTransferPause is how long a connection on a slow link may move nothing, for example to resend a lost packet.
	maxTransferPause = 2 * time.Second
	// slowServerFactor is how many times more bytes another connection must deliver for a server to count as slow.
	slowServerFactor = 4
)

// A large read that is late although its bytes move has a slow server or a slow client, and only a copy to
// another server can tell which. If the original still finishes first, the copy has only taken bandwidth from it.

// recordRedundantCopy takes the latency of a large read that finished before its later copies.
func (c *Client) recordRedundantCopy(latency time.Duration) {
	if latency >= minSlowLinkLatency {
		c.slowLinkUntil.Store(new(time.Now().Add(slowLinkFactor * latency)))
	}
}

// isLinkSlow reports whether a copy of a transfer whose bytes move would probably be redundant.
func (c *Client) isLinkSlow() bool {
	until := c.slowLinkUntil.Load()
	return until != nil && time.Now().Before(*until)
}

// isInTransit reports whether the link explains the age of a request, but for at most tolerance.
func isInTransit(status rpc.ServerStatus, sendTime time.Time, tolerance time.Duration) bool {
	progressTime := status.GetProgressTime(sendTime)
	return progressTime.After(sendTime) && time.Since(progressTime) < tolerance
}

// isHedgeRedundant reports whether a large read that is late should go on waiting for the replicas that it has asked.
func (c *Client) isHedgeRedundant(attempts []readAttempt, sentCount int) bool {
	pendingCount, hasMoving := 0, false
	for index, attempt := range attempts[:sentCount] {
		if attempt.err == nil {
			if c.isSharingLink(attempts, index) {
				return true
			}
			pendingCount++
			hasMoving = hasMoving || isInTransit(c.getStatus(attempt.server.Address), attempt.sendTime, maxTransferPause)
		}
	}
	return hasMoving && (pendingCount > 1 || c.isLinkSlow())
}

// isSharingLink reports whether the response of attempts[index] is in transit while other replicas deliver other
// responses at no much higher rate. A copy would then only wait behind those.
func (c *Client) isSharingLink(attempts []readAttempt, index int) bool {
	own := c.getStatus(attempts[index].server.Address)
	if !isInTransit(own, attempts[index].sendTime, maxTransferPause) {
		return false
	}
	hasBusyReplica := false
	for otherIndex, other := range attempts {
		status := c.getStatus(other.server.Address)
		if status.ReceivedBytes-other.priorBytes > slowServerFactor*(own.ReceivedBytes-attempts[index].priorBytes) {
			return false
		}
		hasBusyReplica = hasBusyReplica || otherIndex != index && time.Since(status.TransferTime) < pollInterval
	}
	return hasBusyReplica && time.Since(own.TransferTime) < pollInterval
}
