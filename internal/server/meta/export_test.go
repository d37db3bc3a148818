package meta

import (
	"context"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/meta/routing"
)

// ProposeClusterCommand logs command unchanged, as a leader of an earlier release would.
func (s *Server) ProposeClusterCommand(ctx context.Context, command *wire.ClusterCommand) error {
	_, err := s.node.Group(format.ClusterGroup).Propose(ctx, wire.MustMarshal(command))
	return err
}

// CreateFirstSnapshotAtLevel1 logs the commands by which the second release creates a cluster's first snapshot.
func (s *Server) CreateFirstSnapshotAtLevel1(ctx context.Context, volume uint64, name string) error {
	const id = 1
	begin := &wire.SnapshotCommand_Begin{Begin: &wire.PendingSnapshot{Volume: volume, Info: &wire.SnapshotInfo{Name: name, Token: 1}}}
	if err := s.ProposeClusterCommand(ctx, &wire.ClusterCommand{Snapshot: &wire.SnapshotCommand{Command: begin}}); err != nil {
		return err
	}
	for _, action := range []wire.SnapshotStep_Action{wire.SnapshotStep_FREEZE, wire.SnapshotStep_CUT} {
		for shard := uint32(1); shard <= s.router.GetShardCount(); shard++ {
			if _, err := routing.Call(ctx, s.router, shard, wire.StepSnapshot, &wire.SnapshotStep{Shard: shard, Volume: volume, Id: id, Action: action}); err != nil {
				return err
			}
		}
	}
	return s.ProposeClusterCommand(ctx, &wire.ClusterCommand{Snapshot: &wire.SnapshotCommand{Command: &wire.SnapshotCommand_Publish{Publish: id}}})
}
