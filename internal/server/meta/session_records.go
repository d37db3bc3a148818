package meta

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
	"github.com/blindfs/blindfs/internal/server/meta/content"
	"github.com/blindfs/blindfs/internal/server/meta/lock"
	"github.com/blindfs/blindfs/internal/server/meta/namespace"
	"github.com/blindfs/blindfs/internal/server/meta/routing"
)

// findSessionRecords returns those of sessions that have a lock, pin or hold in volume, in any shard.
func (s *Server) findSessionRecords(ctx context.Context, volume uint64, sessions []uint64) ([]uint64, error) {
	sessionsByShard := make([][]uint64, s.router.GetShardCount())
	var queries errgroup.Group
	for index := range sessionsByShard {
		queries.Go(func() error {
			query := &wire.SessionRecordQuery{Shard: uint32(index + 1), Volume: volume, Sessions: sessions}
			found, err := routing.Call(ctx, s.router, query.Shard, wire.FindSessionRecords, query)
			sessionsByShard[index] = found.GetSessions()
			return err
		})
	}
	err := queries.Wait()
	return slices.Concat(sessionsByShard...), err
}

func (s *Server) handleFindSessionRecords(ctx context.Context, caller rpc.Peer, query *wire.SessionRecordQuery) (*wire.SessionRecordQuery, error) {
	if err := s.router.CheckCaller(caller); err != nil {
		return nil, err
	}
	target, err := s.parseShard(ctx, query.Shard)
	if err != nil {
		return nil, err
	}
	return serveRead(ctx, target, query, func(reader kv.Reader, query *wire.SessionRecordQuery) (*wire.SessionRecordQuery, error) {
		found, volume := &wire.SessionRecordQuery{}, format.VolumeID(query.Volume)
		for _, id := range query.Sessions {
			for _, prefix := range [][]byte{lock.GetSessionPrefix(id, volume), content.GetPinPrefix(id, volume), namespace.GetHoldPrefix(id, volume)} {
				reader.Scan(prefix, kv.GetPrefixEnd(prefix), func(_, _ []byte) bool {
					found.Sessions = append(found.Sessions, id)
					return false
				})
			}
		}
		return found, nil
	})
}
