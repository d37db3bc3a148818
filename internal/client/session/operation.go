package session

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/metaclient"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// Operation is one at-most-once mutation of a shard. It ends with Finish, Abandon or AbortInBackground.
// It is not safe for concurrent use.
type Operation struct {
	// ID goes with every request of the operation.
	ID *wire.OperationID

	client *Client
	shard  uint32
	// isSent is set once a request that can apply the operation may have reached a server.
	isSent bool
	// hasSuccessor is set once another operation has taken over the slot.
	hasSuccessor bool
}

// ErrReplaced means that an operation's session has ended, and that the operation has not applied and never will.
var ErrReplaced = errcode.New(errcode.SessionExpired, "the session was replaced before the operation applied")

// ErrAttemptLimit marks an Unavailable error that comes from the client's own limit on attempts, so the shard
// is probably reachable.
var ErrAttemptLimit = errors.New("attempt limit reached")

// BeginOperation starts an operation under the current session. It waits for a free slot.
func (c *Client) BeginOperation(ctx context.Context, shard uint32, guard Guard) (*Operation, error) {
	session, err := c.GetSessionID(ctx)
	if err != nil {
		return nil, err
	}
	if err := guard(ctx, session); err != nil {
		return nil, err
	}
	c.recordOperationSession(session)
	slot, sequence, err := c.slots.acquire(ctx, shard)
	if err != nil {
		return nil, err
	}
	id := &wire.OperationID{Session: session, Slot: slot, Sequence: sequence, Nonce: NewNonce()}
	return &Operation{client: c, shard: shard, ID: id}, nil
}

// NewNonce draws from the kernel, whose generator is reseeded in a cloned virtual machine.
func NewNonce() uint64 {
	var nonce [8]byte
	rand.Read(nonce[:])
	return binary.BigEndian.Uint64(nonce[:])
}

// NewSuccessor starts an operation in the slot of o, which has applied. Unlike BeginOperation, it never waits for
// a free slot. Finish on o then leaves the slot with the successor. It cannot restart under another session, so it counts
// as sent, and MarkSent lets it complete while the client closes.
func (o *Operation) NewSuccessor() *Operation {
	o.hasSuccessor = true
	id := &wire.OperationID{Session: o.ID.Session, Slot: o.ID.Slot, Sequence: o.client.slots.issueSequence(), Nonce: NewNonce()}
	return &Operation{client: o.client, shard: o.shard, ID: id, isSent: true}
}

// MarkSent precedes each request that can apply the operation. A client that was paused past its
// session's timeout finds out here, while it can still restart the operation under a new ID.
func (o *Operation) MarkSent(ctx context.Context) error {
	if o.isSent {
		return nil
	}
	session, err := o.client.GetSessionID(ctx)
	if err != nil {
		return err
	}
	if session != o.ID.Session {
		return ErrReplaced
	}
	o.isSent = true
	return nil
}

// Finish ends an operation whose outcome the shard has recorded.
func (o *Operation) Finish() {
	if !o.hasSuccessor {
		o.client.slots.release(o.shard, o.ID.Slot)
	}
}

// Abandon ends an operation that failed with cause. An earlier request may still be in the network
// or in a queue, so the failure is definite only once the shard has recorded an abort. Abandon
// returns cause if it is, OutcomeUnknown if the shard cannot be asked, and the sealed result if the
// operation turns out to have applied. A definite failure because of the session is ErrReplaced.
func (o *Operation) Abandon(ctx context.Context, cause error) (sealedResult []byte, err error) {
	isShardReachable := !errors.Is(cause, errcode.Unavailable) || errors.Is(cause, ErrAttemptLimit)
	isExpired := errors.Is(cause, errcode.SessionExpired)
	if isExpired {
		o.client.DiscardSession(o.ID.Session)
	}
	if o.isSent && isShardReachable {
		if reply, err := Call(ctx, o.client, o.shard, wire.Abort, o.newAbort()); err == nil {
			o.Finish()
			if reply.Applied {
				return reply.SealedResult, nil
			}
			if isExpired {
				return nil, ErrReplaced
			}
			return nil, cause
		}
	}
	if isExpired {
		o.Finish()
	} else {
		o.AbortInBackground()
	}
	if o.isSent {
		return nil, errcode.NewOutcomeUnknown(cause)
	}
	return nil, cause
}

