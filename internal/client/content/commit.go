package content

import (
	"context"
	"errors"

	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// errUploadObsolete means that a commit did not apply, because the relay failed to store its blocks
// or they were put under an old placement map. A new upload can succeed.
var errUploadObsolete = errors.New("the blocks of the commit must be uploaded again")

// commitDraft completes the request of an uploaded draft and sends it. If the operation has applied, the
// response has its sealed result.
func (t *transaction) commitDraft(ctx context.Context, keys *session.FileKeys, d *draft, request *wire.CommitRequest) (*wire.CommitResponse, error) {
	if t.awaitApproval != nil {
		if err := t.awaitApproval(); err != nil {
			return nil, err
		}
	}
	// A plain rename raises the freeze count only for a conditional write, once its resolver has run. An unconditional write
	// that it overtakes follows the file, like one to an open descriptor.
	if t.condition.plaintextGeneration != 0 && t.checks.resolveName != nil && t.nameCheckedOperation != t.operation {
		if err := t.confirmName(ctx); err != nil {
			return nil, err
		}
	}
	request.Edge = t.buildEdgeChange(keys, d, request.Extents)
	if len(t.mutations) > 0 {
		request.RequiredGeneration = t.file.selectRequiredGeneration(request.RequiredGeneration, supersedesEarlierCommits(request))
	}
	reply, err := t.sendLockCheckedCommit(ctx, request)
	if err == nil && reply.Status == wire.CommitResponse_COMMITTED {
		t.committedGeneration = reply.State.GetGeneration()
		t.recordOwnCommit(request.RequiredGeneration, supersedesEarlierCommits(request))
		t.file.cacheCommit(d, request.Extents, reply.State)
		t.file.scheduleMerge(reply)
		reply.SealedResult = request.SealedResult
	}
	t.recordAppliedGeneration(reply.GetAppliedGeneration())
	return reply, err
}

// buildEdgeChange returns the edge change of a draft that is stored in extents, or nil if it has none.
func (t *transaction) buildEdgeChange(keys *session.FileKeys, d *draft, extents []*wire.Extent) *wire.EdgeChange {
	if !d.hasEdge {
		return nil
	}
	edge := newEdgeChange(keys, d.length, extents)
	if t.isCreation {
		return edge
	}
	edge.TruncatedBlockCount = d.truncatedBlockCount
	// A truncate does not depend on the old length, so appends need not make it conflict.
	if !d.isPureTruncate() {
		edge.ExpectedWriteId = d.base.state.edgeWriteID[:]
	}
	return edge
}

func (f *file) newCommit(op *session.Operation, readSet []*wire.BlockVersion) *wire.CommitRequest {
	return &wire.CommitRequest{Volume: uint64(f.Volume.ID), File: f.ID[:], Operation: op.ID, ReadSet: readSet}
}

// newEdgeChange binds length to the edge block, which ends the last of extents.
func newEdgeChange(keys *session.FileKeys, length int64, extents []*wire.Extent) *wire.EdgeChange {
	return &wire.EdgeChange{BlockCount: format.GetBlockCount(length), SealedLength: keys.SealLength(length, getLastWriteID(extents))}
}

func getLastWriteID(extents []*wire.Extent) format.WriteID {
	return format.WriteID(extents[len(extents)-1].WriteId)
}

// sendCommit returns the verdict of the shard's commit check, or errUploadObsolete.
func (f *file) sendCommit(ctx context.Context, op *session.Operation, request *wire.CommitRequest) (*wire.CommitResponse, error) {
	client := f.Volume.Client
	if err := op.MarkSent(ctx); err != nil {
		return nil, err
	}
	changes := f.getOwnChanges()
	pending := changes.beginCommit()
	reply, err := f.callCommit(ctx, request)
	changes.finishCommit(pending, request, reply)

	isPlacementStale := errors.Is(err, errcode.StalePlacement)
	if isPlacementStale {
		ctx, cancel := client.WithTimeout(ctx)
		defer cancel()
		if _, err := client.Meta().RefreshCluster(ctx); err != nil {
			return nil, err
		}
	}
	if isPlacementStale || reply.GetStatus() == wire.CommitResponse_NOT_RELAYED {
		return nil, errUploadObsolete
	}
	return reply, err
}

func isApplied(reply *wire.CommitResponse) bool {
	return reply != nil && (reply.Status == wire.CommitResponse_COMMITTED || reply.Status == wire.CommitResponse_DUPLICATE)
}
