package namespace

import (
	"context"
	"time"

	"github.com/blindfs/blindfs/internal/base/admission"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// A name change takes ten times as long to apply as a commit, and every commit and linearizable read of its shard waits for
// the log ahead of it. So the log gets changes for changeDelay, and the others wait outside. See journal/admission.md.
const (
	changeDelay         = 5 * time.Millisecond
	minUnappliedChanges = 64
	maxUnappliedChanges = 4096
)

func newChangeGate() *admission.Gate {
	return &admission.Gate{MinCost: minUnappliedChanges, MaxCost: maxUnappliedChanges, TargetDelay: changeDelay}
}

// proposeChange proposes a client's change in its turn. Volumes take turns, and so do the devices of each.
func (s *service) proposeChange(ctx context.Context, peer rpc.Peer, command *wire.NamespaceCommand) (applied result, err error) {
	request := command.GetChange()
	shard := s.getVolumeShard(request.Volume)
	if err := s.node.Group(shard).AwaitLeader(ctx); err != nil {
		return result{}, err
	}
	permit, err := s.changeGates[shard].Acquire(ctx, admission.Request{Cost: 1, Flow: [2]any{request.Volume, peer.Name}})
	if err != nil {
		return result{}, err
	}
	defer func() { permit.Release(err) }()
	if err := s.checkRecovery(ctx, shard, request); err != nil {
		return result{}, err
	}
	return s.proposeCommand(ctx, shard, command)
}
