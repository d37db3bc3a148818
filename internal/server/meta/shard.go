package meta

import (
	"context"
	"sync/atomic"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/server/consensus"
	"github.com/blindfs/blindfs/internal/server/kv"
	"github.com/blindfs/blindfs/internal/server/meta/combine"
	"github.com/blindfs/blindfs/internal/server/meta/content"
	"github.com/blindfs/blindfs/internal/server/meta/lock"
	"github.com/blindfs/blindfs/internal/server/meta/readlease"
	"github.com/blindfs/blindfs/internal/server/meta/reservation"
)

// shard is this server's part in a shard. If it has no replica, its group answers every request with a redirect.
type shard struct {
	content.Shard
	node   *consensus.Node
	group  *consensus.Group
	queues *combine.Coordinator
	leases *readlease.Keeper

	feedCache        *content.FeedCache
	lockWaiters      lock.WaitQueues
	lockReservations reservation.Table[content.FileKey]
	// commitReservations delays new freezes of the files whose direct commits a freeze has refused.
	commitReservations reservation.Table[content.FileKey]

	// repairedRecoveryNumber is that of the last recovery whose repair a commit has found complete, or 0.
	repairedRecoveryNumber atomic.Uint32
}

func (s *Server) getShardLayout(index uint32) content.Shard {
	return content.Shard{Index: index, ShardCount: s.config.ShardCount, PlacementGroupCount: s.config.PlacementGroupCount}
}

func (s *Server) addShard(group *consensus.Group) {
	if group.Index() == format.ClusterGroup {
		return
	}
	layout := s.getShardLayout(group.Index())
	added := &shard{
		Shard: layout, node: s.node, group: group, queues: combine.NewCoordinator(layout, group, s.config.Logger),
		feedCache: layout.NewFeedCache(maxCachedChanges / int(min(s.router.GetShardCount(), typicalReplicaCount))),
	}
	added.leases = added.newLeaseKeeper()
	s.shards[layout.Index] = added
	group.RunAsLeader(func(ctx context.Context) { s.signalFeedNews(ctx, added) })
	group.RunAsLeader(func(ctx context.Context) {
		defer added.queues.Reset()
		s.leadShard(ctx, added)
	})
}

func (s *Server) getShard(index uint32) *shard { return s.shards[s.node.Group(index).Index()] }

func (s *Server) getFileShard(file format.FileID) *shard {
	return s.getShard(format.GetFileShard(file, s.config.ShardCount))
}

// parseFileShard validates the volume and file fields of a request, and returns the file's shard.
func (s *Server) parseFileShard(volume uint64, file []byte) (*shard, error) {
	key, err := content.NewFileKey(volume, file)
	if err != nil {
		return nil, err
	}
	return s.getFileShard(key.File), nil
}

// parseShard validates the shard field of a request.
func (s *Server) parseShard(ctx context.Context, index uint32) (*shard, error) {
	if err := s.router.CheckShard(ctx, index); err != nil {
		return nil, err
	}
	return s.getShard(index), nil
}

// serveRead answers a request from a linearizable read of a shard.
func serveRead[Request, Response any](ctx context.Context, s *shard, request *Request,
	read func(kv.Reader, *Request) (*Response, error),
) (response *Response, err error) {
	err = s.group.Read(ctx, func(reader kv.Reader) (err error) {
		response, err = read(reader, request)
		return err
	})
	return response, err
}

// readLocal returns what read finds in this server's replica of a group. The replica can lag, so
// the caller may act only on facts that stay true.
func readLocal[Result any](group *consensus.Group, read func(kv.Reader) Result) (result Result, err error) {
	err = group.ReadLocal(func(reader kv.Reader) error {
		result = read(reader)
		return nil
	})
	return result, err
}

// proposeCommand replicates a command and returns its response, which is nil if it has none.
func proposeCommand[Response any](ctx context.Context, s *shard, kind commandKind, message rpc.Message) (*Response, error) {
	command, err := encodeCommand(kind, message)
	if err != nil {
		return nil, err
	}
	var response *Response
	err = s.leases.RunChange(ctx, func() (err error) {
		response, err = convertResult[Response](s.group.Propose(ctx, command))
		return err
	})
	return response, err
}

// convertResult converts what a proposal to a shardMachine returns.
func convertResult[Response any](result any, err error) (*Response, error) {
	if applyErr, failed := result.(error); failed && err == nil {
		err = applyErr
	}
	response, _ := result.(*Response)
	return response, err
}
