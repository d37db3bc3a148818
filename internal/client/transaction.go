package client

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/blindfs/blindfs/internal/errcode"
	"github.com/blindfs/blindfs/internal/format"
	"github.com/blindfs/blindfs/internal/metaclient"
	"github.com/blindfs/blindfs/internal/wire"
)

// maxOptimisticAppendSize is the largest append that is tried without the lease. Every block of an
// append depends on its offset, so a conflict wastes the whole upload.
const maxOptimisticAppendSize = 4 << 20

// transaction is the state of one mutation across its attempts.
type transaction struct {
	file      *file
	operation *operation
	own       mutation
	// following holds the other mutations of a batch.
	following  []mutation
	isCreation bool
	// isSolo asks for a lease without a batch.
	isSolo bool
	// interior is the uploaded part of a large write that does not depend on the base, or nil.
	interior *wire.Extent
	// lease is set while this client is the file's combiner.
	lease *lease
}

// run applies the mutation and returns its sealed result. It commits directly unless it meets, or
// expects, another writer.
func (t *transaction) run(ctx context.Context) ([]byte, error) {
	mutations, isShared := t.getOwnMutations(), t.file.isShared.Load()
	var start *base
	if t.isCreation {
		start = &base{state: &fileState{ContentInfo: ContentInfo{BlockCount: 1}}}
	} else if !isShared && (t.own.kind != kindAppend || len(t.own.data) <= maxOptimisticAppendSize) {
		start = t.file.getCachedBase(mutations)
	}
	// A submission returns the file's state as a lookup does, and nobody can overtake it.
	if start == nil && (t.own.kind == kindAppend || t.own.kind == kindTruncate && isShared) {
		return t.runQueued(ctx)
	}
	if start == nil {
		var err error
		if start, err = t.loadBase(ctx, mutations, nil); err != nil {
			return nil, err
		}
	}
	reply, err := t.attempt(ctx, start, mutations)
	if err != nil || isApplied(reply) {
		return reply.GetSealedResult(), err
	}
	t.file.isShared.Store(true)
	return t.runQueued(ctx)
}

func (t *transaction) getOwnMutations() []mutation { return append([]mutation{t.own}, t.following...) }

func isApplied(reply *wire.CommitResponse) bool {
	return reply.Status == wire.CommitResponse_COMMITTED || reply.Status == wire.CommitResponse_DUPLICATE
}

// loadBase fetches the base of mutations at the versions in current, or in a new lookup if current is
// nil. A version may be collected at any time after it is superseded, so a block counts as damaged
// only if a later, linearizable lookup still names it.
func (t *transaction) loadBase(ctx context.Context, mutations []mutation, current *blockMap) (*base, error) {
	var damaged *base
	for {
		var err error
		if current == nil {
			if current, err = t.file.lookUpBase(ctx, mutations, damaged == nil); err != nil {
				return nil, err
			}
		}
		if damaged != nil && damaged.hasVersions(current) {
			return damaged, nil
		}
		fetched, err := t.file.fetchBase(ctx, mutations, current)
		if err != nil || len(fetched.damage) == 0 {
			return fetched, err
		}
		damaged, current = fetched, nil
	}
}

// attempt applies mutations, the client's own first, to start, uploads the result and commits it. It
// repeats the upload if the relay failed, or the placement map or the key epoch has changed meanwhile.
func (t *transaction) attempt(ctx context.Context, start *base, mutations []mutation) (*wire.CommitResponse, error) {
	for {
		keys := t.file.getKeys()
		result := newDraft(start)
		request, err := t.applyMutations(keys, result, mutations)
		if err != nil {
			return nil, err
		}
		isPureTruncate := t.own.kind == kindTruncate && len(t.following)+len(request.Combined) == 0
		request.UseReserve = isPureTruncate && !t.isCreation || result.hole != nil
		if err := t.uploadDraft(ctx, keys, result, request); err != nil {
			return nil, err
		}
		if result.hasEdge {
			request.Edge = t.newEdgeChange(keys, result, request.Extents, isPureTruncate)
		}

		reply, err := t.sendCommit(ctx, request)
		if reply.GetRelayDeclined() || errors.Is(err, errcode.StalePlacement) {
			t.file.volume.client.relay.pause()
		}
		switch {
		case reply.GetStatus() == wire.CommitResponse_NOT_RELAYED:
		case errors.Is(err, errcode.StalePlacement):
			err = t.refreshPlacement(ctx)
		case errors.Is(err, errcode.StaleKeyEpoch):
			err = t.file.volume.loadKeys(ctx, keys.epoch+1)
		case err == nil && reply.Status == wire.CommitResponse_COMMITTED:
			t.file.cacheCommit(result, request.Extents, reply.GetCurrent().GetState())
			reply.SealedResult = request.SealedResult
			return reply, nil
		default:
			return reply, err
		}
		if t.interior = nil; err != nil {
			return nil, err
		}
	}
}

