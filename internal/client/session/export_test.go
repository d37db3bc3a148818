package session

import (
	"slices"
	"time"
)

// CloneSession gives clone the session, the slots and the sequence number of the idle client original,
// as restoring a virtual machine image twice would.
func CloneSession(clone, original *Client) {
	clone.sessions.current.Store(original.sessions.current.Load())
	original.slots.mutex.Lock()
	defer original.slots.mutex.Unlock()
	clone.slots.mutex.Lock()
	defer clone.slots.mutex.Unlock()
	clone.slots.released = slices.Clone(original.slots.released)
	clone.slots.slotCount, clone.slots.sequence = original.slots.slotCount, original.slots.sequence
}

// StopSessionClock makes an idle client stop renewing its session, and take it for fresh nevertheless.
func StopSessionClock(c *Client) {
	c.sessions.renewal.TryAcquire(1)
	stopped := *c.sessions.current.Load()
	stopped.timeout = time.Hour
	c.sessions.current.Store(&stopped)
}
