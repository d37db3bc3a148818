package smb

import (
	"context"
	"sync"
	"time"

	"github.com/blindfs/blindfs/internal/client/winfs/ntstatus"
	"github.com/blindfs/blindfs/internal/frontend/smb/message"
)

// interimDelay is how long a request runs before it gets STATUS_PENDING, which stops its client's timeout. It is far
// above a round trip to the cluster, and far below any client's timeout.
const interimDelay = 2 * time.Second

// exchange runs the requests of one frame in order.
type exchange struct {
	*connection
	requests []*request

	// responseMutex guards responses, and isPending, isAnswered and grantedCredits of each request.
	responseMutex sync.Mutex
	// responses are those that are not sent yet.
	responses []response
}

type response struct {
	encoded []byte
	signer  *message.Signer
	// preauthHash, if set, is extended by the response.
	preauthHash *message.PreauthHash
}

// request is a message, and what its handler knows of it.
type request struct {
	message.Message
	*exchange
	// ctx ends with the tree. It is set for a command of treeScope.
	ctx context.Context
	// waitContext ends when the request is cancelled, or the connection ends.
	waitContext context.Context
	cancelWait  context.CancelFunc
	isOverLimit bool

	session *session
	tree    *tree
	// signer is set once the request is verified, and hashedInto for a response that the signing key depends on.
	signer     *message.Signer
	hashedInto *message.PreauthHash
	// fileID is the last one that the related requests up to this have named or opened. createErr is set if that failed.
	fileID    message.FileID
	createErr error

	isPending, isAnswered bool
	grantedCredits        uint16
}

func (r *request) getCharge() int { return int(max(r.CreditCharge, 1)) }

func (e *exchange) run() {
	var previous *request
	for _, r := range e.requests {
		body, err := r.dispatch(previous)
		status := ntstatus.FromError(err)
		if (status == ntstatus.UnexpectedIOError || status == ntstatus.DataError || status == ntstatus.FileInvalid) && (r.ctx == nil || r.ctx.Err() == nil) {
			e.Logger.Error("request failed", "command", r.Command, "error", err)
		}
		r.addResponse(status, body)
		previous = r
	}
	e.responseMutex.Lock()
	e.sendResponses()
	e.responseMutex.Unlock()
	for _, r := range e.requests {
		e.removeRequest(r)
	}
}

// encodeResponse uses the body of an error if body is nil.
func (r *request) encodeResponse(status ntstatus.Status, body []byte) []byte {
	header := r.Header
	header.Status, header.NextCommand, header.Signature, header.Credits = status, 0, [16]byte{}, 0
	header.Flags = header.Flags&(message.FlagRelated|message.FlagPriorityMask) | message.FlagResponse
	if r.isPending {
		header.SetAsyncID(r.MessageID)
	}
	finishedCredits := r.getCharge()
	if status == ntstatus.Pending {
		finishedCredits = 0
	}
	// The final response has the credits that an interim one has withheld.
	header.Credits = r.grantCredits(max(r.Credits, 1)-r.grantedCredits, finishedCredits)
	r.grantedCredits = header.Credits
	if body == nil {
		body = message.Encode(message.ErrorResponse{StructureSize: 9}, uint8(0))
	}
	return append(message.Encode(header), body...)
}

func (r *request) addResponse(status ntstatus.Status, body []byte) {
	r.responseMutex.Lock()
	defer r.responseMutex.Unlock()
	r.isAnswered = true
	r.responses = append(r.responses, response{r.encodeResponse(status, body), r.signer, r.hashedInto})
}

// sendInterim sends the responses so far, and STATUS_PENDING for r, unless it has a response.
func (r *request) sendInterim() {
	r.responseMutex.Lock()
	defer r.responseMutex.Unlock()
	if !r.isPending && !r.isAnswered {
		r.isPending = true
		r.responses = append(r.responses, response{encoded: r.encodeResponse(ntstatus.Pending, nil)})
		r.sendResponses()
	}
}

// beginWait is called before a wait that has no bound.
func (r *request) beginWait() context.Context {
	r.sendInterim()
	return r.waitContext
}

// sendResponses requires responseMutex.
func (e *exchange) sendResponses() {
	var messages [][]byte
	for index, next := range e.responses {
		encoded := next.encoded
		if index < len(e.responses)-1 {
			encoded = message.Chain(encoded)
		} else if len(e.requests) > 1 {
			encoded = message.Pad(encoded, 8)
		}
		if next.signer != nil {
			next.signer.Sign(encoded)
		}
		if next.preauthHash != nil {
			next.preauthHash.Extend(encoded)
		}
		messages = append(messages, encoded)
	}
	if e.responses = nil; len(messages) > 0 {
		e.writeFrame(messages...)
	}
}
