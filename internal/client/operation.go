package client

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

// operation is one at-most-once mutation of a shard. It ends with finish or abandon.
type operation struct {
	client *Client
	shard  uint32
	id     *wire.OperationID
	// isSent is set once a request that can apply the operation may have reached a server.
	isSent bool
	// hasSuccessor is set once another operation has taken over the slot.
	hasSuccessor bool
}

// errSessionReplaced means that an operation's session ended before the operation was sent.
var errSessionReplaced = errcode.New(errcode.SessionExpired, "the session was replaced before the operation was sent")

func (c *Client) beginOperation(ctx context.Context, shard uint32) (*operation, error) {
	session, err := c.sessions.getID(ctx)
	if err != nil {
		return nil, err
	}
	if err := c.locks.checkSession(ctx, session); err != nil {
		return nil, err
	}
	return c.newOperation(ctx, shard, session)
}

// newOperation takes a slot of session.
func (c *Client) newOperation(ctx context.Context, shard uint32, session uint64) (*operation, error) {
	slot, sequence, err := c.slots.acquire(ctx)
	if err != nil {
		return nil, err
	}
	id := &wire.OperationID{Session: session, Slot: slot, Sequence: sequence, Nonce: newNonce()}
	return &operation{client: c, shard: shard, id: id}, nil
}

// newNonce draws from the kernel, whose generator is reseeded in a cloned virtual machine.
func newNonce() uint64 {
	var nonce [8]byte
	rand.Read(nonce[:])
	return binary.BigEndian.Uint64(nonce[:])
}

// newSuccessor passes the slot of an operation that has applied to a new one, which so need not wait for one.
func (o *operation) newSuccessor() *operation {
	o.hasSuccessor = true
	id := &wire.OperationID{Session: o.id.Session, Slot: o.id.Slot, Sequence: o.client.slots.issueSequence(), Nonce: newNonce()}
	return &operation{client: o.client, shard: o.shard, id: id}
}

// markSent precedes each request that can apply the operation. A client that was paused past its
// session's timeout finds out here, while it can still restart the operation under a new ID.
func (o *operation) markSent(ctx context.Context) error {
	if o.isSent {
		return nil
	}
	session, err := o.client.sessions.getID(ctx)
	if err != nil {
		return err
	}
	if session != o.id.Session {
		return errSessionReplaced
	}
	o.isSent = true
	return nil
}

// finish ends an operation whose outcome the shard has recorded.
func (o *operation) finish() {
	if !o.hasSuccessor {
		o.client.slots.release(o.id.Slot)
	}
}

// abandon ends an operation that failed with cause. An earlier request may still be in the network
// or in a queue, so the failure is definite only once the shard has recorded an abort. abandon
// returns cause if it is, OutcomeUnknown if the shard cannot be asked, and the sealed result if the
// operation turns out to have applied.
func (o *operation) abandon(ctx context.Context, cause error) (sealedResult []byte, err error) {
	isShardReachable := !errors.Is(cause, errcode.Unavailable) || errors.Is(cause, errDisclosureLimit)
	if o.isSent && isShardReachable && !errors.Is(cause, errcode.SessionExpired) {
		if reply, err := callGroup(ctx, o.client, o.shard, wire.Abort, o.newAbort()); err == nil {
			o.finish()
			if reply.Applied {
				return reply.SealedResult, nil
			}
			return nil, cause
		}
	}
	if errors.Is(cause, errcode.SessionExpired) {
		o.client.sessions.discard(o.id.Session)
		o.finish()
	} else {
		o.abortInBackground()
	}
	if o.isSent {
		return nil, newOutcomeUnknown(cause)
	}
	return nil, cause
}

func (o *operation) newAbort() *wire.AbortRequest {
	return &wire.AbortRequest{Shard: o.shard, Operation: o.id}
}

// sendAbort returns once the operation cannot apply any more, or ctx has ended.
func (o *operation) sendAbort(ctx context.Context) {
	_, _ = metaclient.Call(ctx, o.client.meta, o.shard, wire.Abort, o.newAbort())
}

// abortInBackground lets storage servers reclaim the operation's fragments before the session ends.
// It has no timeout, because locks are released only once the operation cannot apply.
func (o *operation) abortInBackground() {
	finishAbort := o.client.locks.trackAbort()
	finish := func() {
		finishAbort()
		o.finish()
	}
	started := o.client.startTask(func(ctx context.Context) {
		defer finish()
		o.sendAbort(ctx)
	})
	if !started {
		finish()
	}
}

func newOutcomeUnknown(cause error) error {
	return errcode.New(errcode.OutcomeUnknown, "the operation may or may not have taken effect: %v", cause)
}

// RunOperation runs a mutation that consists of one request, and whose refusal the shard records as
// its outcome.
func (c *Client) RunOperation(ctx context.Context, shard uint32, send func(context.Context, *wire.OperationID) error) error {
	ctx, cancel := c.withTimeout(ctx)
	defer cancel()
	op, err := c.beginOperation(ctx, shard)
	if err != nil {
		return err
	}
	op.isSent = true
	err = send(ctx, op.id)
	if errors.Is(err, errcode.Unavailable) || errors.Is(err, errcode.SessionExpired) {
		_, err = op.abandon(ctx, err)
		return err
	}
	if errors.Is(err, errcode.PermissionDenied) || errors.Is(err, errcode.StaleKeyEpoch) || errors.Is(err, rpc.ErrRefused) {
		// These refusals precede the shard's slot table, so an earlier copy of the request may have applied.
		result, abortErr := op.abandon(ctx, err)
		var outcome wire.NamespaceOutcome
		if abortErr == nil && (outcome.UnmarshalVTUnsafe(result) != nil || outcome.ErrorCode == 0) {
			return newOutcomeUnknown(err)
		}
		return cmp.Or(abortErr, err)
	}
	op.finish()
	return err
}
