package meta

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
	"github.com/blindfs/blindfs/internal/server/meta/content"
	"github.com/blindfs/blindfs/internal/server/meta/routing"
)

// readHistories linearizably sets the history of each of files, all shards in parallel.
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
	response, err := s.queryOtherShard(ctx, query)
	for position, history := range response.GetHistories() {
		files[position].History = history
	}
	return err
}

// queryOtherShard is queryShardLinearizably during a client's request to another shard.
func (s *Server) queryOtherShard(ctx context.Context, query *wire.ShardQuery) (*wire.ShardQueryResponse, error) {
	response, err := s.queryShardLinearizably(ctx, query)
	// A redirect would send the client to the servers of the wrong shard, and another replica may still reach the leader.
	if s.getShard(query.Shard).group.HasPermanentReplica() && errors.Is(err, errcode.Unavailable) || errors.Is(err, errcode.NotLeader) {
		return routing.Call(ctx, s.router, query.Shard, wire.QueryShard, query)
	}
	return response, err
}

// checkRecoveredFile follows a read of a file's current contents. Until the repair of a recovered shard has marked the
// incomplete files, it compares the file with its inode, which a client that has the file open does not read.
func (s *Server) checkRecoveredFile(ctx context.Context, target *shard, volume uint64, file []byte) error {
	if target.getRecoveryNumber() == 0 {
		return nil
	}
	key := content.FileKey{Volume: format.VolumeID(volume), File: format.FileID(file)}
	var isRepaired, isIncomplete bool
	err := target.group.ReadLocal(func(reader kv.Reader) error {
		isRepaired, isIncomplete = content.RepairCursor.Get(reader) > 0, content.IsMarkedIncomplete(reader, key)
		return nil
	})
	if err == nil && !isRepaired && !isIncomplete {
		isIncomplete, err = s.lacksMinContents(ctx, target, key)
	}
	if err == nil && isIncomplete {
		return content.NewIncompleteError(key.File)
	}
	return err
}

// recoveredCommitTimeout bounds checkRecoveredCommit, which has no request context. The client then repeats the commit.
const recoveredCommitTimeout = 10 * time.Second

// checkRecoveredCommit is checkRecoveredFile for a commit, whose client may have cached the file before the recovery.
func (s *Server) checkRecoveredCommit(target *shard, request *wire.CommitRequest) error {
	ctx, cancel := context.WithTimeout(s.lifetime, recoveredCommitTimeout)
	defer cancel()
	recoveryNumber := target.getRecoveryNumber()
	// The local state of a new leader can predate the recovery, and have the cursor of an earlier repair.
	err := target.group.Read(ctx, func(reader kv.Reader) error {
		if content.RepairCursor.Get(reader) > 0 {
			target.repairedRecoveryNumber.Store(recoveryNumber)
		}
		return nil
	})
	if err == nil {
		err = s.checkRecoveredFile(ctx, target, request.Volume, request.File)
	}
	if err != nil && ctx.Err() != nil {
		return errcode.New(errcode.Unavailable, "compare file %x with its inode after a recovery: %v", request.File, err)
	}
	return err
}

func (s *Server) lacksMinContents(ctx context.Context, target *shard, key content.FileKey) (isLacking bool, err error) {
	query := &wire.ShardQuery{Shard: format.GetVolumeShard(key.Volume, s.config.ShardCount), InodeKeys: [][]byte{key.Encode()}}
	response, err := s.queryOtherShard(ctx, query)
	if err != nil {
		return false, err
	}
	err = target.group.Read(ctx, func(reader kv.Reader) error {
		isLacking = content.IsMarkedIncomplete(reader, key) || content.LacksVersion(reader, key, response.MinContents[0])
		return nil
	})
	return isLacking, err
}
