package storage

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/placement"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// heartbeatState lets one heartbeat run at a time, so maps are installed in order.
type heartbeatState struct {
	lock       *semaphore.Weighted
	startCount atomic.Uint64
	// lastSuccess is the startCount of the last heartbeat that was answered. It is guarded by lock.
	lastSuccess uint64
}

// refreshAssignment returns once a heartbeat that began after the call has installed the current
// map of this directory's cluster. Concurrent callers share one heartbeat.
func (s *Server) refreshAssignment(ctx context.Context) error { return s.runHeartbeat(ctx, false) }

// newHeartbeatSender returns the periodic task. In a large cluster it skips every second period.
func (s *Server) newHeartbeatSender() func(context.Context) error {
	var isSkipped bool
	return func(ctx context.Context) error {
		current := s.assignment.Load()
		if isSkipped = !isSkipped && current.isLarge(); isSkipped {
			return nil
		}
		return s.runHeartbeat(ctx, current != nil)
	}
}

func (s *Server) runHeartbeat(ctx context.Context, renewsLease bool) error {
	startCount := s.heartbeats.startCount.Load()
	if err := s.heartbeats.lock.Acquire(ctx, 1); err != nil {
		return errcode.New(errcode.Unavailable, "wait for the placement map: %v", err)
	}
	defer s.heartbeats.lock.Release(1)
	if s.heartbeats.lastSuccess > startCount {
		return nil
	}
	startCount = s.heartbeats.startCount.Add(1)
	if err := s.sendHeartbeat(ctx, renewsLease); err != nil {
		return err
	}
	s.heartbeats.lastSuccess = startCount
	return nil
}

// publishClusterID keeps the servers of other clusters away, which would call every fragment unreferenced.
func (s *Server) publishClusterID() {
	clusterID := s.store.GetClusterID()
	s.pool.SetClusterID(clusterID)
	for _, pool := range s.forwardPools {
		pool.SetClusterID(clusterID)
	}
	s.rpcServer.SetClusterID(clusterID)
}

func (s *Server) sendHeartbeat(ctx context.Context, renewsLease bool) error {
	if s.ctx.Err() != nil {
		return errcode.New(errcode.Unavailable, "storage server %q has stopped", s.config.Name)
	}
	request := &wire.HeartbeatRequest{
		Name:          s.config.Name,
		Address:       s.address,
		FailureDomain: s.config.FailureDomain,
		ClusterId:     s.store.GetClusterID(),
		Incarnation:   s.incarnation,
		Moves:         s.groups.listMoveReports(),
		Usage:         s.getUsage(0),
		DiskStalled:   s.store.IsStalled(),
		FeatureLevel:  format.CurrentFeatureLevel,
		Inventory:     s.store.ListGroups(),

		AwaitsTrashEviction: s.awaitsTrashEviction.Swap(false),
	}
	current := s.assignment.Load()
	if current != nil {
		request.PlacementEpoch = current.Epoch
		request.Inventory = slices.Compact(slices.Sorted(slices.Values(append(request.Inventory, current.heldGroups...))))
	}
	query, finishRefresh := s.gate.BeginRefresh()
	if renewsLease {
		request.Access = query
	}
	response, err := callMeta(ctx, s, format.ClusterGroup, wire.Heartbeat, request)
	if errors.Is(err, rpc.ErrOtherCluster) { // A majority of the metadata servers have refused.
		s.fail(errcode.New(errcode.InvalidArgument, "register storage server: %v", err))
	}
	// A refused handshake stops only a server that has never registered. Later it means that the addresses
	// have passed to other machines, or that a certificate needs renewal, and either can be undone.
	isFinal := !errors.Is(err, rpc.ErrRefused) || request.PlacementEpoch == 0
	if code := errcode.GetCode(err); isFinal && (code == errcode.InvalidArgument || code == errcode.PermissionDenied) {
		s.fail(fmt.Errorf("register storage server: %w", err))
	}
	if err != nil {
		return err
	}
	if err := s.store.JoinCluster(response.ClusterId); errors.Is(err, errcode.Unavailable) {
		return fmt.Errorf("storage server %q: %w", s.config.Name, err)
	} else if err != nil {
		s.fail(err)
		return errcode.New(errcode.Unavailable, "storage server %q has stopped: %v", s.config.Name, err)
	}
	s.publishClusterID()
	if response.Access != nil {
		finishRefresh(response.Access)
	}
	s.hasTrash.Store(response.HasTrash)
	if current != nil && len(response.PlacementChanges) > 0 {
		if response.Placement, err = placement.ApplyChanges(current.PlacementMap, response.PlacementChanges...); err != nil {
			return err
		}
	}
	if response.Placement == nil {
		return nil
	}
	if level := response.Placement.MetaFeatureLevel; level < format.MinFeatureLevel {
		return errcode.New(errcode.Unavailable, "the cluster is at feature level %d, but storage server %q needs level %d; upgrade every metadata server", level, s.config.Name, format.MinFeatureLevel)
	}
	return s.installAssignment(ctx, newAssignment(response.Placement, response.ShardCount, s.config.Name))
}
