package client

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/blindfs/blindfs/internal/errcode"
	"github.com/blindfs/blindfs/internal/format"
	"github.com/blindfs/blindfs/internal/metaclient"
	"github.com/blindfs/blindfs/internal/wire"
)

const (
	initialBackoff = time.Millisecond
	maxBackoff     = 256 * time.Millisecond
)

// transaction is the state of one mutation across its attempts.
type transaction struct {
	file       *file
	operation  *operation
	own        mutation
	isCreation bool
	// interior is the uploaded part of a write that does not depend on the base, or nil.
	interior *wire.Extent
}

// run attempts the mutation until it applies, and returns its sealed result.
func (t *transaction) run(ctx context.Context) ([]byte, error) {
	mutations := []mutation{t.own}
	start := t.file.getCachedBase(mutations)
	if t.isCreation {
		start = &base{state: &fileState{ContentInfo: ContentInfo{BlockCount: 1}}}
	}
	var current *blockMap
	for backoff := initialBackoff; ; backoff = min(2*backoff, maxBackoff) {
		var err error
		isFresh := start == nil
		if isFresh {
			if start, err = t.loadBase(ctx, mutations, current); err != nil {
				return nil, err
			}
		}
		reply, err := t.attempt(ctx, start)
		if err != nil {
			return nil, err
		}
		if reply.Status != wire.CommitResponse_CONFLICT {
			return reply.SealedResult, nil
		}
		start, current = nil, nil
		if isFresh {
			select {
			case <-time.After(rand.N(backoff)):
			case <-ctx.Done():
				return nil, errcode.New(errcode.Unavailable, "retry after a conflict: %v", ctx.Err())
			}
		} else if current, err = t.file.openMap(ctx, reply.Current); err != nil {
			return nil, err
		}
	}
}

// loadBase fetches the base of mutations at the versions in current, or in a new lookup if current is
// nil. A version may be collected at any time after it is superseded, so a block counts as damaged
// only if a later lookup still names it.
func (t *transaction) loadBase(ctx context.Context, mutations []mutation, current *blockMap) (*base, error) {
	var damaged *base
	for {
		var err error
		if current == nil {
			if current, err = t.file.lookUpBase(ctx, mutations); err != nil {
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

// attempt applies the mutation to start, uploads the result and commits it. It repeats the upload if
// the placement map or the key epoch has changed meanwhile.
func (t *transaction) attempt(ctx context.Context, start *base) (*wire.CommitResponse, error) {
	for {
		keys := t.file.getKeys()
		result := newDraft(start)
		offset, err := result.apply(t.own)
		if err != nil {
			return nil, err
		}
		extents, err := t.uploadDraft(ctx, keys, result)
		if err != nil {
			return nil, err
		}
		request := t.newCommit(keys, result, extents)
		request.SealedResult = sealResult(keys, t.operation.id, t.own.kind, offset)

		reply, err := t.sendCommit(ctx, request)
		switch {
		case errors.Is(err, errcode.StalePlacement):
			err = t.refreshPlacement(ctx)
		case errors.Is(err, errcode.StaleKeyEpoch):
			err = t.file.volume.loadKeys(ctx, keys.epoch+1)
		case err == nil && reply.Status == wire.CommitResponse_COMMITTED:
			t.cacheCommit(result, request, reply.GetCurrent().GetState())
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

// uploadDraft makes a draft's blocks durable. The blocks strictly inside a write are uploaded once,
// however often its boundary blocks conflict.
func (t *transaction) uploadDraft(ctx context.Context, keys *fileKeys, result *draft) ([]*wire.Extent, error) {
	first, last := t.own.getBoundaryBlocks()
	if t.interior != nil {
		for index := first + 1; index < last; index++ {
			delete(result.blocks, index)
		}
	}
	transfer := upload{file: t.file, keys: keys, operation: t.operation.id, blocks: result.blocks, useReserve: t.own.kind == kindTruncate && !t.isCreation}
	extents, err := transfer.run(ctx)
	switch {
	case err != nil:
		return nil, err
	case t.interior != nil:
		extents = append(extents, t.interior)
		slices.SortFunc(extents, func(a, b *wire.Extent) int { return cmp.Compare(a.FirstBlock, b.FirstBlock) })
	case t.own.kind == kindWrite && last-first > 1:
		whole := extents[0]
		t.interior = &wire.Extent{FirstBlock: first + 1, BlockCount: uint32(last - first - 1), WriteId: whole.WriteId, KeyEpoch: whole.KeyEpoch, PlacementEpoch: whole.PlacementEpoch}
	}
	return extents, nil
}

func (t *transaction) newCommit(keys *fileKeys, result *draft, extents []*wire.Extent) *wire.CommitRequest {
	request := &wire.CommitRequest{
		Volume:    uint64(t.file.volume.id),
		File:      t.file.id[:],
		Operation: t.operation.id,
		Create:    t.isCreation,
		ReadSet:   result.base.getReadSet(),
		Extents:   extents,
	}
	if !result.hasEdge {
		return request
	}
	request.Edge = &wire.EdgeChange{
		BlockCount:   format.GetBlockCount(result.length),
		SealedLength: keys.SealLength(result.length, format.WriteID(extents[len(extents)-1].WriteId)),
	}
	if t.isCreation {
		return request
	}
	request.Edge.CutBlockCount = result.cutBlockCount
	// A truncate does not depend on the old length, so appends need not make it conflict.
	if t.own.kind != kindTruncate {
		request.Edge.ExpectedWriteId = result.base.state.edgeWriteID[:]
	}
	return request
}

func (t *transaction) sendCommit(ctx context.Context, request *wire.CommitRequest) (*wire.CommitResponse, error) {
	client := t.file.volume.client
	ctx, cancel := client.withTimeout(ctx)
	defer cancel()
	if err := t.operation.markSent(ctx); err != nil {
		return nil, err
	}
	return metaclient.Call(ctx, client.meta, t.file.shard, wire.Commit, request)
}

func (t *transaction) refreshPlacement(ctx context.Context) error {
	client := t.file.volume.client
	ctx, cancel := client.withTimeout(ctx)
	defer cancel()
	_, err := client.meta.RefreshCluster(ctx)
	return err
}

// cacheCommit remembers what a commit wrote, so that the next mutation needs no lookup or fetch.
func (t *transaction) cacheCommit(result *draft, request *wire.CommitRequest, committed *wire.FileState) {
	state := *result.base.state
	if result.hasEdge {
		state.Size, state.BlockCount = result.length, request.Edge.BlockCount
		state.edgeWriteID = format.WriteID(request.Extents[len(request.Extents)-1].WriteId)
	}
	state.Generation, state.CommitTime = committed.GetGeneration(), time.Unix(0, committed.GetCommitTimeNs())
	t.file.lastState.Store(&state)

	first, last := t.own.getBoundaryBlocks()
	for _, written := range request.Extents {
		end := written.FirstBlock + uint64(written.BlockCount)
		for index := max(written.FirstBlock, end-min(end, maxCachedBlocks)); index < end; index++ {
			plaintext, ok := result.blocks[index]
			if !ok {
				continue
			}
			if t.own.kind == kindAppend || index > first && index < last {
				plaintext = slices.Clone(plaintext) // It may alias the caller's data.
			}
			t.file.volume.client.blocks.Add(t.file.getBlockKey(index), block{writeID: format.WriteID(written.WriteId), plaintext: plaintext})
		}
	}
}
