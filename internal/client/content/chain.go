package content

import (
	"context"
	"errors"
	"fmt"

	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/replica"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// maxChainedBlocks keeps a fragment's upload short, because a failure during it can leave the outcome unknown.
const maxChainedBlocks = 16

// shouldChain reports whether a commit travels with the put of its only fragment. One under a lease does not, because
// its reply can carry a large batch, and the lease's renewals follow the put and the commit separately.
func (t *transaction) shouldChain(request *wire.CommitRequest) bool {
	if len(request.Extents) != 1 || t.lease != nil || t.awaitApproval != nil || t.hasRelayFailed {
		return false
	}
	first, count := request.Extents[0].FirstBlock, request.Extents[0].BlockCount
	return count <= maxChainedBlocks && first%format.FragmentBlocks+uint64(count) <= format.FragmentBlocks &&
		t.file.Volume.Client.Storage().CanChain(t.file.Shard, &wire.FragmentRange{File: request.File, FirstBlock: first, BlockCount: count})
}

// isChained reports whether request has blocks that are not for the relay.
func isChained(request *wire.CommitRequest) bool {
	return len(request.SealedBlocks) > 0 && request.Relay == wire.RelayMode_RELAY_NONE
}

// chainCommit moves the blocks of request to a put. It sends the commit itself unless the forwarder returns the shard's reply.
func (f *file) chainCommit(ctx context.Context, request *wire.CommitRequest) (*wire.CommitResponse, error) {
	client, put := f.Volume.Client, replica.NewUpload(request).Puts[0]
	request.SealedBlocks = nil
	commit := &replica.ChainedCommit{Shard: f.Shard, Request: request}
	err := client.RunTransfer(ctx, rpc.Transfer{Direction: rpc.Upload, BlockCount: int(put.Range.BlockCount)}, func(ctx context.Context) error {
		return client.Storage().PutAndCommit(ctx, put, commit)
	})
	switch {
	case err == nil && commit.IsAnswered:
		return commit.Response, commit.Err
	case err == nil:
		return f.transferCommit(ctx, request)
	case errors.Is(err, errcode.Unavailable):
		err = fmt.Errorf("%w: %w", session.ErrNoStorageQuorum, err)
	}
	return nil, f.describePutError(put.Range, err)
}
