package rpc

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/blindfs/blindfs/internal/base/timing"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
)

// maxRedundantDelay is how long a call waits behind the unsent requests of redundant calls.
const maxRedundantDelay = timing.TransferPause / 2

// RedundancyObserver is a CallObserver whose call can become redundant, such as the third copy of a put. No caller waits for such
// a call, so no window bounds its bytes. If it delays another call while it is unsent, it fails with Overloaded and ErrNotSent.
type RedundancyObserver interface {
	// IsRedundant must not block or use the Pool.
	IsRedundant() bool
}

func (call *pendingCall) isRedundant() bool {
	observer, ok := call.observer.(RedundancyObserver)
	return ok && observer.IsRedundant()
}

// dropRedundantCallsLocked unregisters the unsent redundant calls that precede another call of at least maxRedundantDelay's age.
// It then also drops the requests of calls that have ended, which a server could refuse just as well.
func (c *clientConn) dropRedundantCallsLocked(now time.Time) (dropped []CallObserver) {
	if c.sender.queuedBytes.Load() == 0 {
		return nil
	}
	var delayedSendTime time.Time
	for _, call := range c.calls.listCalls() {
		if sendTime := call.monitored.SendTime; sendTime.After(delayedSendTime) && now.Sub(sendTime) >= maxRedundantDelay && !call.method.isLongPoll && !call.isRedundant() {
			delayedSendTime = sendTime
		}
	}
	if delayedSendTime.IsZero() {
		return nil
	}
	c.sender.dropRequests(func(callID uint64) bool {
		call := c.calls.findCall(callID)
		if call == nil {
			return callID != oneWayCallID // The call has timed out or was canceled.
		}
		if call.monitored.SendTime.After(delayedSendTime) || !call.isRedundant() {
			return false
		}
		dropped = append(dropped, call.observer)
		c.calls.removeCall(callID)
		return true
	})
	return dropped
}

func (c *clientConn) reportDroppedCalls(dropped []CallObserver) {
	if len(dropped) == 0 {
		return
	}
	err := notSentError{errcode.New(errcode.Overloaded, "redundant request to %s has delayed another for %v", c.target.address, maxRedundantDelay)}
	c.pool.runCallbacks(func() {
		for _, observer := range dropped {
			observer.HandleResult(err)
		}
	})
}

// dropRequests removes the queued requests that shouldDrop selects. It leaves the buffer that is being written.
func (s *sender) dropRequests(shouldDrop func(callID uint64) bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.queue = slices.DeleteFunc(s.queue, func(b *buffer) bool {
		keptSize := 0
		for offset := 0; offset < len(b.data); {
			frame := b.data[offset:][:GetFrameSize(b.data[offset:])]
			if frameKind(frame[4]) != kindRequest || !shouldDrop(binary.BigEndian.Uint64(frame[7:])) {
				if keptSize < offset {
					copy(b.data[keptSize:], frame)
				}
				keptSize += len(frame)
			}
			offset += len(frame)
		}
		if b.data = b.data[:keptSize]; keptSize == 0 {
			s.releaseBuffer(b)
		}
		return keptSize == 0
	})
}
