package meta

import (
	"context"
	"errors"

	"golang.org/x/sync/errgroup"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/meta/content"
	"github.com/blindfs/blindfs/internal/server/meta/routing"
)

// readHistories linearizably sets the history of each of files, all shards in parallel. It needs feature level 2.
func (s *Server) readHistories(ctx context.Context, volume format.VolumeID, files []*wire.NamedContents) error {
	byShard := map[uint32][]*wire.NamedContents{}
	for _, named := range files {
		index := format.GetFileShard(format.FileID(named.File), s.config.ShardCount)
		byShard[index] = append(byShard[index], named)
	}
	var reads errgroup.Group
	for index, files := range byShard {
		reads.Go(func() error { return s.readShardHistories(ctx, index, volume, files) })
	}
	return reads.Wait()
}

func (s *Server) readShardHistories(ctx context.Context, index uint32, volume format.VolumeID, files []*wire.NamedContents) error {
	if err := s.router.CheckShard(ctx, index); err != nil {
		return err
	}
	query := &wire.ShardQuery{Shard: index}
	for _, named := range files {
		query.HistoryKeys = append(query.HistoryKeys, content.FileKey{Volume: volume, File: format.FileID(named.File)}.Encode())
	}
	facts, err := s.queryShardLinearizably(ctx, query)
	// A redirect would send the client to the servers of the wrong shard, and another replica may still reach the leader.
	if s.getShard(index).group.HasPermanentReplica() && errors.Is(err, errcode.Unavailable) || errors.Is(err, errcode.NotLeader) {
		facts, err = routing.Call(ctx, s.router, index, wire.QueryShard, query)
	}
	for position, history := range facts.GetHistories() {
		files[position].History = history
	}
	return err
}
