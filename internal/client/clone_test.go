package client

import "slices"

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
