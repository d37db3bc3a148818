package peer

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/blindfs/blindfs/internal/base/timing"
)

const (
	// MinBulkSize is the payload from which a frame's time on a link counts as progress. One block exceeds it.
	MinBulkSize = 4 << 10
	// maxRoundTrip bounds the estimate, and so the timeouts that grow with it.
	maxRoundTrip = timing.CallTimeout / 6
	// A call's first ping also waits for as long as the last call of its method took, up to maxExpectedTicks.
	// The pings of a file's queued writers would otherwise keep their queue slow (journal/packets.md).
	maxExpectedTicks = 10
	// slowCallLifetime is how long after its end a slow call has that effect.
	slowCallLifetime = 2 * maxExpectedTicks * timing.Tick
)

// Monitor is the state machine of one connection. Its owner reports what it sends and receives, and calls
// RecordTick every timing.Tick while that asks for it. It is safe for concurrent use.
type Monitor struct {
	// GetHealth reads only the fields up to isUnresponsive. lateTime is nil until RecordLateness.
	dialTime                time.Time
	lateTime                atomic.Pointer[time.Time]
	slowDuration            atomic.Int64
	hasRequest, hasResponse atomic.Bool
	// Other Monitors of the Link read these two without the mutex.
	isUnresponsive    atomic.Bool
	shortestRoundTrip atomic.Int64

	link *Link

	mutex sync.Mutex
	// status lacks Health.
	status                   Status
	isEstablished, hasFailed bool
	// bulkRequestTime is just after the last bulk request was started.
	bulkRequestTime time.Time
	probeTime       time.Time
	lastSlowCall    slowCall
	ticks
}

// Call is a Monitor's record of a request in flight.
type Call struct {
	SendTime    time.Time
	RequestSize int32
	methodID    uint16
	// expectedTicks delays the pings that the call causes.
	expectedTicks int16
	startTick     int
}

// slowCall is an answered call that took at least pingTicks.
type slowCall struct {
	methodID  uint16
	tickCount int
	endTime   time.Time
}

// Initialize prepares the zero Monitor of a connection that is dialled now. After a failed one, the server is
// unresponsive until RecordEstablishment.
func (m *Monitor) Initialize(link *Link, now time.Time, isRedial bool) {
	m.link, m.dialTime, m.probeTime, m.status.AcknowledgedTime = link, now, now, now
	m.isUnresponsive.Store(isRedial)
}

// GetHealth takes no lock.
func (m *Monitor) GetHealth() Health {
	health := Health{
		Unresponsive: m.isUnresponsive.Load(), HasRequest: m.hasRequest.Load(), HasResponse: m.hasResponse.Load(),
		slowDuration: time.Duration(m.slowDuration.Load()), DialTime: m.dialTime,
	}
	if lateTime := m.lateTime.Load(); lateTime != nil {
		health.LateTime = *lateTime
	}
	return health
}

// GetStatus returns a snapshot.
func (m *Monitor) GetStatus() Status {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.getStatusLocked()
}

func (m *Monitor) getStatusLocked() Status {
	status := m.status
	status.Health = m.GetHealth()
	return status
}

// IsEstablished reports whether the server has ever answered on this connection.
func (m *Monitor) IsEstablished() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.isEstablished
}

// RecordHandshake restarts the count of silence, because a handshake has its own timeout.
func (m *Monitor) RecordHandshake() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.silentTicks = 0
}

// RecordEstablishment follows the server's preamble.
func (m *Monitor) RecordEstablishment() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.isEstablished = true
	m.isUnresponsive.Store(m.hasFailed)
}

// RecordFailure follows the end of the connection.
func (m *Monitor) RecordFailure() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.hasFailed = true
	m.isUnresponsive.Store(true)
}

// RecordLateness sets Status.LateTime.
func (m *Monitor) RecordLateness(now time.Time) { m.lateTime.Store(&now) }

