package meta

import (
	"context"
	"errors"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
	"github.com/blindfs/blindfs/internal/server/meta/cluster"
	"github.com/blindfs/blindfs/internal/server/meta/content"
)

// handleUntrashContents returns a file to its volume's quota, within the shard's share as for a commit.
func (s *Server) handleUntrashContents(ctx context.Context, caller rpc.Peer, mark *wire.TrashMark) (*wire.Empty, error) {
	if err := s.router.CheckCaller(caller); err != nil {
		return nil, err
	}
	keys, err := content.ParseFileKeys([][]byte{mark.FileKey})
	if err != nil {
		return nil, err
	}
	target, volume := s.getFileShard(keys[0].File), uint64(keys[0].Volume)
	shares, err := readLocal(s.node.Group(format.ClusterGroup), func(reader kv.Reader) *wire.QuotaShares {
		if cluster.GetQuota(reader, volume) == 0 {
			return nil
		}
		return cluster.GetQuotaShares(reader, volume)
	})
	for requestCount := 0; err == nil; requestCount++ {
		command := &wire.MarkTrashCommand{Mark: mark}
		if shares != nil {
			command.ShardLimitBlocks, command.ShareVersion = shares.GetShare(target.Index), &shares.Version
		}
		_, err = proposeCommand[wire.Empty](ctx, target, kindMarkTrash, command)
		refusal, needsShare := errors.AsType[*content.ShareError](err)
		if !needsShare {
			break
		}
		if requestCount == maxShareRequests {
			return nil, errcode.New(errcode.Overloaded, "other requests have used %d quota shares of shard %d", maxShareRequests, target.Index)
		}
		shares, err = s.requestShare(refusal.Request)
	}
	return &wire.Empty{}, err
}

// countTrashBlocks leaves out the shards that do not answer.
func (s *Server) countTrashBlocks(ctx context.Context) (blockCount uint64) {
	responsesByShard, _ := s.queryAllShards(ctx, &wire.ShardQuery{}, s.queryShard)
	for _, response := range responsesByShard {
		blockCount += response.GetTrashBlocks()
	}
	return blockCount
}

// repairTrashMark gives contents the mark that their inode requires. actual was read before required, so the
// repair has no effect if a newer mark has arrived since.
func (l *shardLeader) repairTrashMark(ctx context.Context, actual, required *wire.TrashMark) error {
	if actual == nil || actual.IsTrashed == required.IsTrashed {
		return nil
	}
	mark := &wire.TrashMark{FileKey: actual.FileKey, IsTrashed: required.IsTrashed, Version: max(actual.Version+1, required.Version)}
	return l.proposeStep(ctx, kindMarkTrash, &wire.MarkTrashCommand{Mark: mark})
}
