package meta

// An operation that got no share of the quota loses its lease to those that need none. It then waits for its share
// outside the file's queue, because each further lease would restart its timeout and cost an append one of its drafts.

import (
	"context"
	"errors"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
	"github.com/blindfs/blindfs/internal/server/meta/combine"
	"github.com/blindfs/blindfs/internal/server/meta/content"
)

// truncatePollInterval is how soon a waiting operation notices that its file has shrunk.
const truncatePollInterval = 100 * time.Millisecond

// awaitShare returns nil unless the submitted operation still lacks its share. Its client then submits it again.
func (s *Server) awaitShare(ctx context.Context, target *shard, request *wire.SubmitRequest) error {
	id := request.GetQueued().GetOperation()
	wait := target.queues.FindShareWait(id)
	if wait == nil {
		return nil
	}
	err := s.repeatShareRequest(ctx, target, request, wait)
	if _, isUnavailable := errors.AsType[*combine.ShareUnavailableError](err); isUnavailable || err != nil && ctx.Err() != nil {
		target.queues.SetShareWait(id, *wait)
		return err
	}
	target.queues.DeleteShareWait(id)
	return nil // The next commit meets any other error itself.
}

// repeatShareRequest returns nil early if a truncate has made the request obsolete.
func (s *Server) repeatShareRequest(ctx context.Context, target *shard, request *wire.SubmitRequest, wait *combine.ShareWait) error {
	key, err := content.NewFileKey(request.Volume, request.File)
	if err != nil {
		return err
	}
	var result chan error
	for {
		var blockCount, usedBlocks uint64
		err := target.group.ReadLocal(func(reader kv.Reader) error {
			blockCount, usedBlocks = content.GetState(reader, key).GetBlockCount(), content.GetUsedBlocks(reader, key.Volume)
			return nil
		})
		if err != nil || blockCount < wait.BlockCount {
			return err
		}
		if result == nil {
			needed := proto.CloneOf(wait.Request)
			if needed.UsedBlocks = usedBlocks; request.Range != nil { // Only an append grows a file by a fixed amount.
				if needed.GrowthBlocks = subtractBlocks(needed.GrowthBlocks, blockCount-wait.BlockCount); needed.GrowthBlocks == 0 {
					return nil
				}
			}
			result = make(chan error, 1)
			s.commitTasks.Go(func() {
				_, err := s.requestShare(needed)
				result <- err
			})
		}
		select {
		case err := <-result:
			return err
		case <-ctx.Done():
			return errcode.New(errcode.Unavailable, "wait for a quota share of shard %d: %v", target.Index, ctx.Err())
		case <-time.After(truncatePollInterval):
		}
	}
}
