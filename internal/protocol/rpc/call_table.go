package rpc

import "iter"

const (
	// A call ID has the index of its slot above slotShift, and a sequence number that is never 0 below.
	slotShift = 48
	// maxIdleSlotCount bounds the memory that a burst of calls leaves behind.
	maxIdleSlotCount = 256
)

// callTable holds at most maxConnCalls calls in flight by ID. It must not be copied once it is in use.
type callTable struct {
	count    int
	sequence uint64
	// firstFree is one more than the index of the first free slot, or 0.
	firstFree int
	slots     []callSlot
	// firstSlot backs slots until there are two calls, which most connections of a client never have.
	firstSlot [1]callSlot
}

type callSlot struct {
	// id is 0 if the slot is free. nextFree is then like callTable.firstFree.
	id       uint64
	nextFree int
	call     pendingCall
}

func (t *callTable) addCall(call *pendingCall) (callID uint64) {
	index := t.firstFree - 1
	switch {
	case index >= 0:
		t.firstFree = t.slots[index].nextFree
	case t.slots == nil:
		index, t.slots = 0, t.firstSlot[:]
	default:
		index, t.slots = len(t.slots), append(t.slots, callSlot{})
		t.firstSlot = [1]callSlot{}
	}
	t.count++
	t.sequence = t.sequence%(1<<slotShift-1) + 1
	t.slots[index] = callSlot{id: uint64(index)<<slotShift | t.sequence, call: *call}
	return t.slots[index].id
}

// findCall accepts any ID, and returns nil unless it is in flight. The result is valid until the table changes.
func (t *callTable) findCall(callID uint64) *pendingCall {
	if index := callID >> slotShift; callID != 0 && index < uint64(len(t.slots)) && t.slots[index].id == callID {
		return &t.slots[index].call
	}
	return nil
}

// removeCall takes an ID that is in flight.
func (t *callTable) removeCall(callID uint64) {
	index := int(callID >> slotShift)
	t.slots[index], t.firstFree = callSlot{nextFree: t.firstFree}, index+1
	if t.count--; t.count == 0 && len(t.slots) > maxIdleSlotCount {
		t.slots, t.firstFree = nil, 0
	}
}

// listCalls allows removeCall during the iteration.
func (t *callTable) listCalls() iter.Seq2[uint64, *pendingCall] {
	return func(yield func(uint64, *pendingCall) bool) {
		for index := 0; t.count > 0 && index < len(t.slots); index++ {
			if slot := &t.slots[index]; slot.id != 0 && !yield(slot.id, &slot.call) {
				return
			}
		}
	}
}
