package client

import (
	"context"
	"errors"
	"fmt"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/placement"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// errIntentNotStored marks a failed put whose shard has just answered, and so can record an abort.
var errIntentNotStored = errors.New("overwrite")

// markIntent makes a commit an intent if it is a small overwrite below the edge block, and reports whether it did.
// The kind of mutation must not matter (I4). A conditional write is left out, because an aborted intent would have
// taken the generation that it expects. So is a file with other writers, who would wait for the verdict.
func (t *transaction) markIntent(ctx context.Context, d *draft, request *wire.CommitRequest) bool {
	if d.hasEdge || d.hole != nil || t.hasIntentFailed || t.lease != nil || t.file.isShared.Load() || t.expectedGeneration != 0 || len(request.Extents) != 1 {
		return false
	}
	written := request.Extents[0]
	placementMap := t.file.volume.client.getPlacement(ctx)
	if !format.FitsIntent(written.FirstBlock, written.BlockCount) || placement.GetIntentServers(placementMap, t.file.id, written.FirstBlock, placementMap.GetEpoch()) == nil {
		return false
	}
	request.IsIntent, written.PlacementEpoch = true, placementMap.Epoch
	return true
}

// getPlacement returns the cached placement map, or nil if it is outdated and cannot be refreshed.
func (c *Client) getPlacement(ctx context.Context) *wire.PlacementMap {
	ctx, cancel := c.withTimeout(ctx)
	defer cancel()
	cluster, _ := c.meta.GetCluster(ctx)
	return cluster.GetPlacement()
}

// commitIntent puts a draft's fragment while the shard logs its intent. Once both are durable, every resolver
// must commit the intent, so the reply is COMMITTED although the shard learns that later (journal/parallel-commit.md).
func (t *transaction) commitIntent(ctx context.Context, keys *fileKeys, d *draft, request *wire.CommitRequest) (*wire.CommitResponse, error) {
	f, written := t.file, request.Extents[0]
	verdict := &wire.Verdict{File: f.id[:], FirstBlock: written.FirstBlock, WriteId: written.WriteId}
	t.operation.intentFile, t.operation.intentBlock = f, written.FirstBlock

	putContext, cancelPut := context.WithCancel(ctx)
	defer cancelPut()
	transfer := upload{file: f, keys: keys, blocks: d.blocks, commit: request}
	put, putResult := transfer.newPut(decodeExtent(written)), make(chan error, 1)
	go func() {
		epoch, err := f.volume.client.putFragment(putContext, put)
		if err == nil && epoch != written.PlacementEpoch {
			err = errcode.New(errcode.Conflict, "the fragment was put under placement epoch %d, expected %d", epoch, written.PlacementEpoch)
		}
		putResult <- err
	}()
	reply, err := t.operation.sendCommit(ctx, request)
	if err != nil || reply.Status != wire.CommitResponse_LOGGED && reply.Status != wire.CommitResponse_DECLINED {
		return reply, err
	}
	f.volume.client.meta.NotePlacementEpoch(reply.PlacementEpoch)
	err = <-putResult
	if reply.Status == wire.CommitResponse_LOGGED {
		verdict.IsCommitted = err == nil
		f.volume.client.verdicts.addVerdict(f.getVerdictScope(), verdict)
	}
	switch {
	case errors.Is(err, errcode.Conflict):
		t.hasIntentFailed = true
		return nil, errUploadObsolete
	case err != nil:
		return nil, fmt.Errorf("%w: %w", errIntentNotStored, err)
	case reply.Status == wire.CommitResponse_DECLINED:
		request.IsIntent = false
		return t.operation.sendCommit(ctx, request)
	}
	reply.Status = wire.CommitResponse_COMMITTED
	return reply, nil
}
