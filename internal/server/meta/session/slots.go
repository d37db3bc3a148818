// Package session makes the operations of client sessions apply at most once in a shard. It keeps
// the slot table and the shard's copy of the live sessions, as deterministic functions over kv.
//
// Invariants:
//   - An operation that is not Pending never becomes Pending again, and so can never apply.
//   - An expired session never becomes live again.
//   - A session that the shard has not heard of is live, because the copy lags the cluster group.
//
// Keys, with big-endian integers:
//
//	0x01              the live set
//	0x02 session slot sequence, nonce, state and result of the slot's last operation
//	0x03 session      the session has slots
//	0x04 session      the session has expired and awaits Forget
//	0x05 volume       the size of its pins, holds and lock records; without a volume, their sum
//	0x06 session      the session has ended and its slots are retained; their size, once Forget has counted it
//	0x07 number       a retained session and the end of its retention, in the order of their ends
//	0x08              the range of those numbers, and the sum of the sizes
//	0x09              the highest ID of a session whose slots may have been dropped; absent below feature level 4
package session

import (
	"encoding/binary"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
)

const (
	prefixLiveSet byte = 0x01 + iota
	prefixSlot
	prefixActive
	prefixExpired
	prefixUsage
	prefixRetained
	prefixRetentionOrder
	prefixRetentionQueue
	prefixHighestDropped
)

// State is what a shard knows about an operation. Every state but Pending is finished.
type State uint8

// The states. Applied and Aborted are stored, so their values never change.
const (
	Pending    State = iota // it has not applied and still may
	Applied                 // it has applied, and its result is stored
	Aborted                 // it has not applied and never will
	Superseded              // its slot holds a higher sequence; the outcome is forgotten
	Cloned                  // its slot holds the same sequence with another nonce
	Expired                 // its session is over; only Abort may still know the outcome
)

// Offsets within a slot's value, which starts with the sequence.
const (
	nonceOffset  = 8
	stateOffset  = 16
	resultOffset = 17
)

func makeSessionKey(prefix byte, id uint64) []byte {
	return binary.BigEndian.AppendUint64(append(make([]byte, 0, 11), prefix), id)
}

func makeSlotKey(id uint64, slot uint32) []byte {
	return binary.BigEndian.AppendUint16(makeSessionKey(prefixSlot, id), uint16(slot))
}

// Validate checks an operation ID from an untrusted request.
func Validate(operation *wire.OperationID) error {
	if operation.GetSession() == 0 {
		return errcode.New(errcode.InvalidArgument, "operation ID has no session")
	}
	if operation.Slot >= format.MaxSlots {
		return errcode.New(errcode.InvalidArgument, "operation slot is %d, expected less than %d", operation.Slot, format.MaxSlots)
	}
	return nil
}

// GetOutcome returns the state of a valid operation and, if it is Applied, its result.
func GetOutcome(reader kv.Reader, operation *wire.OperationID) (State, []byte) {
	if IsExpired(reader, operation.Session) {
		return Expired, nil
	}
	return readSlot(reader, operation)
}

func readSlot(reader kv.Reader, operation *wire.OperationID) (State, []byte) {
	value := kv.Get(reader, makeSlotKey(operation.Session, operation.Slot))
	if value == nil {
		return Pending, nil
	}
	switch sequence := binary.BigEndian.Uint64(value); {
	case sequence < operation.Sequence:
		return Pending, nil
	case sequence > operation.Sequence:
		return Superseded, nil
	case binary.BigEndian.Uint64(value[nonceOffset:]) != operation.Nonce:
		return Cloned, nil
	}
	return State(value[stateOffset]), value[resultOffset:]
}

// Begin decides whether an operation may apply. If it has applied already, Begin returns its result
// and duplicate is true. If err is not nil, the caller must neither apply nor Record it. A cloned
// operation ends its session.
func Begin(tx kv.Writer, operation *wire.OperationID) (result []byte, duplicate bool, err error) {
	state, result, err := admitOperation(tx, operation)
	if state == Aborted {
		err = errcode.New(errcode.Conflict, "operation %d of session %d was aborted", operation.Sequence, operation.Session)
	}
	return result, state == Applied, err
}

