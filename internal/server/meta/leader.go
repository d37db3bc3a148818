package meta

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/blindfs/blindfs/internal/base/periodic"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/meta/content"
)

// Bounds on one step, which keep each Raft entry's apply time short.
const (
	maxStepFiles    = 32
	maxStepSessions = 256
	maxSweepFiles   = 8
)

// stepFunc does a bounded amount of background work, and reports whether more is due at once.
type stepFunc func(ctx context.Context) (more bool, err error)

// runSteps repeats step until ctx ends. A failed step is retried after the poll interval.
func (s *Server) runSteps(ctx context.Context, group uint32, name string, step stepFunc) {
	for range periodic.ImmediateTicks(ctx, s.config.PollInterval) {
		var err error
		for more := s.features.CheckMinLevel() == nil; more && err == nil && ctx.Err() == nil; {
			more, err = step(ctx)
		}
		if err != nil && ctx.Err() == nil && !errors.Is(err, errcode.NotLeader) && !errors.Is(err, errcode.Overloaded) {
			s.config.Logger.Warn("background step failed", "group", group, "task", name, "error", err)
		}
	}
}

// shardLeader runs a shard's background tasks during one term. Each task has its own goroutine, and
// each of the cursors belongs to one task.
type shardLeader struct {
	*shard
	server *Server

	// fencedEpoch is that of the last placement map whose moves the shard is known to enforce.
	fencedEpoch           uint64
	lockPass, cleanupPass sessionPass
	// creationCursors has the last settled creation of each session whose cleanup needs another step.
	creationCursors map[uint64]content.FileKey
	sweepCursor     content.FileKey
	feedSamples     []feedSample
	// freezeTimes has, by snapshot ID, when this leader first saw each freeze.
	freezeTimes map[uint64]time.Time
	// thawTimes has the times at which this leader has recently ended a freeze by itself.
	thawTimes []time.Time
	// auditCursor is nil between the passes of expireFileAudit, the last of which ended at auditExpiryTime.
	auditCursor     []byte
	auditExpiryTime time.Time
}

func (s *Server) leadShard(ctx context.Context, replica *shard) {
	leader := &shardLeader{shard: replica, server: s, freezeTimes: map[uint64]time.Time{}, creationCursors: map[uint64]content.FileKey{}}
	var tasks sync.WaitGroup
	startTask := func(name string, step stepFunc) {
		tasks.Go(func() { s.runSteps(ctx, replica.Index, name, step) })
	}
	tasks.Go(func() { replica.leases.Lead(ctx) })
	startTask("copy live sessions", leader.copyLiveSessions)
	startTask("fence placement", leader.fencePlacement)
	startTask("follow access log", leader.followAccess)
	startTask("purge volumes", leader.purgeVolumes)
	startTask("drop locks", leader.dropLocks)
	startTask("clean sessions", leader.cleanSessions)
	startTask("sweep files", leader.sweepFiles)
	startTask("expire file audit", leader.expireFileAudit)
	startTask("trim feed", leader.trimFeed)
	startTask("thaw volumes", leader.thawVolumes)
	startTask("enable stripe records", leader.enableStripeRecords)
	startTask("report recovery", leader.reportRecovery)
	startTask("repair shard", leader.repairShard)
	tasks.Wait()
}

func (l *shardLeader) proposeStep(ctx context.Context, kind commandKind, message rpc.Message) error {
	_, err := proposeCommand[wire.Empty](ctx, l.shard, kind, message)
	return err
}

// enableStripeRecords switches the shard in its log, so that all replicas change the encoding at the same entry.
func (l *shardLeader) enableStripeRecords(ctx context.Context) (bool, error) {
	isEnabled, err := readLocal(l.group, content.AreStripeRecordsEnabled)
	if err != nil || isEnabled {
		return false, err
	}
	return false, l.proposeStep(ctx, kindEnableStripeRecords, &wire.Empty{})
}

// fencePlacement copies the epochs of the groups that have moved. A map in which none has costs the shard nothing.
func (l *shardLeader) fencePlacement(ctx context.Context) (bool, error) {
	placementMap, err := l.server.features.LoadPlacement()
	if err != nil || placementMap.GetEpoch() <= l.fencedEpoch {
		return false, err
	}
	fenceEpoch, err := readLocal(l.group, content.GetFenceEpoch)
	if err != nil {
		return false, err
	}
	command, isPartial := &wire.FencePlacementCommand{MapEpoch: placementMap.Epoch}, placementMap.MetaFeatureLevel >= format.FeatureLevel3
	for index, group := range placementMap.Groups {
		if !isPartial {
			command.GroupEpochs = append(command.GroupEpochs, group.Epoch)
		} else if group.Epoch > fenceEpoch {
			command.Groups, command.GroupEpochs = append(command.Groups, uint32(index)), append(command.GroupEpochs, group.Epoch)
		}
	}
	if placementMap.Epoch > fenceEpoch && len(command.GroupEpochs) > 0 {
		if err := l.proposeStep(ctx, kindFencePlacement, command); err != nil {
			return false, err
		}
	}
	l.fencedEpoch = placementMap.Epoch
	return false, nil
}
