package meta

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
	"github.com/blindfs/blindfs/internal/server/meta/cluster"
	"github.com/blindfs/blindfs/internal/server/meta/namespace"
	"github.com/blindfs/blindfs/internal/server/meta/snapshot"
)

const (
	// minFreezeTimeout is the time after which a shard ends a freeze by itself, unless it has done so within thawLifetime.
	minFreezeTimeout   = time.Second
	maxFreezeDoublings = 2
	thawLifetime       = 30 * time.Second
)

func (s *Server) handleStepSnapshot(ctx context.Context, caller rpc.Peer, step *wire.SnapshotStep) (*wire.SnapshotStepResponse, error) {
	if err := s.router.CheckCaller(caller); err != nil {
		return nil, err
	}
	target, err := s.parseShard(ctx, step.Shard)
	if err != nil {
		return nil, err
	}
	if step.Action == wire.SnapshotStep_PROBE {
		return &wire.SnapshotStepResponse{}, target.group.AwaitLeader(ctx)
	}
	return proposeCommand[wire.SnapshotStepResponse](ctx, target, kindStepSnapshot, step)
}

func (s *Server) handleListChangedKeys(ctx context.Context, _ rpc.Peer, request *wire.ListChangedKeysRequest) (*wire.ListChangedKeysResponse, error) {
	target, err := s.parseShard(ctx, request.Shard)
	if err != nil {
		return nil, err
	}
	response, err := serveRead(ctx, target, request, namespace.ListChangedKeys)
	if !errors.Is(err, errcode.FileDeleted) || target.Index <= target.ShardCount || target.getRecoveryNumber() == 0 {
		return response, err
	}
	// On FileDeleted, the client takes the shard to be newer than the base, and omits its changes.
	return nil, cmp.Or(s.node.Group(format.ClusterGroup).Read(ctx, func(reader kv.Reader) error {
		if cluster.IsShardNewerThanSnapshot(reader, target.Index, request.Volume, request.BaseSnapshot) {
			return nil
		}
		return errcode.New(errcode.DataMissing, "shard %d may have lost a snapshot in a forced rejoin; start from a newer one: %v", target.Index, err)
	}), err)
}

// thawVolumes ends the freezes whose coordinator has failed or is slow. Their snapshots are never published.
func (l *shardLeader) thawVolumes(ctx context.Context) (bool, error) {
	volumes, err := readLocal(l.group, func(reader kv.Reader) map[uint64]uint64 { return snapshot.ListFrozen(reader, maxStepVolumes) })
	if err != nil {
		return false, err
	}
	maps.DeleteFunc(l.freezeTimes, func(id uint64, _ time.Time) bool { return volumes[id] == 0 })
	for id, volume := range volumes {
		if start, isKnown := l.freezeTimes[id]; !isKnown {
			l.freezeTimes[id] = time.Now()
		} else if time.Since(start) >= l.getFreezeTimeout() {
			if err := l.proposeStep(ctx, kindStepSnapshot, &wire.SnapshotStep{Volume: volume, Id: id, Action: wire.SnapshotStep_THAW}); err != nil {
				return false, err
			}
			l.thawTimes = append(l.thawTimes, time.Now())
		}
	}
	return false, nil
}

// getFreezeTimeout doubles with each recent thaw. Behind a slow link between metadata servers, every attempt would otherwise
// block the volume's changes and then fail.
func (l *shardLeader) getFreezeTimeout() time.Duration {
	l.thawTimes = slices.DeleteFunc(l.thawTimes, func(thawTime time.Time) bool { return time.Since(thawTime) > thawLifetime })
	return minFreezeTimeout << min(len(l.thawTimes), maxFreezeDoublings)
}

// countSnapshotBlocks sums content.GetSnapshotBlocks over the shards. After an error, the sum lacks some.
func (s *Server) countSnapshotBlocks(ctx context.Context, volume uint64) (total uint64, err error) {
	responsesByShard, err := s.queryAllShards(ctx, &wire.ShardQuery{SnapshotVolume: &volume}, s.queryShard)
	for _, response := range responsesByShard {
		total += response.GetSnapshotBlocks()
	}
	return total, err
}