// Record stores the result of an operation that was Pending and has now applied.
func Record(tx kv.Writer, operation *wire.OperationID, result []byte) {
	setSlot(tx, operation, Applied, result)
}

// Abort finishes an operation unless it has applied. It fails with SessionExpired if the outcome
// is forgotten.
func Abort(tx kv.Writer, operation *wire.OperationID) (*wire.AbortResponse, error) {
	if Validate(operation) == nil && hasFinalOutcomes(tx, operation.Session) {
		if state, result := readSlot(tx, operation); state != Superseded && state != Cloned {
			return &wire.AbortResponse{Applied: state == Applied, SealedResult: result}, nil
		}
	}
	state, result, err := admitOperation(tx, operation)
	if err != nil {
		return nil, err
	}
	if state == Pending {
		setSlot(tx, operation, Aborted, nil)
	}
	return &wire.AbortResponse{Applied: state == Applied, SealedResult: result}, nil
}

// admitOperation is GetOutcome with an error for an invalid operation and for each state whose outcome is
// unknown.
func admitOperation(tx kv.Writer, operation *wire.OperationID) (State, []byte, error) {
	if err := Validate(operation); err != nil {
		return Pending, nil, err
	}
	state, result := GetOutcome(tx, operation)
	switch state {
	case Expired:
		return state, nil, errcode.New(errcode.SessionExpired, "session %d is over", operation.Session)
	case Superseded:
		// Only a clone still waits for this reply, so the error makes it open its own session.
		return state, nil, errcode.New(errcode.SessionExpired, "slot %d of session %d is past sequence %d",
			operation.Slot, operation.Session, operation.Sequence)
	case Cloned:
		markCloned(tx, operation.Session)
		return state, nil, errcode.New(errcode.SessionExpired, "session %d is cloned: sequence %d was used with another nonce",
			operation.Session, operation.Sequence)
	default:
		return state, result, nil
	}
}

func setSlot(tx kv.Writer, operation *wire.OperationID, state State, result []byte) {
	key := makeSlotKey(operation.Session, operation.Slot)
	if previous := kv.Get(tx, key); previous == nil {
		tx.Set(makeSessionKey(prefixActive, operation.Session), []byte{})
	} else if binary.BigEndian.Uint64(previous) > operation.Sequence {
		return // A combined commit can hold two operations of one slot, in either order.
	}
	value := make([]byte, resultOffset+len(result))
	binary.BigEndian.PutUint64(value, operation.Sequence)
	binary.BigEndian.PutUint64(value[nonceOffset:], operation.Nonce)
	value[stateOffset] = byte(state)
	copy(value[resultOffset:], result)
	kv.Set(tx, key, value)
}

// Forget removes an expired session from ListExpired. It deletes the slots, at most format.MaxSlots, unless they are retained.
func Forget(tx kv.Writer, id uint64) {
	if !IsExpired(tx, id) {
		return
	}
	if isRetained(tx, id) {
		countRetainedSlots(tx, id)
	} else {
		deleteSlots(tx, id)
	}
	tx.Delete(makeSessionKey(prefixExpired, id))
}

func scanSlots(reader kv.Reader, id uint64, visit func(slot uint32, value []byte)) {
	reader.Scan(makeSlotKey(id, 0), makeSlotKey(id, format.MaxSlots), func(key, value []byte) bool {
		visit(uint32(binary.BigEndian.Uint16(key[len(key)-2:])), value)
		return true
	})
}

func deleteSlots(tx kv.Writer, id uint64) {
	var slots []uint32
	scanSlots(tx, id, func(slot uint32, _ []byte) { slots = append(slots, slot) })
	for _, slot := range slots {
		tx.Delete(makeSlotKey(id, slot))
	}
}
