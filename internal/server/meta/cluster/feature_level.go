package cluster

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/blindfs/blindfs/internal/base/periodic"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/placement"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/consensus"
	"github.com/blindfs/blindfs/internal/server/kv"
)

// FeatureGate tells a metadata server which commands all replicas can apply. It is for proposers: a state
// machine must not consult it, because replicas learn of a new level at different times.
type FeatureGate struct {
	group *consensus.Group
	// placementMap is the map decoded last.
	placementMap atomic.Pointer[wire.PlacementMap]
}

// NewFeatureGate returns a gate that reads node's replica of the cluster group.
func NewFeatureGate(node *consensus.Node) *FeatureGate {
	return &FeatureGate{group: node.Group(format.ClusterGroup)}
}

// HasLevel reports whether every metadata server supports level. It reads the local replica, so it can
// turn true late. Once true, it costs one atomic load.
func (g *FeatureGate) HasLevel(level uint32) bool {
	if g.getCachedLevel() < level {
		_ = g.group.ReadLocal(g.refreshCache) // A failure stops the node.
	}
	return g.getCachedLevel() >= level
}

// HasLevelWithoutWaiting is HasLevel for an executor. It reads the replica only from memory.
func (g *FeatureGate) HasLevelWithoutWaiting(level uint32) bool {
	if g.getCachedLevel() < level {
		_ = g.group.TryReadLocal(g.refreshCache) // The server also polls HasLevel.
	}
	return g.getCachedLevel() >= level
}

// RequireLevel is the linearizable form of HasLevel. It fails with UnsupportedVersion.
func (g *FeatureGate) RequireLevel(ctx context.Context, level uint32) error {
	if g.HasLevel(level) {
		return nil
	}
	if err := g.group.Read(ctx, g.refreshCache); err != nil || g.getCachedLevel() >= level {
		return err
	}
	return errcode.New(errcode.UnsupportedVersion, "the request needs feature level %d, but the cluster is at level %d; upgrade every metadata server", level, g.getCachedLevel())
}

// CheckMinLevel fails with Unavailable while the local placement map is that of a release below format.MinFeatureLevel.
// A server of such a release could still apply the log, so this one serves no client and runs no background task.
func (g *FeatureGate) CheckMinLevel() error {
	if g.HasLevel(format.MinFeatureLevel) || g.placementMap.Load() == nil {
		return nil
	}
	return errcode.New(errcode.Unavailable, "the cluster is below feature level %d, and serves once every metadata server runs this release", format.MinFeatureLevel)
}

// LoadPlacement returns the map of the local replica or a later one, or nil before the first. The caller must not modify it.
func (g *FeatureGate) LoadPlacement() (*wire.PlacementMap, error) {
	err := g.group.ReadLocal(g.refreshCache)
	return g.placementMap.Load(), err
}

func (g *FeatureGate) getCachedLevel() uint32 { return g.placementMap.Load().GetMetaFeatureLevel() }

func (g *FeatureGate) refreshCache(reader kv.Reader) error {
	for cached := g.placementMap.Load(); cached.GetEpoch() < GetPlacementEpoch(reader); cached = g.placementMap.Load() {
		g.placementMap.CompareAndSwap(cached, updatePlacementCopy(reader, cached))
	}
	return nil
}

// raiseMetaFeatureLevel polls the members until the map records this server's level. The levels are
// fields of the map because replicas of every release store those, known or not, and all nodes follow it.
func (s *service) raiseMetaFeatureLevel(ctx context.Context) {
	gate := NewFeatureGate(s.node)
	areKeysRetired := false
	for range periodic.Ticks(ctx, s.config.TickInterval) {
		// A recovery and a leader of level 2 raise the level without retiring the keys first.
		areKeysRetired = areKeysRetired || gate.HasLevel(format.MinFeatureLevel) && s.retireRestoredKeys(ctx) == nil
		if areKeysRetired && gate.HasLevel(format.CurrentFeatureLevel) {
			return
		}
		level, err := s.queryMetaFeatureLevel(ctx)
		// The keys are retired first, because the cluster serves as soon as it has format.MinFeatureLevel.
		if err != nil || level < format.MinFeatureLevel || gate.HasLevel(level) || s.retireRestoredKeys(ctx) != nil {
			continue
		}
		err = s.updatePlacement(ctx, rpc.NoMutation, func(next *wire.PlacementMap) (bool, error) {
			previous := next.MetaFeatureLevel
			next.MetaFeatureLevel, next.FeatureLevel = level, max(next.FeatureLevel, format.MinFeatureLevel)
			return level > previous, nil
		})
		if err == nil {
			s.config.Logger.Info("every metadata server is upgraded", "feature_level", level)
		}
	}
}

// queryMetaFeatureLevel returns the lowest level of the members that answer, and the errors of the others.
func (s *service) queryMetaFeatureLevel(ctx context.Context) (uint32, error) {
	ctx, cancel := context.WithTimeout(ctx, s.config.StatusTimeout)
	defer cancel()
	members := s.node.GetMembers()
	levels, failures := slices.Repeat([]uint32{format.CurrentFeatureLevel}, len(members)), make([]error, len(members))
	var calls sync.WaitGroup
	for index, member := range members {
		calls.Go(func() {
			var report *wire.ConsensusStatus
			if report, failures[index] = wire.GetConsensusStatus.Call(ctx, s.config.Pool, member.Address, &wire.Empty{}); report != nil {
				levels[index] = report.FeatureLevel
			}
		})
	}
	calls.Wait()
	return min(slices.Min(levels), *cmp.Or(s.config.MaxFeatureLevel, new(uint32(format.CurrentFeatureLevel)))), errors.Join(failures...)
}

// raiseFeatureLevel records the level that all servers support. It leaves out a storage server that is
// down and holds no group: that one may never return, and is refused if it returns with a lower level.
func raiseFeatureLevel(placementMap *wire.PlacementMap, heartbeats map[string]heartbeat) (changed bool) {
	level := placementMap.MetaFeatureLevel
	for index, server := range placementMap.Servers {
		if level <= placementMap.FeatureLevel {
			break
		}
		isHolder := func(group *wire.PlacementGroup) bool {
			return slices.Contains(placement.ListHolders(group), uint32(index))
		}
		if !server.Down || slices.ContainsFunc(placementMap.Groups, isHolder) {
			level = min(level, max(heartbeats[server.Name].featureLevel, format.MinFeatureLevel))
		}
	}
	if changed = level > placementMap.FeatureLevel; changed {
		placementMap.FeatureLevel = level
	}
	return changed
}