// applyMutations fills the draft, and returns a commit with each mutation's result. Another client's
// mutation that fails is left out; that client then runs it and sees the error.
func (t *transaction) applyMutations(keys *fileKeys, result *draft, mutations []mutation) (*wire.CommitRequest, error) {
	offset, err := result.apply(t.own)
	for index := 0; err == nil && index < len(t.following); index++ {
		_, err = result.apply(t.following[index])
	}
	if err != nil {
		return nil, err
	}
	request := &wire.CommitRequest{
		Volume:       uint64(t.file.volume.id),
		File:         t.file.id[:],
		Operation:    t.operation.id,
		Create:       t.isCreation,
		Hole:         result.hole,
		ReadSet:      result.base.getReadSet(),
		SealedResult: sealResult(keys, t.operation.id, t.own.kind, offset),
	}
	if t.lease != nil {
		request.Lease = t.lease.id
	}
	for _, m := range mutations[1+len(t.following):] {
		if offset, err := result.apply(m); err == nil {
			request.Combined = append(request.Combined, &wire.CombinedOperation{Operation: m.operation, SealedResult: sealResult(keys, m.operation, m.kind, offset)})
		}
	}
	return request, nil
}

// uploadDraft sets a commit's extents. It makes the draft's blocks durable, or attaches them for the
// relay to do so. The blocks strictly inside a write that is too large to be combined are uploaded
// once, however often its boundary blocks conflict.
func (t *transaction) uploadDraft(ctx context.Context, keys *fileKeys, result *draft, request *wire.CommitRequest) error {
	first, last := t.own.getBoundaryBlocks()
	if t.interior != nil {
		for index := first + 1; index < last; index++ {
			delete(result.blocks, index)
		}
	} else {
		request.Relay = t.file.volume.client.getRelayMode(uint64(len(result.blocks)))
	}
	transfer := upload{file: t.file, keys: keys, blocks: result.blocks, commit: request, lease: t.lease}
	transfer.assignExtents()
	if request.Relay != wire.RelayMode_RELAY_NONE {
		transfer.attachBlocks()
		return nil
	}
	switch err := transfer.putBlocks(ctx); {
	case err != nil:
		return err
	case t.interior != nil:
		request.Extents = append(request.Extents, t.interior)
		slices.SortFunc(request.Extents, func(a, b *wire.Extent) int { return cmp.Compare(a.FirstBlock, b.FirstBlock) })
	case t.own.kind == kindWrite && !t.own.isQueueable() && len(t.following) == 0:
		t.interior = proto.CloneOf(request.Extents[0])
		t.interior.FirstBlock, t.interior.BlockCount = first+1, uint32(last-first-1)
	}
	return nil
}

func (t *transaction) newEdgeChange(keys *fileKeys, result *draft, extents []*wire.Extent, isPureTruncate bool) *wire.EdgeChange {
	edge := &wire.EdgeChange{
		BlockCount:   format.GetBlockCount(result.length),
		SealedLength: keys.SealLength(result.length, format.WriteID(extents[len(extents)-1].WriteId)),
	}
	if t.isCreation {
		return edge
	}
	edge.CutBlockCount = result.cutBlockCount
	// A truncate does not depend on the old length, so appends need not make it conflict.
	if !isPureTruncate {
		edge.ExpectedWriteId = result.base.state.edgeWriteID[:]
	}
	return edge
}

func (t *transaction) sendCommit(ctx context.Context, request *wire.CommitRequest) (*wire.CommitResponse, error) {
	client := t.file.volume.client
	ctx, cancel := client.withTimeout(ctx)
	defer cancel()
	if err := t.operation.markSent(ctx); err != nil {
		return nil, err
	}
	defer func(start time.Time) { client.commitDuration.Store(int64(time.Since(start))) }(time.Now())
	return metaclient.Call(ctx, client.meta, t.file.shard, wire.Commit, request)
}

func (t *transaction) refreshPlacement(ctx context.Context) error {
	client := t.file.volume.client
	ctx, cancel := client.withTimeout(ctx)
	defer cancel()
	_, err := client.meta.RefreshCluster(ctx)
	return err
}