func (o *Operation) newAbort() *wire.AbortRequest {
	return &wire.AbortRequest{Shard: o.shard, Operation: o.ID, SupportsAddedShards: true}
}

// SendAbort returns once the operation cannot apply any more, or ctx has ended.
func (o *Operation) SendAbort(ctx context.Context) {
	_, _ = metaclient.Call(ctx, o.client.meta, o.shard, wire.Abort, o.newAbort())
}

// AbortInBackground lets storage servers reclaim the operation's fragments before the session ends.
// It has no timeout, because locks are released only once the operation cannot apply.
func (o *Operation) AbortInBackground() {
	finishAbort := o.client.aborts.add()
	finish := func() {
		finishAbort()
		o.Finish()
	}
	started := o.client.StartTask(func(ctx context.Context) {
		defer finish()
		o.SendAbort(ctx)
	})
	if !started {
		finish()
	}
}

// RunOperation runs a mutation that consists of one request, and whose refusal the shard records as
// its outcome. If the session ends before the request applies, it calls send again under a new one. If the session
// ends before the reply arrives, it returns the recorded outcome.
func (c *Client) RunOperation(ctx context.Context, shard uint32, guard Guard, send func(context.Context, *wire.OperationID) error) (recorded []byte, err error) {
	for {
		if recorded, err = c.attemptOperation(ctx, shard, guard, send); !errors.Is(err, ErrReplaced) {
			return recorded, err
		}
	}
}

// RunOperationOnce is RunOperation, but returns ErrReplaced instead of calling send again.
func (c *Client) RunOperationOnce(ctx context.Context, shard uint32, guard Guard, send func(context.Context, *wire.OperationID) error) (recorded []byte, err error) {
	return c.attemptOperation(ctx, shard, guard, send)
}

func (c *Client) attemptOperation(ctx context.Context, shard uint32, guard Guard, send func(context.Context, *wire.OperationID) error) (recorded []byte, err error) {
	ctx, cancel := c.WithTimeout(ctx)
	defer cancel()
	op, err := c.BeginOperation(ctx, shard, guard)
	if err != nil {
		return nil, err
	}
	op.isSent = true
	err = send(ctx, op.ID)
	if errors.Is(err, errcode.Unavailable) || errors.Is(err, errcode.SessionExpired) {
		return op.Abandon(ctx, err)
	}
	if errors.Is(err, errcode.PermissionDenied) || errors.Is(err, errcode.StaleKeyEpoch) || errors.Is(err, rpc.ErrRefused) ||
		errors.Is(err, errcode.NoSpace) || errors.Is(err, errcode.Closed) || errcode.GetCode(err) == errcode.Internal {
		// These errors need not come from the shard's outcome table. A copy of the request may therefore have
		// applied, and only an abort can tell.
		result, abortErr := op.Abandon(ctx, err)
		var outcome wire.NamespaceOutcome
		if abortErr == nil && (outcome.UnmarshalVTUnsafe(result) != nil || outcome.ErrorCode == 0) {
			return nil, errcode.NewOutcomeUnknown(err)
		}
		return nil, cmp.Or(abortErr, err)
	}
	op.Finish()
	return nil, err
}

// GetSealContext returns the associated data that binds a message to an operation.
func GetSealContext(id *wire.OperationID) []byte {
	data := make([]byte, 0, 40) // Callers append to it.
	data = binary.BigEndian.AppendUint64(data, id.GetSession())
	data = binary.BigEndian.AppendUint32(data, id.GetSlot())
	data = binary.BigEndian.AppendUint64(data, id.GetSequence())
	return binary.BigEndian.AppendUint64(data, id.GetNonce())
}
