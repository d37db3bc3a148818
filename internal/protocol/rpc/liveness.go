package rpc

import (
	"cmp"
	"sync/atomic"
	"time"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
)

// Silence is counted in ticks rather than in elapsed time, so that a client that was itself suspended
// does not blame its servers.
const (
	tickInterval = 100 * time.Millisecond
	// pingTicks is the shortest interval between pings while the server is silent or a call is slow.
	pingTicks = 2
	// Thousands of waiting clients would overload a slow server with pings alone. So the interval grows by
	// congestionFactor times the pings' queueing delay, and by half of the time since the last call began.
	congestionFactor   = 16
	maxCongestionTicks = 30
	maxBackoffTicks    = 8
	// A call's first ping also waits for as long as the last call of its method took, up to maxExpectedTicks.
	// The pings of a file's queued writers would otherwise keep their queue slow (journal/packets.md).
	maxExpectedTicks = 10
	// slowCallLifetime is how long after its end a slow call has that effect.
	slowCallLifetime = 2 * time.Second
	// unresponsiveTicks is the silence after which callers are advised to prefer other servers, provided
	// that a ping has been unanswered for pongTicks.
	unresponsiveTicks = 6
	pongTicks         = 3
	// failureTicks is the silence that ends the connection. It is far above unresponsiveTicks, so that a
	// brief stall of a server does not make thousands of clients repeat their handshakes.
	failureTicks = 30
	// acknowledgedFailureTicks replaces failureTicks while the server's kernel acknowledges the pings. The
	// process is then saturated or paused, and a new connection would only add to its work.
	acknowledgedFailureTicks = 600
	// roundTripSampleTicks is the interval between pings on a busy connection.
	roundTripSampleTicks = 50
)

// ProbeInterval is the period of Pool.ProbeServer, and of a server's pongs while it receives one long frame.
const ProbeInterval = 50 * time.Millisecond

// liveness is the part of a clientConn that tells a silent server from a slow call. One timer per
// connection drives it and also expires calls, so a call needs no timer of its own.
type liveness struct {
	startTime time.Time
	// established is set once the server's preamble has arrived.
	established atomic.Bool
	// received is set by each read and cleared by each tick.
	received          atomic.Bool
	unresponsive      atomic.Bool
	roundTrip         atomic.Int64
	shortestRoundTrip atomic.Int64
	// acknowledgedAge is the connection's age when the last answered ping was sent.
	acknowledgedAge    atomic.Int64
	receivedBytes      atomic.Int64
	lastProbeTimestamp atomic.Uint64

	// The remaining fields are guarded by clientConn.mutex.
	timer         *time.Timer
	tickScheduled bool
	tickCount     int
	silentTicks   int
	lastCallTick  int
	lastPingTick  int
	// unansweredPingTick is when the first ping since the last received byte was sent, or 0.
	unansweredPingTick int
	lastSlowCall       slowCall
}

// slowCall is an answered call that took at least pingTicks.
type slowCall struct {
	method    *descriptor
	tickCount int
	endTime   time.Time
}

// getExpectedTicks returns how long a new call of method may take before its pings are timed.
func (s slowCall) getExpectedTicks(method *descriptor) int {
	if method != s.method || time.Since(s.endTime) > slowCallLifetime {
		return 0
	}
	return min(s.tickCount, maxExpectedTicks)
}

func (c *clientConn) getStatus() ServerStatus {
	status := ServerStatus{
		Unresponsive:     c.unresponsive.Load(),
		RoundTrip:        time.Duration(c.roundTrip.Load()),
		AcknowledgedTime: c.startTime.Add(time.Duration(c.acknowledgedAge.Load())),
		ReceivedBytes:    c.receivedBytes.Load(),
		DialTime:         c.startTime,
	}
	if age := c.transferAge.Load(); age != 0 {
		status.TransferTime = c.startTime.Add(time.Duration(age - 1))
	}
	return status
}

func (l *liveness) getCongestionTicks() int {
	// A connection that began during an overload has no sample without queueing.
	distance := min(time.Duration(l.shortestRoundTrip.Load()), tickInterval)
	queueingDelay := max(time.Duration(l.roundTrip.Load())-distance, 0)
	return min(int(congestionFactor*queueingDelay/tickInterval), maxCongestionTicks)
}

func (c *clientConn) markEstablished() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.established.Store(true)
	c.unresponsive.Store(c.failure.Load() != nil)
}

func (c *clientConn) scheduleTickLocked() {
	switch {
	case c.tickScheduled || c.failure.Load() != nil:
	case c.timer == nil:
		c.timer = time.AfterFunc(tickInterval, c.runTick)
	default:
		c.timer.Reset(tickInterval)
	}
	c.tickScheduled = true
}

func (c *clientConn) runTick() {
	c.mutex.Lock()
	if c.failure.Load() != nil {
		c.mutex.Unlock()
		return
	}
	c.tickCount++
	c.silentTicks++
	if c.received.Swap(false) {
		c.silentTicks, c.unansweredPingTick = 0, 0
		c.unresponsive.Store(false)
		if c.established.Load() {
			c.pool.receiveAge.Store(c.pool.getAge())
		}
	}
	c.creditCallsLocked()
	silentTicks, conn := c.silentTicks, c.conn
	congestionTicks := c.getCongestionTicks()
	roundTripTicks := int(2 * time.Duration(c.roundTrip.Load()) / tickInterval)
	isPongLate := c.unansweredPingTick != 0 && c.tickCount-c.unansweredPingTick >= pongTicks+roundTripTicks
	if isPongLate && silentTicks >= unresponsiveTicks+roundTripTicks+congestionTicks {
		c.unresponsive.Store(true)
	}
	slowLinkTicks := 0
	if silentTicks >= failureTicks {
		slowLinkTicks = c.getTransitTicksLocked()
	}
	expired := c.takeExpiredCallsLocked()
	needsPing := c.schedulePingLocked(pingTicks + congestionTicks)
	c.tickScheduled = false
	if len(c.calls) > 0 || silentTicks > 0 {
		c.scheduleTickLocked()
	}
	c.mutex.Unlock()

	for _, call := range expired {
		call.complete(errcode.New(errcode.Unavailable, "%s to %s timed out", call.method.name, c.target.address))
	}
	switch {
	case conn == nil: // dialTimeout and c.handshakeTimeout apply.
	case silentTicks >= failureTicks+roundTripTicks+congestionTicks+slowLinkTicks && !isPeerKernelAlive(conn, silentTicks, congestionTicks):
		c.fail(errcode.New(errcode.Unavailable, "server %s was silent for %v", c.target.address, time.Duration(silentTicks)*tickInterval))
	case needsPing:
		c.sendPing()
	}
}

