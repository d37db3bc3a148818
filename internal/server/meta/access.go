package meta

import (
	"context"
	"slices"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
	"github.com/blindfs/blindfs/internal/server/meta/cluster"
	"github.com/blindfs/blindfs/internal/server/meta/content"
)

const (
	// maxStepChanges is the number of entries of the access log that one step reads.
	maxStepChanges = 1024
	// maxStepVolumes is the number of frozen volumes that one step reads.
	maxStepVolumes = 64
)

// isAccessApplied reports whether every shard has committed the fences of the access log through version.
func (s *Server) isAccessApplied(ctx context.Context, version uint64) bool {
	responsesByShard, err := s.queryAllShards(ctx, &wire.ShardQuery{}, s.queryShard)
	return err == nil && !slices.ContainsFunc(responsesByShard, func(response *wire.ShardQueryResponse) bool { return response.AccessVersion < version })
}

func (l *shardLeader) listAccessChanges(cursor content.AccessCursor) ([]*wire.AccessChange, error) {
	version, err := readLocal(l.group, cursor.Get)
	if err != nil {
		return nil, err
	}
	return readLocal(l.server.node.Group(format.ClusterGroup), func(reader kv.Reader) []*wire.AccessChange {
		return cluster.ListAccessChanges(reader, version, maxStepChanges)
	})
}

// followAccess fences the volumes that have started a key epoch or were deleted.
func (l *shardLeader) followAccess(ctx context.Context) (bool, error) {
	changes, err := l.listAccessChanges(content.FenceCursor)
	if err != nil || len(changes) == 0 {
		return false, err
	}
	for _, change := range changes {
		change.Principals, change.Devices = nil, nil
	}
	return true, l.proposeFences(ctx, changes)
}
