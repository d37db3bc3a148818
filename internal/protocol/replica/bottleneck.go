package replica

import (
	"time"

	"github.com/blindfs/blindfs/internal/protocol/rpc"
)

const (
	// slowLinkFactor is for how many times the latency of a large transfer its client trusts that its own link is the
	// bottleneck. It bounds the share of a slow link that redundant copies take.
	slowLinkFactor = 16
	// minSlowLinkLatency is the latency below which a copy has more probably lost because its own server is slow.
	minSlowLinkLatency = 500 * time.Millisecond
	// maxTransferPause is how long a connection on a slow link may move nothing, for example to resend a lost packet.
	maxTransferPause = 2 * time.Second
)

// A large transfer that is late although its bytes move has a slow server or a slow client, and only a copy to
// another server can tell which. If the original still finishes first, the copy has only taken bandwidth from it.

// recordRedundantCopy takes the latency of a large transfer that finished before its later copies.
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
func (c *Client) isHedgeRedundant(sent []readAttempt) bool {
	pendingCount, hasMoving := 0, false
	for _, attempt := range sent {
		if attempt.err == nil {
			pendingCount++
			hasMoving = hasMoving || isInTransit(c.getStatus(attempt.server.Address), attempt.sendTime, maxTransferPause)
		}
	}
	return hasMoving && (pendingCount > 1 || c.isLinkSlow())
}
