package rpc

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
)

// MutationIDSize is the size of the ID that all copies of one mutation's request share. The ID precedes the request:
//
//	mutationIDTag (1) | mutation ID | request
const MutationIDSize = 16

// BoundMutationIDSize is the size of the result of GetMutationID, which is the ID followed by a digest of the request.
const BoundMutationIDSize = MutationIDSize + sha256.Size

// mutationIDTag starts no protobuf message.
const mutationIDTag = 0

// WithMutationID returns the method with id in front of every request. An empty id adds nothing.
func (m *Method[Request, Response]) WithMutationID(id []byte) *Method[Request, Response] {
	identified := *m
	identified.mutationID = id
	return &identified
}

// addMutationID returns the payload for request.
func (d *descriptor) addMutationID(request Message) Message {
	if len(d.mutationID) == 0 {
		return request
	}
	return &identifiedRequest{Message: request, id: d.mutationID}
}

// identifiedRequest is only encoded.
type identifiedRequest struct {
	Message
	id []byte
}

func (r *identifiedRequest) SizeVT() int { return 1 + len(r.id) + r.Message.SizeVT() }

func (r *identifiedRequest) MarshalToSizedBufferVT(buffer []byte) (int, error) {
	buffer[0] = mutationIDTag
	offset := 1 + copy(buffer[1:], r.id)
	size, err := r.Message.MarshalToSizedBufferVT(buffer[offset:])
	return offset + size, err
}

// takeMutationID returns the request in payload. It binds the ID to the caller, the method and the request, so that
// another request with the same ID cannot pass for one that was validated and applied.
func (call *serverCall) takeMutationID(payload []byte) []byte {
	if !call.handler.isMutation || len(payload) <= MutationIDSize || payload[0] != mutationIDTag {
		return payload
	}
	digest := sha256.New()
	fmt.Fprintf(digest, "%d %t %q %s", call.handler.id, call.caller.IsMember, call.caller.Name, payload)
	call.mutationID = digest.Sum(slices.Clone(payload[1 : 1+MutationIDSize]))
	return payload[1+MutationIDSize:]
}

type mutationIDKey struct{}

// attachMutationID returns the handler's context.
func (call *serverCall) attachMutationID(ctx context.Context) (context.Context, error) {
	switch {
	case !call.handler.isMutation:
		return ctx, nil
	case call.mutationID == nil: // A delayed copy of the request could apply again.
		return nil, errcode.New(errcode.UnsupportedVersion, "%s has no mutation ID; upgrade this client", call.handler.name)
	}
	return context.WithValue(context.WithValue(ctx, hasProposedKey{}, &call.hasProposed), mutationIDKey{}, call.mutationID), nil
}

// GetMutationID returns the bound mutation ID of the request that a handler serves, or nil.
func GetMutationID(ctx context.Context) []byte {
	id, _ := ctx.Value(mutationIDKey{}).([]byte)
	return id
}

// WithoutMutationID returns the context for a step that prepares or follows the change, and that every copy may repeat.
// RecordProposal ignores it.
func WithoutMutationID(ctx context.Context) context.Context {
	return context.WithValue(context.WithValue(ctx, hasProposedKey{}, nil), mutationIDKey{}, nil)
}

type hasProposedKey struct{}

// RecordProposal notes that the mutation that a handler serves has applied, or may still apply. For another ctx it does nothing.
func RecordProposal(ctx context.Context) {
	if hasProposed, ok := ctx.Value(hasProposedKey{}).(*atomic.Bool); ok {
		hasProposed.Store(true)
	}
}

// classifyMutationError turns NotLeader and Overloaded into Unavailable after RecordProposal. The caller would otherwise
// count this copy as having no effect, and take the refusal of the next one for a definite failure.
func (call *serverCall) classifyMutationError(err error) error {
	if code := errcode.GetCode(err); !call.hasProposed.Load() || code != errcode.NotLeader && code != errcode.Overloaded {
		return err
	}
	unresolved := errcode.New(errcode.Unavailable, "%s was proposed and may apply: %v", call.handler.name, err)
	if detailed, ok := errors.AsType[*errcode.Error](err); ok {
		unresolved.Redirect = detailed.Redirect
	}
	return unresolved
}
