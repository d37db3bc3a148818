package cluster

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/blindfs/blindfs/internal/base/periodic"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
)

// leader is the unreplicated state of one term of leadership.
type leader struct {
	mutex sync.Mutex
	// serviceTime is the part of the term in which this server could receive renewals.
	serviceTime      time.Duration
	sessions         map[uint64]*sessionLease
	highestSessionID uint64
	heartbeats       map[string]heartbeat
	// retirementTimes holds, by server index, when this leader first saw the server retired.
	retirementTimes map[int]time.Time
	// capacityChangeTimes holds, by server index, the service time since which the server reports a lower capacity.
	capacityChangeTimes map[int]time.Duration
	// plannedEpoch is the epoch of the last map for which no move could start or end.
	plannedEpoch uint64
	// inheritedServiceTime is the replicated service time at the start of the term.
	inheritedServiceTime time.Duration
	// inheritedDowntimes were stored when the term began, and recordedDowntimes are stored now.
	inheritedDowntimes, recordedDowntimes []uint32

	term             uint64
	inheritsSessions bool
	// silenceRecording admits one recordSilences at a time, and guards recordedSilences.
	silenceRecording *semaphore.Weighted
	// recordedSilences has the stored seconds by session ID. It is nil after a proposal with an unknown outcome.
	recordedSilences map[uint64]uint32
	// isShortTermRecorded is the stored wire.SessionSilences.IsTermShort, and followsShortTerm its value when the term began.
	isShortTermRecorded, followsShortTerm bool
}

// getLeader returns the state of the current term, or an error that makes the caller resend.
func (s *service) getLeader() (*leader, error) {
	if err := s.group.CheckLeader(); err != nil {
		return nil, err
	}
	if current := s.leader.Load(); current != nil {
		return current, nil
	}
	return nil, errcode.New(errcode.Unavailable, "the leader of the cluster group is starting its term")
}

// runLeader expires sessions and maintains the placement map until the term ends.
func (s *service) runLeader(ctx context.Context) {
	current := &leader{sessions: map[uint64]*sessionLease{}, heartbeats: map[string]heartbeat{}, retirementTimes: map[int]time.Time{}}
	current.capacityChangeTimes = map[int]time.Duration{}
	current.term, _ = s.group.Leadership()
	current.silenceRecording = semaphore.NewWeighted(1)
	_ = s.group.ReadLocal(func(reader kv.Reader) error { // A failure stops the node.
		s.inheritSessions(reader, current)
		current.inheritedServiceTime = GetServiceTime(reader)
		current.inheritedDowntimes = loadDowntimes(reader)
		current.recordedDowntimes = current.inheritedDowntimes
		return nil
	})
	s.leader.Store(current)
	defer s.leader.CompareAndSwap(current, nil)

	previous := time.Now()
	for now := range periodic.ImmediateTicks(ctx, s.config.TickInterval) {
		if err := s.runTick(ctx, current, min(now.Sub(previous), 2*s.config.TickInterval)); err != nil && ctx.Err() == nil {
			s.config.Logger.Warn("cluster leader tick failed", "error", err)
		}
		previous = now
	}
}

func (s *service) runTick(ctx context.Context, current *leader, elapsed time.Duration) error {
	var epoch uint64
	// The read blocks unless a quorum confirms this leader.
	err := s.group.Read(ctx, func(reader kv.Reader) error {
		epoch = GetPlacementEpoch(reader)
		current.mutex.Lock()
		defer current.mutex.Unlock()
		current.serviceTime += elapsed
		current.trackNewSessions(reader)
		return nil
	})
	if err != nil {
		return err
	}
	if epoch == 0 {
		return s.createPlacement(ctx)
	}
	if err := s.features.CheckMinLevel(); err != nil {
		return err
	}
	if err := s.recordServiceTime(ctx); err != nil {
		return err
	}
	if err := s.startSessionLog(ctx); err != nil {
		return err
	}
	if err := s.expireSessions(ctx, current); err != nil {
		return err
	}
	if err := s.recordSilences(ctx, current, nil); err != nil {
		return err
	}
	if err := s.maintainPlacement(ctx, current); err != nil {
		return err
	}
	return s.recordDowntimes(ctx, current)
}

func (s *service) createPlacement(ctx context.Context) error {
	queryContext, cancel := context.WithTimeout(ctx, s.config.TickInterval)
	defer cancel()
	level, _ := s.queryMetaFeatureLevel(queryContext) // A member that has not started yet does not hold a new cluster back.
	placementMap := &wire.PlacementMap{Epoch: 1, ClusterId: s.node.GetClusterID(), MetaFeatureLevel: level, FeatureLevel: level}
	for range s.config.PlacementGroupCount {
		placementMap.Groups = append(placementMap.Groups, &wire.PlacementGroup{})
	}
	return s.proposeCommand(ctx, rpc.NoMutation, &wire.ClusterCommand{SetPlacement: placementMap}).err
}
