package rpc

import (
	"sync"
	"time"

	"github.com/blindfs/blindfs/internal/base/timing"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/peer"
)

// This file connects a clientConn to its peer.Monitor. One timer per pool drives the Monitors and also
// expires calls, so a call needs no timer of its own.

func (c *clientConn) getStatus() ServerStatus { return c.monitor.GetStatus() }

func (c *clientConn) getTimestamp() uint64 { return c.monitor.GetTimestamp(time.Now()) }

func (c *clientConn) recordPong(timestamp uint64) { c.monitor.RecordPong(time.Now(), timestamp) }

func (c *clientConn) sendPing() {
	if c.sender.queuedBytes.Load() < 2*maxClientQueuedBytes {
		_ = c.sender.enqueue(header{kind: kindPing, callID: c.getTimestamp()}, nil) // No payload can fail to encode.
		c.sender.flush(0)
	}
}

// connTicker ticks those connections of a pool that have asked for it, in one wakeup.
type connTicker struct {
	mutex sync.Mutex
	// timer is running while due is not empty.
	timer *time.Timer
	due   []*clientConn
}

func (t *connTicker) addConn(c *clientConn) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch t.due = append(t.due, c); {
	case len(t.due) > 1:
	case t.timer == nil:
		t.timer = time.AfterFunc(timing.Tick, t.runTicks)
	default:
		t.timer.Reset(timing.Tick)
	}
}

func (t *connTicker) runTicks() {
	t.mutex.Lock()
	due := t.due
	t.due = make([]*clientConn, 0, len(due))
	t.mutex.Unlock()
	hasReceived := false
	for _, c := range due {
		hasReceived = c.runTick() || hasReceived
	}
	if hasReceived {
		now, windows := time.Now(), &due[0].pool.windows
		windows[Upload].handleActivity(now)
		windows[Download].handleActivity(now)
	}
}

// stop follows the failure of all connections.
func (t *connTicker) stop() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.due = nil; t.timer != nil {
		t.timer.Stop()
	}
}

func (c *clientConn) scheduleTickLocked() {
	if !c.isTickScheduled && c.failure.Load() == nil {
		c.isTickScheduled = true
		c.pool.ticker.addConn(c)
	}
}

// runTick reports whether the connection has received bytes since the last.
func (c *clientConn) runTick() (hasReceived bool) {
	c.mutex.Lock()
	if c.failure.Load() != nil {
		c.mutex.Unlock()
		return false
	}
	now, conn := time.Now(), c.conn
	var storage [4]peer.Call
	actions := c.monitor.RecordTick(now, c.appendMonitoredCallsLocked(storage[:0]))
	expired, dropped := c.updateCallsLocked(now, &actions), c.dropRedundantCallsLocked(now)
	if c.isTickScheduled = false; actions.NeedsTick {
		c.scheduleTickLocked()
	}
	c.mutex.Unlock()

	c.reportDroppedCalls(dropped)
	if len(expired) > 0 {
		c.pool.runCallbacks(func() {
			for _, call := range expired {
				call.observer.HandleResult(errcode.New(errcode.Unavailable, "%s to %s timed out", call.method.name, c.target.address))
			}
		})
	}
	switch {
	case conn == nil: // dialTimeout and c.handshakeTimeout apply.
	case actions.FatalSilence > 0 && !isPeerKernelAlive(conn, actions.AcknowledgementPeriod):
		c.fail(errcode.New(errcode.Unavailable, "server %s was silent for %v", c.target.address, actions.FatalSilence))
	case actions.NeedsPing:
		c.sendPing()
	}
	return actions.HasReceived
}

func (c *clientConn) appendMonitoredCallsLocked(calls []peer.Call) []peer.Call {
	for _, call := range c.calls.listCalls() {
		if !call.method.isLongPoll {
			calls = append(calls, call.monitored)
		}
	}
	return calls
}

// updateCallsLocked postpones the timeouts of the calls that the link delays, and unregisters the expired calls. It also
// tells the observers that are due an event. A progress.Timer is credited as of its own start, so a call that
// is retried for ever still times out.
func (c *clientConn) updateCallsLocked(now time.Time, actions *peer.Actions) (expired []pendingCall) {
	for callID, call := range c.calls.listCalls() {
		if timer := call.timeout.Timer; actions.HasTransferred {
			timer.Advance(actions.Status.GetProgressTime(timer.GetState().StartTime))
			call.credit = max(call.credit, actions.Status.GetProgressTime(call.monitored.SendTime).Sub(call.monitored.SendTime))
		}
		if call.timeout.Duration > 0 && now.Sub(call.monitored.SendTime)-call.credit >= call.timeout.Duration {
			expired = append(expired, *call)
			c.calls.removeCall(callID)
		} else if actions.HasEvent(call.monitored) {
			call.observer.HandleStatusChange()
		}
	}
	return expired
}

// isPeerKernelAlive reports whether the server's kernel has sent a TCP acknowledgement within period.
func isPeerKernelAlive(conn Conn, period time.Duration) bool {
	tcp, ok := conn.(interface {
		isAcknowledging(period time.Duration) bool
	})
	return ok && period > 0 && tcp.isAcknowledging(period)
}
