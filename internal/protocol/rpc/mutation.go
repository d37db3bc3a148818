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

// BoundMutationIDSize is the size of the result of Mutation.GetID, which is the ID followed by a digest of the request.
const BoundMutationIDSize = MutationIDSize + sha256.Size

// mutationIDTag starts no protobuf message.
const mutationIDTag = 0

// WithMutationID returns the method with id in front of every request. An empty id adds nothing.
func (m *Method[Request, Response]) WithMutationID(id []byte) *Method[Request, Response] {
	identified := *m
	identified.mutationID = id
	return &identified
}

// takeMutationID returns the request in payload. It binds the ID to the caller, the method and the request, so that
// another request with the same ID cannot pass for one that was validated and applied.
func (call *serverCall) takeMutationID(payload []byte) []byte {
	if !call.handler.isMutation || len(payload) <= MutationIDSize || payload[0] != mutationIDTag {
		return payload
	}
	digest := sha256.New()
	fmt.Fprintf(digest, "%d %t %q %s", call.handler.id, call.caller.IsMember, call.caller.Name, payload)
	call.mutation = &Mutation{boundID: digest.Sum(slices.Clone(payload[1 : 1+MutationIDSize]))}
	return payload[1+MutationIDSize:]
}

// Mutation is one copy of a client's request for a change, as its handler has it.
type Mutation struct {
	boundID     []byte
	hasProposed atomic.Bool
}

// NoMutation is the origin of a server's own change, and of a step that every copy of a request may repeat.
var NoMutation *Mutation

// GetID returns the bound mutation ID, or nil for NoMutation.
func (m *Mutation) GetID() []byte {
	if m == nil {
		return nil
	}
	return m.boundID
}

// RecordProposal notes that the mutation has applied, or may still apply.
func (m *Mutation) RecordProposal() {
	if m != nil {
		m.hasProposed.Store(true)
	}
}

// HandleMutation is Handle for a method from AsMutation. It refuses a request without a mutation ID, because a delayed
// copy of that could apply again.
func (m *Method[Request, Response]) HandleMutation(server *Server, handle func(ctx context.Context, origin *Mutation, caller Peer, request *Request) (*Response, error)) {
	m.registerTask(server, func(ctx context.Context, call *serverCall, request *Request) (*Response, error) {
		if call.mutation == nil {
			return nil, errcode.New(errcode.UnsupportedVersion, "%s has no mutation ID; upgrade this client", m.name)
		}
		return handle(ctx, call.mutation, call.caller, request)
	})
}

// classifyMutationError turns NotLeader and Overloaded into Unavailable after RecordProposal. The caller would otherwise
// count this copy as having no effect, and take the refusal of the next one for a definite failure.
func (call *serverCall) classifyMutationError(err error) error {
	if code := errcode.GetCode(err); call.mutation == nil || !call.mutation.hasProposed.Load() || code != errcode.NotLeader && code != errcode.Overloaded {
		return err
	}
	unresolved := errcode.New(errcode.Unavailable, "%s was proposed and may apply: %v", call.handler.name, err)
	if detailed, ok := errors.AsType[*errcode.Error](err); ok {
		unresolved.Redirect = detailed.Redirect
	}
	return unresolved
}