// RecordSlowAnswer takes the latency of a call that took longer than other servers need. It extends Health.GetSlowPenalty.
func (m *Monitor) RecordSlowAnswer(now time.Time, latency time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	duration := now.Sub(m.dialTime) + min(slowPenaltyFactor*latency, MaxSlowPenalty)
	m.slowDuration.Store(max(m.slowDuration.Load(), int64(duration)))
}

// RecordRequest precedes the sending of a request of requestSize bytes.
func (m *Monitor) RecordRequest(now time.Time, methodID uint16, requestSize int32) Call {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.hasRequest.Store(true)
	m.lastCallTick = m.tickCount
	if requestSize >= MinBulkSize {
		m.bulkRequestTime = now.Add(1)
	}
	call := Call{SendTime: now, methodID: methodID, RequestSize: requestSize, startTick: m.tickCount}
	if slow := m.lastSlowCall; slow.methodID == methodID && !now.After(slow.endTime.Add(slowCallLifetime)) {
		call.expectedTicks = int16(min(slow.tickCount, maxExpectedTicks))
	}
	return call
}

// RecordRead counts any bytes as a sign of life, so that a long response is not taken for silence. isBulk is set within
// a payload of MinBulkSize. During an upload, what arrives are the server's reports of progress.
func (m *Monitor) RecordRead(now time.Time, size int, isBulk bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.hasReceived = true
	m.status.ReceivedBytes += int64(size)
	if isBulk || m.bulkRequestTime.After(m.status.AcknowledgedTime) {
		m.status.TransferTime = now
	}
}

// RecordResponse takes a call that has been answered.
func (m *Monitor) RecordResponse(now time.Time, call Call) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.hasResponse.Store(true)
	duration := max(now.Sub(call.SendTime), 1)
	m.recordDistanceLocked(duration)
	m.status.RoundTrip = min(m.status.RoundTrip, duration) // The last ping may have met a queue that is long gone.
	if tickCount := m.tickCount - call.startTick; tickCount >= pingTicks {
		m.lastSlowCall = slowCall{call.methodID, tickCount, now}
	} else if call.methodID == m.lastSlowCall.methodID {
		m.lastSlowCall = slowCall{}
	}
}

// GetTimestamp returns the value for a ping that is sent now: the age of the connection in nanoseconds, plus 1 so
// that it is never 0.
func (m *Monitor) GetTimestamp(now time.Time) uint64 { return uint64(now.Sub(m.dialTime)) + 1 }

// RecordPong takes the timestamp that a pong echoes. Round-trip samples are clamped, so one stall changes the estimate little.
func (m *Monitor) RecordPong(now time.Time, timestamp uint64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	pingTime := m.dialTime.Add(time.Duration(timestamp))
	if timestamp > m.GetTimestamp(now) || !pingTime.After(m.status.AcknowledgedTime) { // It is unsolicited, or says nothing new.
		return
	}
	m.status.AcknowledgedTime = pingTime
	sample := time.Duration(m.GetTimestamp(now) - timestamp)
	m.recordDistanceLocked(sample)
	if estimate := m.status.RoundTrip; estimate != 0 {
		sample = min(sample, (3*estimate+min(sample, 2*estimate+time.Millisecond))/4)
	}
	m.status.RoundTrip = min(sample, maxRoundTrip)
}

// TryProbe reports whether a caller that watches a request should send a ping now. Concurrent callers share pings.
func (m *Monitor) TryProbe(now time.Time) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if !m.isEstablished || now.Sub(m.probeTime) < timing.ProbeInterval/2 {
		return false
	}
	m.probeTime = now
	return true
}

// recordDistanceLocked takes the duration of a ping or call. Calls count because they are far more frequent,
// so one of them soon meets empty queues even during an overload.
func (m *Monitor) recordDistanceLocked(sample time.Duration) {
	shortest := m.shortestRoundTrip.Load()
	if shortest == 0 || int64(sample) < shortest {
		shortest = max(int64(sample), 1)
		m.shortestRoundTrip.Store(shortest)
	}
	if nearest := m.link.nearest.Load(); nearest == nil || nearest.isUnresponsive.Load() || shortest < nearest.shortestRoundTrip.Load() {
		m.link.nearest.Store(m)
	}
}
