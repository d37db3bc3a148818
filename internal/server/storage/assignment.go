package storage

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/metaclient"
	"github.com/blindfs/blindfs/internal/protocol/placement"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/storage/fragment"
)

// role is a server's part in a placement group.
type role uint8

const (
	roleNone role = iota
	// rolePrevious serves reads and applies deletions while the group moves away.
	rolePrevious
	roleServing
)

// assignment is a placement map seen from this server. It is immutable.
type assignment struct {
	*wire.PlacementMap
	// shardCount is the number of initial shards, and followers has one element for each shard.
	shardCount uint32
	followers  []*follower
	self       uint32 // the index in Servers; out of range until the server is registered
	roles      []role // by group
	heldGroups []uint32
}

func newAssignment(placementMap *wire.PlacementMap, shardCount uint32, name string) *assignment {
	a := &assignment{PlacementMap: placementMap, shardCount: shardCount, roles: make([]role, len(placementMap.Groups))}
	a.self, _ = placement.FindServer(placementMap, name)
	for index, group := range a.Groups {
		switch {
		case slices.Contains(group.Servers, a.self):
			a.roles[index] = roleServing
		case slices.Contains(group.PreviousServers, a.self):
			a.roles[index] = rolePrevious
		default:
			continue
		}
		a.heldGroups = append(a.heldGroups, uint32(index))
	}
	return a
}

// isLarge accepts a nil assignment.
func (a *assignment) isLarge() bool { return a != nil && len(a.Servers) >= wire.LargeStorageCount }

// parseRange validates a range and computes its placement group.
func (a *assignment) parseRange(encoded *wire.FragmentRange) (fragment.Range, error) {
	file, err := format.ParseID[format.FileID](encoded.GetFile())
	if err != nil {
		return fragment.Range{}, fmt.Errorf("file of a fragment range: %w", err)
	}
	writeID, err := format.ParseID[format.WriteID](encoded.GetWriteId())
	if err != nil {
		return fragment.Range{}, fmt.Errorf("write_id of a fragment range: %w", err)
	}
	parsed := fragment.Range{
		Group:      format.GetPlacementGroup(file, encoded.FirstBlock, uint32(len(a.Groups))),
		Volume:     format.VolumeID(encoded.Volume),
		File:       file,
		WriteID:    writeID,
		FirstBlock: encoded.FirstBlock,
		BlockCount: encoded.BlockCount,
	}
	if parsed.Volume == 0 || writeID == (format.WriteID{}) {
		return fragment.Range{}, errcode.New(errcode.InvalidArgument, "fragment range has volume %d and write_id %s, expected neither to be 0", parsed.Volume, writeID)
	}
	return parsed, parsed.Validate()
}

// getRecoveryNumber returns the number of the cluster group's last recovery before this map, or 0.
func (a *assignment) getRecoveryNumber() uint64 { return a.Epoch / format.GetRecoveryBase(1) }

// findShard fails for a file ID that names a shard which is not open.
func (a *assignment) findShard(file format.FileID) (uint32, error) {
	shard := format.GetFileShard(file, a.shardCount)
	if int(shard) > len(a.followers) {
		return 0, errcode.New(errcode.Unavailable, "file %s belongs to shard %d, but placement map %d has %d shards", file, shard, a.Epoch, len(a.followers))
	}
	return shard, nil
}

func encodeRange(r fragment.Range) *wire.FragmentRange {
	return &wire.FragmentRange{Volume: uint64(r.Volume), File: r.File[:], WriteId: r.WriteID[:], FirstBlock: r.FirstBlock, BlockCount: r.BlockCount}
}

