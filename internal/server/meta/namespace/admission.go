package namespace

import (
	"context"
	"time"

	"github.com/blindfs/blindfs/internal/base/admission"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/consensus"
)

// Every commit and linearizable read of a shard waits until the log ahead of it has applied. So the log gets as many name changes
// as keep that wait at changeDelay, and the others wait outside. It must exceed the 5 ms that scheduling alone takes on a busy server.
// See journal/admission.md and journal/creation-cost.md.
const (
	changeDelay         = 15 * time.Millisecond
	minUnappliedChanges = 64
	maxUnappliedChanges = 4096
)

func newChangeGate(group *consensus.Group) *admission.Gate {
	return &admission.Gate{MinCost: minUnappliedChanges, MaxCost: maxUnappliedChanges, TargetDelay: changeDelay, MeasureLatency: group.GetApplyDelay}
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
