package storage

import (
	"context"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/metaclient"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/fileaudit"
)

// registerFileAudit records gets, because a client that knows a write ID needs no lookup. It follows the creation of the gate.
func (s *Server) registerFileAudit() {
	s.fileAudit = fileaudit.NewRecorder(fileaudit.Config{
		Gate: startingGate{s}, WallClock: s.config.WallClock, Logger: s.config.Logger,
		GetShardCount: func() uint32 {
			if current := s.assignment.Load(); current != nil && current.MetaFeatureLevel >= format.FeatureLevel3 {
				return current.shardCount
			}
			return 0
		},
		HasFeatureLevel4: func() bool {
			current := s.assignment.Load()
			return current != nil && current.MetaFeatureLevel >= format.FeatureLevel4
		},
		Send: func(ctx context.Context, shard uint32, request *wire.RecordFileAuditRequest) error {
			_, err := metaclient.Call(ctx, s.meta, shard, wire.RecordFileAudit, request)
			return err
		},
	})
	s.rpcServer.SetAuthorizer(s.fileAudit)
}

// DrainFileAudit precedes the Close of a clean stop.
func (s *Server) DrainFileAudit() { s.fileAudit.Drain() }

// startingGate admits no get before the first assignment, without which it could not be recorded.
type startingGate struct{ server *Server }

// CheckRequest implements rpc.Authorizer.
func (g startingGate) CheckRequest(caller rpc.Peer, methodName string, request rpc.Message) (func(context.Context) error, error) {
	decide, err := g.server.gate.CheckRequest(caller, methodName, request)
	if _, isGet := request.(*wire.GetRequest); err != nil || !isGet || g.server.assignment.Load() != nil {
		return decide, err
	}
	return g.deferUntilAssigned(decide), nil
}

func (g startingGate) deferUntilAssigned(decide func(context.Context) error) func(context.Context) error {
	return func(ctx context.Context) error {
		if _, err := g.server.getAssignment(ctx); err != nil || decide == nil {
			return err
		}
		return decide(ctx)
	}
}
