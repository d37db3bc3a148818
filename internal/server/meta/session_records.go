package meta

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"math"

	"golang.org/x/sync/errgroup"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
	"github.com/blindfs/blindfs/internal/server/meta/cluster"
	"github.com/blindfs/blindfs/internal/server/meta/content"
	"github.com/blindfs/blindfs/internal/server/meta/lock"
	"github.com/blindfs/blindfs/internal/server/meta/namespace"
	"github.com/blindfs/blindfs/internal/server/meta/routing"
)

// findSessionRecords implements cluster.Config.FindSessionRecords.
func (s *Server) findSessionRecords(ctx context.Context, volume uint64, sessions []uint64) (map[uint64][]uint64, error) {
	responses := make([]*wire.SessionRecordQuery, s.router.GetShardCount())
	var queries errgroup.Group
	for index := range responses {
		queries.Go(func() (err error) {
			query := &wire.SessionRecordQuery{Shard: uint32(index + 1), Volume: volume, Sessions: sessions}
			responses[index], err = routing.Call(ctx, s.router, query.Shard, wire.FindSessionRecords, query)
			return err
		})
	}
	if err := queries.Wait(); err != nil {
		return nil, err
	}
	volumesBySession := map[uint64][]uint64{}
	for _, response := range responses {
		for index, id := range response.Sessions {
			found := volume
			if index < len(response.Volumes) {
				found = response.Volumes[index]
			}
			volumesBySession[id] = append(volumesBySession[id], found)
		}
	}
	return volumesBySession, nil
}

func (s *Server) handleFindSessionRecords(ctx context.Context, caller rpc.Peer, query *wire.SessionRecordQuery) (*wire.SessionRecordQuery, error) {
	if err := s.router.CheckCaller(caller); err != nil {
		return nil, err
	}
	target, err := s.parseShard(ctx, query.Shard)
	if err != nil {
		return nil, err
	}
	if err := s.dropLostQuotaReservations(ctx, target, query); err != nil {
		return nil, err
	}
	return readSessionRecords(ctx, target, query, lock.GetSessionPrefix, content.GetPinPrefix, namespace.GetHoldPrefix)
}

// dropLostQuotaReservations deletes the reservations that the sessions of query have in volumes that they have lost.
// The gate refuses their release. Unlike a lock, a reservation can end without its session, because no commit there follows.
func (s *Server) dropLostQuotaReservations(ctx context.Context, target *shard, query *wire.SessionRecordQuery) error {
	found, err := readSessionRecords(ctx, target, query, content.MakeQuotaReservationKey)
	if err != nil || len(found.Sessions) == 0 {
		return err
	}
	var commands []*wire.ReserveQuotaCommand
	err = s.node.Group(format.ClusterGroup).Read(ctx, func(reader kv.Reader) error {
		for index, id := range found.Sessions {
			if volume := found.Volumes[index]; cluster.HasLostVolume(reader, id, []uint64{volume}) {
				commands = append(commands, &wire.ReserveQuotaCommand{Request: &wire.ReserveQuotaRequest{Volume: volume}, RemovedSession: id})
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	var proposals errgroup.Group
	for _, command := range commands {
		proposals.Go(func() error {
			_, err := proposeCommand[wire.Empty](ctx, target, kindReserveQuota, command)
			return err
		})
	}
	return proposals.Wait()
}

// readSessionRecords returns a session and a volume for each of the prefixes of query that has a record.
func readSessionRecords(ctx context.Context, target *shard, query *wire.SessionRecordQuery, encoders ...prefixEncoder) (*wire.SessionRecordQuery, error) {
	return serveRead(ctx, target, query, func(reader kv.Reader, query *wire.SessionRecordQuery) (*wire.SessionRecordQuery, error) {
		found := &wire.SessionRecordQuery{}
		for _, id := range query.Sessions {
			for _, getPrefix := range encoders {
				for _, volume := range listRecordVolumes(reader, getPrefix, id, query.Volume, cmp.Or(query.Volume, math.MaxUint64)) {
					found.Sessions, found.Volumes = append(found.Sessions, id), append(found.Volumes, volume)
				}
			}
		}
		return found, nil
	})
}

// prefixEncoder returns the prefix of a session's records in a volume, whose ID ends it.
type prefixEncoder func(sessionID uint64, volume format.VolumeID) []byte

// listRecordVolumes returns the volumes from first through last in which a session has a record. It reads one key of each.
func listRecordVolumes(reader kv.Reader, getPrefix prefixEncoder, sessionID, first, last uint64) (volumes []uint64) {
	const volumeIDSize = 8
	lastPrefix := getPrefix(sessionID, format.VolumeID(last))
	for lower, upper := getPrefix(sessionID, format.VolumeID(first)), kv.GetPrefixEnd(lastPrefix); !bytes.Equal(lower, upper); {
		next := upper
		reader.Scan(lower, upper, func(key, _ []byte) bool {
			volumes, next = append(volumes, binary.BigEndian.Uint64(key[len(lastPrefix)-volumeIDSize:])), kv.GetPrefixEnd(key[:len(lastPrefix)])
			return false
		})
		lower = next
	}
	return volumes
}
