package meta

import (
	"context"

	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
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
	return &wire.Empty{}, s.proposeWithinShare(ctx, s.getFileShard(keys[0].File), uint64(keys[0].Volume), kindMarkTrash, func(share uint64, version *uint64) rpc.Message {
		return &wire.MarkTrashCommand{Mark: mark, ShardLimitBlocks: share, ShareVersion: version}
	})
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
