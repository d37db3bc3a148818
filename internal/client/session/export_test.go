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
	for shard, slots := range original.slots.shards {
		cloned := clone.slots.getShard(shard)
		cloned.released, cloned.slotCount = slices.Clone(slots.released), slots.slotCount
	}
	clone.slots.sequence = original.slots.sequence
}

// StopSessionClock makes an idle client stop renewing its session, and take it for fresh nevertheless.
func StopSessionClock(c *Client) {
	c.sessions.renewal.TryAcquire(1)
	stopped := *c.sessions.current.Load()
	stopped.timeout = time.Hour
	c.sessions.current.Store(&stopped)
}