func (s *Server) installAssignment(ctx context.Context, next *assignment) error {
	if err := s.assignmentLock.Acquire(ctx, 1); err != nil {
		return errcode.New(errcode.Unavailable, "install the placement map: %v", err)
	}
	defer s.assignmentLock.Release(1)
	previous := s.assignment.Load()
	var saved feedCursors
	var stale []*follower
	isRecovered := previous != nil && previous.getRecoveryNumber() != next.getRecoveryNumber()
	switch {
	case previous == nil:
		saved = s.loadCursors()
	case isRecovered: // An added shard may be lost, and its number may belong to a new one.
		next.followers, stale = slices.Clone(previous.followers[:next.shardCount]), previous.followers[next.shardCount:]
	default:
		next.followers = slices.Clone(previous.followers)
	}
	for shard := uint32(len(next.followers)) + 1; shard <= next.shardCount+next.AddedShardCount; shard++ {
		added := newFollower(shard, saved)
		if previous != nil {
			// No reconciliation is due, so the feed of a new shard is read from its beginning.
			added.cursor.Store(0)
			added.markStarted()
		}
		next.followers = append(next.followers, added)
	}
	metaclient.ExpectStorageNames(s.pool, next.PlacementMap)
	s.store.SetGroups(next.heldGroups)
	// The followers must see a new group before its reconciliation can start.
	s.assignment.Store(next)
	s.groups.applyAssignment(next)
	for _, f := range stale {
		close(f.stopped)
	}
	if isRecovered {
		s.groups.markUnreconciled(next.heldGroups...)
	}
	if previous == nil {
		s.startConvergence()
	}
	return nil
}

// readTopology is linearizable. Groups has the cluster group and every shard, open or not.
func (s *Server) readTopology(ctx context.Context) (*wire.ClusterInfo, error) {
	request := &wire.GetClusterRequest{KnownEpoch: s.assignment.Load().Epoch, SupportsAddedShards: true}
	return callMeta(ctx, s, format.ClusterGroup, wire.GetCluster, request)
}

// checkShardsOpen fails if a shard that current does not open may have files, because a recovery may have lost its opening.
func (s *Server) checkShardsOpen(ctx context.Context, current *assignment) error {
	if current.getRecoveryNumber() == 0 {
		return nil
	}
	info, err := s.readTopology(ctx)
	if count := len(info.GetGroups()) - 1; err == nil && count > len(current.followers) {
		return errcode.New(errcode.Unavailable, "the cluster has %d shards, but placement map %d opens %d", count, current.Epoch, len(current.followers))
	}
	return err
}

// getAssignment returns the current assignment, after fetching the first if necessary.
func (s *Server) getAssignment(ctx context.Context) (*assignment, error) {
	if s.assignment.Load() == nil {
		ctx, cancel := context.WithTimeout(ctx, s.config.CallTimeout)
		defer cancel()
		if err := s.refreshAssignment(ctx); err != nil {
			return nil, err
		}
	}
	return s.assignment.Load(), nil
}

// dropGroups erases the groups that have moved away. It holds assignmentLock for each page, so a
// group that moves back loses nothing that this server acknowledges or reconciles under the new map.
// Damaged blocks and marked groups are offered instead, because the move may have ended without some blocks.
func (s *Server) dropGroups(ctx context.Context) error {
	isMarked, err := s.listMarkedGroups()
	if err != nil {
		return err
	}
	for _, group := range s.store.ListGroups() {
		if isMarked[group] {
			continue
		}
		for after, more := (*fragment.Key)(nil), true; more; more = after != nil {
			if after, err = s.dropPage(ctx, group, after); err != nil {
				return err
			}
		}
	}
	for group := range isMarked {
		if s.assignment.Load().hasMovedAway(group) {
			err = errors.Join(err, s.offerGroup(ctx, group))
		}
	}
	return err
}

// dropPage returns the key to continue after, or nil if there is nothing more to erase.
func (s *Server) dropPage(ctx context.Context, group uint32, after *fragment.Key) (*fragment.Key, error) {
	if err := s.assignmentLock.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer s.assignmentLock.Release(1)
	if !s.assignment.Load().hasMovedAway(group) {
		return nil, nil
	}
	infos, err := s.store.ListGroup(group, after, pageSize)
	if err != nil || len(infos) == 0 {
		return nil, err
	}
	changes := make([]fragment.Change, len(infos))
	for index, info := range infos {
		changes[index] = fragment.Change{Kind: fragment.Erase, Key: info.Key, Blocks: info.Live}
	}
	_, err = s.store.Apply(changes)
	return &infos[len(infos)-1].Key, err
}

// hasMovedAway reports whether other servers have taken over group entirely.
func (a *assignment) hasMovedAway(group uint32) bool {
	return int(group) < len(a.roles) && a.roles[group] == roleNone && len(a.Groups[group].Servers) > 0
}
