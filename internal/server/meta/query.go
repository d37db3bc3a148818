package meta

import (
	"cmp"
	"context"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/blindfs/blindfs/internal/base/timing"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
	"github.com/blindfs/blindfs/internal/server/meta/content"
	"github.com/blindfs/blindfs/internal/server/meta/namespace"
	"github.com/blindfs/blindfs/internal/server/meta/routing"
	"github.com/blindfs/blindfs/internal/server/meta/session"
)

// queryTimeout bounds each attempt of queryShard, and so how long a shard without a quorum delays the work of the others.
const queryTimeout = timing.QueryTimeout

func (s *Server) handleQueryShard(ctx context.Context, caller rpc.Peer, query *wire.ShardQuery) (*wire.ShardQueryResponse, error) {
	if err := s.router.CheckCaller(caller); err != nil {
		return nil, err
	}
	target, err := s.parseShard(ctx, query.Shard)
	if err != nil {
		return nil, err
	}
	if query.CommitBarrier {
		if _, err := proposeCommand[wire.Empty](ctx, target, kindFollowAccess, &wire.FollowAccessCommand{}); err != nil {
			return nil, err
		}
	}
	if query.AllowStale {
		return target.answerQueryLocally(query)
	}
	return serveRead(ctx, target, query, answerQuery)
}

func (s *shard) answerQueryLocally(query *wire.ShardQuery) (response *wire.ShardQueryResponse, err error) {
	err = s.group.ReadLocal(func(reader kv.Reader) (err error) {
		response, err = answerQuery(reader, query)
		return err
	})
	return response, err
}

func answerQuery(reader kv.Reader, query *wire.ShardQuery) (*wire.ShardQueryResponse, error) {
	response := &wire.ShardQueryResponse{
		AccessVersion: content.FenceCursor.Get(reader), PlacementEpoch: content.GetFenceEpoch(reader), SessionsVersion: session.GetVersion(reader),
		TrashBlocks:    namespace.GetTrashBlocks(reader),
		SessionExpired: query.Session != 0 && session.IsExpired(reader, query.Session),
	}
	for _, volume := range query.UsageVolumes {
		response.UsedBlocks = append(response.UsedBlocks, content.GetUsedBlocks(reader, format.VolumeID(volume)))
	}
	if query.SnapshotVolume != nil {
		response.SnapshotBlocks = content.GetSnapshotBlocks(reader, format.VolumeID(*query.SnapshotVolume))
	}
	if volume := format.VolumeID(query.SweepVolume); volume != 0 {
		keys := content.ListSweeps(reader, content.FileKey{Volume: volume}, 1)
		response.HasSweeps = len(keys) > 0 && keys[0].Volume == volume
	}
	response.HasUnreportedLoss = content.GetEmptyRecoveryNumber(reader) > 0
	if query.ListClonedSessions {
		response.ClonedSessions = session.ListCloned(reader)
	}
	keys, err := content.ParseFileKeys(query.InodeKeys)
	for _, key := range keys {
		inode := namespace.FindInode(reader, key.Volume, key.File)
		response.TrashMarks = append(response.TrashMarks, &wire.TrashMark{IsTrashed: inode.GetTrashState() == wire.Inode_TRASHED, Version: inode.GetTrashVersion()})
		response.HasInode = append(response.HasInode, inode != nil)
		response.MinContents = append(response.MinContents, cmp.Or(inode.GetMinContents(), &wire.ContentsVersion{}))
	}
	historyKeys, historyErr := content.ParseFileKeys(query.HistoryKeys)
	for _, key := range historyKeys {
		response.Histories = append(response.Histories, content.GetHistory(reader, key))
	}
	return response, cmp.Or(err, historyErr)
}

// queryShard reads this server's replica if it has one that follows its leader. Any replica can lag, so the caller may act only on facts that stay true.
func (s *Server) queryShard(ctx context.Context, query *wire.ShardQuery) (response *wire.ShardQueryResponse, err error) {
	if target := s.getShard(query.Shard); target.group.HasPermanentReplica() {
		return target.answerQueryLocally(query)
	}
	response, _, err = s.queryRemoteShard(ctx, query)
	return response, err
}

// queryRemoteShard asks the shard's servers, and accepts a stale answer only if it gets no other.
func (s *Server) queryRemoteShard(ctx context.Context, query *wire.ShardQuery) (response *wire.ShardQueryResponse, isStale bool, err error) {
	// A linearizable read comes first, so that a replica that is partitioned from its group does not keep answering.
	for _, isStale = range []bool{false, true} {
		request := proto.CloneOf(query)
		request.AllowStale = isStale
		callContext, cancel := context.WithTimeout(ctx, s.router.ExtendTimeout(queryTimeout))
		response, err = routing.Call(callContext, s.router, query.Shard, wire.QueryShard, request)
		if cancel(); err == nil {
			break
		}
	}
	return response, isStale, err
}

func (s *Server) queryShardLinearizably(ctx context.Context, query *wire.ShardQuery) (*wire.ShardQueryResponse, error) {
	if target := s.getShard(query.Shard); target.group.HasPermanentReplica() {
		return serveRead(ctx, target, query, answerQuery)
	}
	return routing.Call(ctx, s.router, query.Shard, wire.QueryShard, query)
}

// queryAllShards runs a query on each shard in parallel. The response of a shard that fails is nil.
func (s *Server) queryAllShards(ctx context.Context, template *wire.ShardQuery,
	run func(context.Context, *wire.ShardQuery) (*wire.ShardQueryResponse, error),
) ([]*wire.ShardQueryResponse, error) {
	responses := make([]*wire.ShardQueryResponse, s.router.GetShardCount())
	var queries errgroup.Group
	for index := range responses {
		query := proto.CloneOf(template)
		query.Shard = uint32(index + 1)
		queries.Go(func() (err error) {
			responses[index], err = run(ctx, query)
			return err
		})
	}
	return responses, queries.Wait()
}