// schedulePingLocked reports whether a ping is due, and if so records it as sent.
func (c *clientConn) schedulePingLocked(interval int) bool {
	backoffTicks := max(c.lastPingTick-c.lastCallTick, 0) / 2
	if c.unansweredPingTick != 0 {
		backoffTicks = max(backoffTicks, c.lastPingTick-c.unansweredPingTick)
	}
	sincePing := c.tickCount - c.lastPingTick
	isWaiting := c.getOverdueTicksLocked() > interval
	if sincePing < roundTripSampleTicks && (!isWaiting || sincePing < interval+min(backoffTicks, maxBackoffTicks)) {
		return false
	}
	c.lastPingTick = c.tickCount
	c.unansweredPingTick = cmp.Or(c.unansweredPingTick, c.tickCount)
	return true
}

// isPeerKernelAlive reports whether a silent connection is worth keeping.
func isPeerKernelAlive(conn Conn, silentTicks, congestionTicks int) bool {
	pingWindow := time.Duration(failureTicks-maxBackoffTicks+congestionTicks) * tickInterval
	tcp, ok := conn.(interface {
		isAcknowledging(period time.Duration) bool
	})
	return ok && silentTicks < acknowledgedFailureTicks && tcp.isAcknowledging(pingWindow)
}

// getOverdueTicksLocked returns how much longer than expected a call has taken, or the server has been silent.
func (c *clientConn) getOverdueTicksLocked() (overdueTicks int) {
	if len(c.calls) == 0 {
		return c.silentTicks
	}
	for _, call := range c.calls {
		overdueTicks = max(overdueTicks, max(c.silentTicks, c.tickCount-call.startTick)-call.expectedTicks)
	}
	return overdueTicks
}

// recordAnswer notes how long an answered call took.
func (c *clientConn) recordAnswer(call pendingCall) {
	duration := max(int64(c.getTimestamp()-call.timestamp), 1)
	c.recordDistance(duration)
	c.roundTrip.Store(min(c.roundTrip.Load(), duration)) // The last ping may have met a queue that is long gone.
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if tickCount := c.tickCount - call.startTick; tickCount >= pingTicks {
		c.lastSlowCall = slowCall{call.method, tickCount, time.Now()}
	} else if call.method == c.lastSlowCall.method {
		c.lastSlowCall = slowCall{}
	}
}

func (c *clientConn) takeExpiredCallsLocked() (expired []pendingCall) {
	now := time.Now()
	for callID, call := range c.calls {
		if !call.deadline.IsZero() && !now.Before(call.deadline) {
			expired = append(expired, call)
			delete(c.calls, callID)
		}
	}
	return expired
}

// getTimestamp returns the age of the connection in nanoseconds, plus 1 so that it is never 0.
func (c *clientConn) getTimestamp() uint64 { return uint64(time.Since(c.startTime)) + 1 }

func (c *clientConn) sendPing() {
	if c.sender.queuedBytes.Load() < 2*maxClientQueuedBytes {
		_ = c.sender.enqueue(header{kind: kindPing, callID: c.getTimestamp()}, nil) // No payload can fail to encode.
		c.sender.flush(0)
	}
}

func (c *clientConn) sendProbe() {
	last, now := c.lastProbeTimestamp.Load(), c.getTimestamp()
	if c.established.Load() && time.Duration(now-last) >= ProbeInterval/2 && c.lastProbeTimestamp.CompareAndSwap(last, now) {
		c.sendPing()
	}
}

// recordPong updates the round-trip estimate. Samples are clamped, so one stall changes it little.
func (c *clientConn) recordPong(timestamp uint64) {
	now := c.getTimestamp()
	if timestamp > now || int64(timestamp) <= c.acknowledgedAge.Load() { // It is unsolicited, or says nothing new.
		return
	}
	c.acknowledgedAge.Store(int64(timestamp))
	sample := int64(now - timestamp)
	c.recordDistance(sample)
	if estimate := c.roundTrip.Load(); estimate != 0 {
		sample = min(sample, (3*estimate+min(sample, 2*estimate+int64(time.Millisecond)))/4)
	}
	c.roundTrip.Store(min(sample, int64(dialTimeout)))
}

// recordDistance takes the nanoseconds that a ping or call took. Calls count because they are far more frequent,
// so one of them soon meets empty queues even during an overload.
func (c *clientConn) recordDistance(sample int64) {
	shortest := c.shortestRoundTrip.Load()
	if shortest == 0 || sample < shortest {
		shortest = max(sample, 1)
		c.shortestRoundTrip.Store(shortest)
	}
	if nearest := c.pool.nearest.Load(); nearest == nil || nearest.unresponsive.Load() || shortest < nearest.shortestRoundTrip.Load() {
		c.pool.nearest.Store(c)
	}
}
