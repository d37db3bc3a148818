package cluster

// The leader of the cluster group takes the shards through the steps of package snapshot. Safety rests on the
// checks of the shards and the catalog, so a deposed leader may keep sending.

import (
	"context"
	"errors"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/blindfs/blindfs/internal/base/periodic"
	"github.com/blindfs/blindfs/internal/base/timing"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
	"github.com/blindfs/blindfs/internal/server/meta/routing"
)

const (
	// creationTimeout is the age at which a snapshot that is not published is discarded, unless the leader is still creating it.
	creationTimeout = timing.CallTimeout / 3
	// creationAttemptTimeout is a call's default timeout, because an attempt takes four commits in a row, however slow the disks are.
	creationAttemptTimeout = timing.CallTimeout
	// freezeWaitTimeout limits the probe and the freeze.
	freezeWaitTimeout = timing.CallTimeout / 3
	// maxSnapshotJobs is the number of scheduled creations, and of drops, that run at once.
	maxSnapshotJobs = 8
	// creationLockCount is the number of locks over which volumes are spread.
	creationLockCount = 64
)

func (s *service) handleCreateSnapshot(ctx context.Context, origin *rpc.Mutation, peer rpc.Peer, request *wire.CreateSnapshotRequest) (*wire.SnapshotInfo, error) {
	if request.Session != 0 {
		return s.createSnapshot(ctx, origin, peer.Name, &wire.PendingSnapshot{Volume: request.Volume, Info: &wire.SnapshotInfo{Token: request.Token}, Session: request.Session})
	}
	if err := validateName("snapshot name", request.Name); err != nil {
		return nil, err
	}
	if strings.ContainsAny(request.Name, ":/") || request.Name[0] == '.' {
		return nil, errcode.New(errcode.InvalidArgument, "snapshot name %q contains ':' or '/', or starts with '.'", request.Name)
	}
	info := &wire.SnapshotInfo{Name: request.Name, Token: request.Token}
	if !peer.IsMember && s.features.HasLevel(format.FeatureLevel3) {
		info.CreatedBy = peer.Name
	}
	return s.createSnapshot(ctx, origin, peer.Name, &wire.PendingSnapshot{Volume: request.Volume, Info: info})
}

// createSnapshot makes one attempt. If that fails with a transient error, the caller makes the next.
func (s *service) createSnapshot(ctx context.Context, origin *rpc.Mutation, caller string, pending *wire.PendingSnapshot) (*wire.SnapshotInfo, error) {
	volume := pending.Volume
	lockCtx, cancelLockWait := context.WithTimeout(ctx, creationAttemptTimeout)
	defer cancelLockWait()
	// A later freeze of the same volume would end this one.
	select {
	case s.creationLocks[volume%creationLockCount] <- struct{}{}:
		defer func() { <-s.creationLocks[volume%creationLockCount] }()
	case <-lockCtx.Done():
		return nil, errcode.New(errcode.Overloaded, "other snapshots are being created")
	}
	ctx, cancel := context.WithTimeout(ctx, creationAttemptTimeout)
	defer cancel()
	shardCount := s.config.Router.GetShardCount()
	pending.Info.ShardCount = shardCount
	// A creation takes effect with its publication.
	info, err := s.proposeSnapshotCommand(ctx, rpc.NoMutation, caller, &wire.SnapshotCommand{Command: &wire.SnapshotCommand_Begin{Begin: pending}})
	var freezeTimeNs int64
	if err == nil {
		s.activeSnapshotIDs[volume%creationLockCount].Store(info.Id)
		defer s.activeSnapshotIDs[volume%creationLockCount].Store(0)
		freezeTimeNs, err = s.cutSnapshot(ctx, volume, info.Id, shardCount)
	}
	if err == nil && pending.Session == 0 {
		command := &wire.SnapshotCommand{Command: &wire.SnapshotCommand_Publish{Publish: info.Id}, FreezeTimeNs: freezeTimeNs}
		info, err = s.proposeSnapshotCommand(ctx, origin, caller, command)
	} else if err == nil {
		info.TimeNs = freezeTimeNs
	}
	if err != nil && ctx.Err() != nil {
		return nil, errcode.New(errcode.Unavailable, "create a snapshot of volume %016x: %v", volume, err)
	}
	return info, err
}

// cutSnapshot returns a time between the last freeze and the first cut, at which the volume had exactly the snapshot's contents.
func (s *service) cutSnapshot(ctx context.Context, volume, id uint64, shardCount uint32) (freezeTimeNs int64, err error) {
	freezeCtx, cancel := context.WithTimeout(ctx, freezeWaitTimeout)
	defer cancel()
	// The probe keeps a shard without a leader from freezing the others.
	for _, action := range []wire.SnapshotStep_Action{wire.SnapshotStep_PROBE, wire.SnapshotStep_FREEZE, wire.SnapshotStep_CUT} {
		stepCtx := freezeCtx
		if action == wire.SnapshotStep_CUT {
			stepCtx, freezeTimeNs = ctx, s.config.WallClock().UnixNano()
		}
		if _, err := s.stepShards(stepCtx, volume, id, action); err != nil {
			_ = s.proposeDiscard(ctx, id) // Otherwise it is discarded after creationTimeout.
			if errors.Is(err, errcode.Conflict) {
				err = errcode.New(errcode.Unavailable, "a shard ended its freeze before the cut of snapshot %d", id)
			} else if stepCtx.Err() != nil {
				err = errcode.New(errcode.Unavailable, "step %v of snapshot %d: %v", action, id, err)
			}
			return 0, err
		}
	}
	// A deposed coordinator may not know of an added shard that already has files.
	placementMap, err := s.readPlacement(ctx)
	if err == nil && s.countOpenShards(placementMap) > shardCount {
		_ = s.proposeDiscard(ctx, id)
		err = errcode.New(errcode.Unavailable, "a shard was added during the cut of snapshot %d", id)
	}
	return freezeTimeNs, err
}

