package combine

import (
	"slices"
	"time"

	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// slotKey identifies a slot of a session. A queue holds at most one operation per slot.
type slotKey struct {
	session uint64
	slot    uint32
}

// entry is a submitted operation. It is answered once: with its outcome, a grant, an error, or a
// response that asks for a resubmission.
type entry struct {
	request    *wire.SubmitRequest
	submitTime time.Time
	// hasAccessChanged reports whether the operation's client may have lost the right to write since it sealed the operation.
	hasAccessChanged func() bool
	// isCombiningDisabled is set if only the operation's own client can apply it.
	isCombiningDisabled bool
	// isConsumed is set once the sealed operation was in a batch, because a combiner accepts it only once, or if it
	// came too late for a draining combiner.
	isConsumed bool
	// waiters are the Submit calls that wait for the answer.
	waiters []waiter
	// isArriving is set until the Submit call that is adding the entry has joined waiters.
	isArriving bool
	// recallID is that of the recall that ended the last Submit call, or 0.
	recallID uint64

	isAnswered bool
	response   *wire.SubmitResponse
	err        error
}

func (e *entry) getSlot() slotKey {
	return slotKey{session: e.request.Queued.Operation.Session, slot: e.request.Queued.Operation.Slot}
}

func newEntry(request *wire.SubmitRequest) *entry {
	return &entry{request: request, submitTime: time.Now(), isCombiningDisabled: request.CandidateId == 0, isArriving: true}
}

func (e *entry) hasOperation(id *wire.OperationID) bool {
	own := e.request.Queued.Operation
	return own.Session == id.GetSession() && own.Slot == id.GetSlot() && own.Sequence == id.GetSequence() && own.Nonce == id.GetNonce()
}

func (e *entry) getRoundTrip() time.Duration {
	return time.Duration(e.request.RoundTripUs) * time.Microsecond
}

func (e *entry) getSize() int64 {
	return int64(len(e.request.Queued.SealedOperation)) + entryOverheadBytes
}

// isAwaited reports whether a client waits for the answer.
func (e *entry) isAwaited() bool {
	return !e.isAnswered && (e.isArriving || slices.ContainsFunc(e.waiters, waiter.isLive))
}

// setAnswer reports false if e has its answer.
func (e *entry) setAnswer(response *wire.SubmitResponse, err error) bool {
	if e.isAnswered {
		return false
	}
	e.isAnswered, e.response, e.err = true, response, err
	return true
}

func (e *entry) sendResponse(response *wire.SubmitResponse, err error) {
	if !e.setAnswer(response, err) {
		return
	}
	for _, w := range e.waiters {
		w.call.Reply(response, err)
	}
	e.waiters = nil
}
