package peer

import (
	"cmp"
	"time"

	"github.com/blindfs/blindfs/internal/base/timing"
)

// Silence is counted in ticks rather than in elapsed time, so that the suspension of a client does not count against its servers.
const (
	// pingTicks is the shortest interval between pings while the server is silent or a call is slow.
	pingTicks = 2
	// Thousands of waiting clients would overload a slow server with pings alone. So the interval grows by
	// congestionFactor times the pings' queueing delay, and by half of the time since the last call began.
	congestionFactor   = 16
	maxCongestionTicks = 30
	maxBackoffTicks    = 8
	// roundTripSampleTicks is the interval between pings on a busy connection.
	roundTripSampleTicks = 50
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
	// On a congested link TCP pauses for seconds, and a new connection would repeat the transfer. So a connection may be silent for
	// transitTicks longer while it has a request of minTransitSize on a WAN, or a call that its link has delayed by timing.TransferPause.
	transitTicks   = 70
	minTransitSize = 512 << 10
)

const (
	// MaxFirstEventDelay is the time after RecordRequest by which Actions.HasEvent is true for a call.
	MaxFirstEventDelay = pingTicks * timing.Tick
	// UnresponsiveDelay is the time after RecordRequest by which a nearby server that has fallen silent is unresponsive.
	UnresponsiveDelay = (unresponsiveTicks + 1) * timing.Tick
)

// ticks is the part of a Monitor that counts in ticks.
type ticks struct {
	// hasReceived is set by each read and cleared by each tick.
	hasReceived  bool
	tickCount    int
	silentTicks  int
	lastCallTick int
	lastPingTick int
	// unansweredPingTick is when the first ping since the last received byte was sent, or 0.
	unansweredPingTick int
	// reported is the Status of the last tick.
	reported Status
}

// Actions is what the owner of a connection must do after a tick.
type Actions struct {
	Status Status
	// NeedsPing and NeedsTick ask for a ping now and for another tick.
	NeedsPing, NeedsTick bool
	// HasReceived and HasTransferred report that any bytes, and bulk bytes, have moved since the last tick.
	HasReceived, HasTransferred bool
	// FatalSilence, if not 0, is a silence that ends the connection, unless the server's kernel has sent a TCP
	// acknowledgement within AcknowledgementPeriod.
	FatalSilence, AcknowledgementPeriod time.Duration

	tickCount        int
	hasStatusChanged bool
}

// HasEvent reports whether the sender of call must be told to read the Status: the server's health has changed, it has
// answered a ping, or the call has just become slow.
func (a *Actions) HasEvent(call Call) bool {
	ageTicks := a.tickCount - call.startTick
	return ageTicks == pingTicks || a.hasStatusChanged && (ageTicks > pingTicks || a.Status.Unresponsive)
}

// RecordTick advances the Monitor by timing.Tick. calls are those in flight.
func (m *Monitor) RecordTick(now time.Time, calls []Call) Actions {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.tickCount++
	m.silentTicks++
	actions := Actions{tickCount: m.tickCount, HasReceived: m.hasReceived && m.isEstablished}
	if m.hasReceived {
		m.hasReceived, m.silentTicks, m.unansweredPingTick = false, 0, 0
		m.isUnresponsive.Store(m.hasFailed)
	}
	congestionTicks, roundTripTicks := m.getCongestionTicks(), int(2*m.status.RoundTrip/timing.Tick)
	unexplainedTicks := m.silentTicks - roundTripTicks - congestionTicks
	isPongLate := m.unansweredPingTick != 0 && m.tickCount-m.unansweredPingTick >= pongTicks+roundTripTicks
	if isPongLate && unexplainedTicks >= unresponsiveTicks {
		m.isUnresponsive.Store(true)
	}
	if unexplainedTicks >= failureTicks+transitTicks || unexplainedTicks >= failureTicks && !m.hasSlowTransfer(calls) {
		actions.FatalSilence = time.Duration(m.silentTicks) * timing.Tick
		if m.silentTicks < acknowledgedFailureTicks {
			actions.AcknowledgementPeriod = time.Duration(failureTicks-maxBackoffTicks+congestionTicks) * timing.Tick
		}
	}
	overdueTicks, hasCalls := m.getOverdueTicks(calls)
	actions.NeedsPing = m.schedulePing(pingTicks+congestionTicks, overdueTicks)
	actions.NeedsTick = hasCalls || m.silentTicks > 0

	status := m.getStatusLocked()
	actions.HasTransferred = !status.TransferTime.Equal(m.reported.TransferTime)
	actions.hasStatusChanged = status.Unresponsive != m.reported.Unresponsive || !status.AcknowledgedTime.Equal(m.reported.AcknowledgedTime)
	actions.Status, m.reported = status, status
	m.link.recordActivity(now, actions.HasReceived, actions.HasTransferred)
	return actions
}

func (m *Monitor) getCongestionTicks() int {
	// A connection that began during an overload has no sample without queueing.
	distance := min(time.Duration(m.shortestRoundTrip.Load()), timing.Tick)
	queueingDelay := max(m.status.RoundTrip-distance, 0)
	return min(int(congestionFactor*queueingDelay/timing.Tick), maxCongestionTicks)
}

// getOverdueTicks returns how much longer than expected a call has taken, or the server has been silent.
func (m *Monitor) getOverdueTicks(calls []Call) (overdueTicks int, hasCalls bool) {
	for _, call := range calls {
		overdueTicks, hasCalls = max(overdueTicks, max(m.silentTicks, m.tickCount-call.startTick)-int(call.expectedTicks)), true
	}
	if !hasCalls {
		return m.silentTicks, false
	}
	return overdueTicks, true
}

// schedulePing reports whether a ping is due, and if so records it as sent.
func (m *Monitor) schedulePing(intervalTicks, overdueTicks int) bool {
	backoffTicks := max(m.lastPingTick-m.lastCallTick, 0) / 2
	if m.unansweredPingTick != 0 {
		backoffTicks = max(backoffTicks, m.lastPingTick-m.unansweredPingTick)
	}
	sincePing := m.tickCount - m.lastPingTick
	if sincePing < roundTripSampleTicks && (overdueTicks <= intervalTicks || sincePing < intervalTicks+min(backoffTicks, maxBackoffTicks)) {
		return false
	}
	m.lastPingTick = m.tickCount
	m.unansweredPingTick = cmp.Or(m.unansweredPingTick, m.tickCount)
	return true
}

// hasSlowTransfer reports whether a slow link can explain a silence.
func (m *Monitor) hasSlowTransfer(calls []Call) bool {
	for _, call := range calls {
		isUploading := call.RequestSize >= minTransitSize && !m.status.HasReceived(call.SendTime) && m.link.IsWAN()
		if isUploading || m.status.GetProgressTime(call.SendTime).Sub(call.SendTime) >= timing.TransferPause {
			return true
		}
	}
	return false
}