func (s *service) proposeDiscard(ctx context.Context, id uint64) error {
	_, err := s.proposeSnapshotCommand(ctx, rpc.NoMutation, "", &wire.SnapshotCommand{Command: &wire.SnapshotCommand_Discard{Discard: id}})
	return err
}

// stepShards applies one step in all shards in parallel.
func (s *service) stepShards(ctx context.Context, volume, id uint64, action wire.SnapshotStep_Action) (more bool, err error) {
	responses := make([]*wire.SnapshotStepResponse, s.config.Router.GetShardCount())
	var calls errgroup.Group
	for index := range uint32(len(responses)) {
		calls.Go(func() (err error) {
			responses[index], err = routing.Call(ctx, s.config.Router, index+1, wire.StepSnapshot, &wire.SnapshotStep{Shard: index + 1, Volume: volume, Id: id, Action: action})
			return err
		})
	}
	err = calls.Wait()
	for _, response := range responses {
		more = more || response.GetMore()
	}
	return more, err
}

// snapshotJob is a bounded amount of the leader's background work.
type snapshotJob func(context.Context) error

// runSnapshotJobs runs the jobs that list finds, in batches, until the term ends. After an empty or failed batch
// it waits for the next tick.
func (s *service) runSnapshotJobs(ctx context.Context, list func(kv.Reader) []snapshotJob) {
	for range periodic.Ticks(ctx, s.config.TickInterval) {
		for more := s.features.CheckMinLevel() == nil; more; {
			var jobs []snapshotJob
			_ = s.group.ReadLocal(func(reader kv.Reader) error { // A failure stops the node.
				jobs = list(reader)
				return nil
			})
			var batch errgroup.Group
			for _, job := range jobs {
				batch.Go(func() error { return job(ctx) })
			}
			err := batch.Wait()
			if err != nil && ctx.Err() == nil {
				s.config.Logger.Warn("cluster leader job failed", "error", err)
			}
			more = err == nil && len(jobs) > 0
		}
	}
}

// listDueDrops returns a job for each of the oldest snapshots that are discarded or have expired.
func (s *service) listDueDrops(reader kv.Reader) (jobs []snapshotJob) {
	scanPrefix(reader, []byte{prefixPendingSnapshot}, nil, func(_, value []byte) bool {
		if pending := wire.DecodeStored[wire.PendingSnapshot](value); pending.Discarded {
			// A failback at feature level 3 can have left two records with one ID, of which the other may have a hold.
			if id := pending.Info.Id; !format.IsHiddenSnapshot(id) && containsSnapshot(listSnapshots(reader, pending.Volume), id) {
				jobs = append(jobs, func(ctx context.Context) error { return s.proposeForget(ctx, id) })
			} else {
				jobs = append(jobs, func(ctx context.Context) error { return s.dropBatch(ctx, pending) })
			}
		} else if s.hasExpired(reader, pending) {
			jobs = append(jobs, func(ctx context.Context) error { return s.proposeDiscard(ctx, pending.Info.Id) })
		}
		return len(jobs) < maxSnapshotJobs
	})
	return jobs
}

// hasExpired reports whether the session of a temporary snapshot has ended, or the creation of another has timed out.
func (s *service) hasExpired(reader kv.Reader, pending *wire.PendingSnapshot) bool {
	if pending.Session != 0 {
		return reader.Get(encodeIDKey(prefixSession, pending.Session)) == nil
	}
	isActive := s.activeSnapshotIDs[pending.Volume%creationLockCount].Load() == pending.Info.Id
	return !isActive && s.config.WallClock().Sub(time.Unix(0, pending.Info.TimeNs)).Abs() > creationTimeout
}

func (s *service) dropBatch(ctx context.Context, pending *wire.PendingSnapshot) error {
	ctx, cancel := context.WithTimeout(ctx, creationTimeout)
	defer cancel()
	more, err := s.stepShards(ctx, pending.Volume, pending.Info.Id, wire.SnapshotStep_DROP)
	if err == nil && !more {
		err = s.proposeForget(ctx, pending.Info.Id)
	}
	return err
}

func (s *service) proposeForget(ctx context.Context, id uint64) error {
	_, err := s.proposeSnapshotCommand(ctx, rpc.NoMutation, "", &wire.SnapshotCommand{Command: &wire.SnapshotCommand_Forget{Forget: id}})
	return err
}
