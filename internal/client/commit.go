package client

import (
	"context"
	"errors"
	"time"

	"github.com/blindfs/blindfs/internal/errcode"
	"github.com/blindfs/blindfs/internal/format"
	"github.com/blindfs/blindfs/internal/wire"
)

// errUploadObsolete means that a commit was not checked, because the relay failed to store its blocks
// or they were put under an old placement map. A new upload can succeed.
var errUploadObsolete = errors.New("the blocks of the commit must be uploaded again")

func (f *file) newCommit(op *operation, readSet []*wire.BlockVersion) *wire.CommitRequest {
	return &wire.CommitRequest{Volume: uint64(f.volume.id), File: f.id[:], Operation: op.id, ReadSet: readSet}
}

// newEdgeChange binds length to the edge block, which ends the last of extents.
func newEdgeChange(keys *fileKeys, length int64, extents []*wire.Extent) *wire.EdgeChange {
	return &wire.EdgeChange{BlockCount: format.GetBlockCount(length), SealedLength: keys.SealLength(length, getLastWriteID(extents))}
}

func getLastWriteID(extents []*wire.Extent) format.WriteID {
	return format.WriteID(extents[len(extents)-1].WriteId)
}

// sendCommit returns the verdict of the shard's commit check, or errUploadObsolete.
func (o *operation) sendCommit(ctx context.Context, request *wire.CommitRequest) (*wire.CommitResponse, error) {
	client := o.client
	if err := o.markSent(ctx); err != nil {
		return nil, err
	}
	start := time.Now()
	reply, err := callGroup(ctx, client, o.shard, wire.Commit, request)
	client.commitDuration.Store(int64(time.Since(start)))

	isPlacementStale := errors.Is(err, errcode.StalePlacement)
	isObsolete := isPlacementStale || reply.GetStatus() == wire.CommitResponse_NOT_RELAYED
	if isObsolete {
		client.relay.failed.start()
	} else if reply.GetRelayDeclined() {
		client.relay.declined.start()
	}
	if isPlacementStale {
		ctx, cancel := client.withTimeout(ctx)
		defer cancel()
		if _, err := client.meta.RefreshCluster(ctx); err != nil {
			return nil, err
		}
	}
	if isObsolete {
		return nil, errUploadObsolete
	}
	return reply, err
}

func isApplied(reply *wire.CommitResponse) bool {
	return reply.Status == wire.CommitResponse_COMMITTED || reply.Status == wire.CommitResponse_DUPLICATE
}
