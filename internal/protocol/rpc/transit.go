package rpc

import (
	"sync/atomic"
	"time"

	"github.com/blindfs/blindfs/internal/base/progress"
)

// MinWANRoundTrip is above the round-trip time of a data center, and below that of a home or office link.
const MinWANRoundTrip = 5 * time.Millisecond

// minBulkSize is the payload from which a frame's time on a link counts as progress. One block exceeds it.
const minBulkSize = 4 << 10

// On a congested link TCP pauses for seconds, and a new connection would repeat the transfer. So a connection may be
// silent for transitTicks longer while it has a request of minTransitSize on a WAN, or a call that its link has delayed by minTransitDelay.
const (
	transitTicks    = 70
	minTransitSize  = 512 << 10
	minTransitDelay = 2 * time.Second
)

// transit is the part of a clientConn that tells a slow link from a server that holds a request.
//
// A connection is FIFO in both directions. So while the ping that follows a request is unanswered, the request or
// its response may still be behind other bytes. Once it is answered, the server is to blame, even if it goes on
// acknowledging bytes and answering pings, as one with a hung disk does.
type transit struct {
	// bulkRequestAge is the connection's age when the last bulk request was started.
	bulkRequestAge atomic.Int64
	// transferAge is the connection's age when bulk bytes last moved in either direction, or 0.
	transferAge atomic.Int64
	// isReadingBulk is set during the payload of a bulk response. The reader owns it.
	isReadingBulk bool
	// creditedAge is the transferAge of the last tick. clientConn.mutex guards it.
	creditedAge int64
}

// recordTransfer follows each read. During an upload, what arrives are the server's reports of progress.
func (c *clientConn) recordTransfer() {
	if c.isReadingBulk || c.bulkRequestAge.Load() > c.acknowledgedAge.Load() {
		c.transferAge.Store(int64(c.getTimestamp()))
	}
}

// GetProgressTime returns when the connection last moved bulk bytes, less the time for which the server has held
// a request that was started at startTime. It is before startTime unless the link has delayed that request.
func (s ServerStatus) GetProgressTime(startTime time.Time) time.Time {
	return s.TransferTime.Add(-max(s.AcknowledgedTime.Sub(startTime), 0))
}

// creditCallsLocked postpones the timeouts of the calls that the link delays. A progress.Timer is credited as of
// its own start, so a call that is retried for ever still times out.
func (c *clientConn) creditCallsLocked() {
	transferAge := c.transferAge.Load()
	if transferAge == c.creditedAge {
		return
	}
	c.creditedAge = transferAge
	c.pool.transferAge.Store(c.pool.getAge())
	status := c.getStatus()
	for callID, call := range c.calls {
		call.timer.Advance(status.GetProgressTime(call.timer.GetState().StartTime))
		if deadline := status.GetProgressTime(c.startTime.Add(time.Duration(call.timestamp))).Add(call.timeout); call.timeout > 0 && deadline.After(call.deadline) {
			call.deadline = deadline
			c.calls[callID] = call
		}
	}
}

// getTransitTicksLocked returns the silence that a slow link explains.
func (c *clientConn) getTransitTicksLocked() int {
	status := c.getStatus()
	for _, call := range c.calls {
		startTime := c.startTime.Add(time.Duration(call.timestamp))
		isUploading := call.requestSize >= minTransitSize && status.AcknowledgedTime.Before(startTime) && c.pool.GetShortestRoundTrip() >= MinWANRoundTrip
		if isUploading || status.GetProgressTime(startTime).Sub(startTime) >= minTransitDelay {
			return transitTicks
		}
	}
	return 0
}

// Timeout limits a call that is started without a context. The time that its bytes spend behind others on
// a working link does not count.
type Timeout struct {
	// Duration is 0 for no limit.
	Duration time.Duration
	// Timer, if not nil, is credited with that time too.
	Timer *progress.Timer
}
