package cluster

import (
	"context"
	"slices"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/consensus"
	"github.com/blindfs/blindfs/internal/server/kv"
	"github.com/blindfs/blindfs/internal/server/mutation"
)

// kindMutation is the first byte of a command that consists of a mutation ID and another command. Like kindRestore,
// it is not a protobuf tag.
const kindMutation = 1

func (s *service) handleBeginMutation(ctx context.Context, _ rpc.Peer, _ *wire.Empty) (*wire.BeginMutationResponse, error) {
	response := &wire.BeginMutationResponse{}
	return response, s.group.Read(ctx, func(reader kv.Reader) error {
		response.MutationId = mutation.NewID(reader)
		return nil
	})
}

// proposeEncoded replicates command. If origin has a mutation ID, only the first command that succeeds with it applies,
// and later ones return its result.
func proposeEncoded(ctx context.Context, origin *rpc.Mutation, group *consensus.Group, command []byte) commandResult {
	if id := origin.GetID(); id != nil {
		command = slices.Concat([]byte{kindMutation}, id, command)
	}
	result, err := group.ProposeMutation(ctx, origin, command)
	if err != nil {
		return commandResult{err: err}
	}
	return result.(commandResult)
}

// recordMutation ends a mutation that has nothing to change, so that a late copy of it cannot undo a later one.
func (s *service) recordMutation(ctx context.Context, origin *rpc.Mutation) error {
	if origin.GetID() == nil {
		return nil
	}
	return s.proposeCommand(ctx, origin, &wire.ClusterCommand{RecordServiceTime: true}).err
}

func applyMutation(tx kv.Writer, entry consensus.Entry, encoded []byte) commandResult {
	if len(encoded) < rpc.BoundMutationIDSize {
		return commandResult{err: errcode.New(errcode.InvalidArgument, "mutation has %d bytes, expected at least %d", len(encoded), rpc.BoundMutationIDSize)}
	}
	id := encoded[:rpc.BoundMutationIDSize]
	stored, err := mutation.FindResult(tx, id)
	if stored != nil || err != nil {
		var first wire.MutationResult
		wire.MustUnmarshal(&first, stored)
		return commandResult{snapshot: first.Snapshot, isResumed: first.IsResumed, err: err}
	}
	result := applyCommand(tx, entry, encoded[rpc.BoundMutationIDSize:])
	if result.err == nil {
		mutation.Record(tx, id, wire.MustMarshal(&wire.MutationResult{Snapshot: result.snapshot, IsResumed: result.isResumed}))
	}
	return result
}

// decodeLoggedCommand returns the command in a log entry, with or without a mutation ID, or nil if it is of another kind.
func decodeLoggedCommand(encoded []byte) *wire.ClusterCommand {
	if len(encoded) > rpc.BoundMutationIDSize && encoded[0] == kindMutation {
		encoded = encoded[1+rpc.BoundMutationIDSize:]
	}
	command := &wire.ClusterCommand{}
	if len(encoded) > 0 && encoded[0] == kindRestore || command.UnmarshalVTUnsafe(encoded) != nil {
		return nil
	}
	return command
}
