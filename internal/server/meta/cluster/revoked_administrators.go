package cluster

import (
	"context"
	"slices"

	"github.com/blindfs/blindfs/internal/base/periodic"
	"github.com/blindfs/blindfs/internal/protocol/placement"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/consensus"
	"github.com/blindfs/blindfs/internal/server/kv"
)

// recommitRevocations adds the revocations to the access log that a recovery has lost, and that this server's gate has collected.
func (s *service) recommitRevocations(ctx context.Context) {
	if s.config.ListRevokedAdministrators == nil {
		return
	}
	committedCount := 0
	for range periodic.ImmediateTicks(ctx, s.config.TickInterval) {
		names := s.config.ListRevokedAdministrators()
		if len(names) == committedCount {
			continue
		}
		var committed []string
		err := s.group.ReadLocal(func(reader kv.Reader) error {
			committed = readRevokedAdministrators(reader)
			return nil
		})
		for _, name := range names {
			if err == nil && !slices.Contains(committed, name) && validateName("administrator name", name) == nil {
				err = s.proposeMemberCommand(ctx, nil, rpc.Peer{}, &wire.MemberCommand{RevokeAdministrator: &wire.RevokeAdministratorRequest{Name: name}})
			}
		}
		if err == nil {
			committedCount = len(names)
		}
	}
}

func readRevokedAdministrators(reader kv.Reader) (names []string) {
	scanPrefix(reader, []byte{prefixAccessChange}, nil, func(_, value []byte) bool {
		names = append(names, listRevocations(value)...)
		return true
	})
	return names
}

// FindLastPlacement needs no quorum. The map may be old, or only in the replica's log and never committed.
func FindLastPlacement(group *consensus.Group) (last *wire.PlacementMap, err error) {
	commands := group.ListUnappliedCommands()
	err = group.ReadLocal(func(reader kv.Reader) error {
		last = GetPlacement(reader)
		return nil
	})
	for _, encoded := range commands {
		if command := decodeLoggedCommand(encoded); command.GetSetPlacement().GetEpoch() > last.GetEpoch() {
			last = command.SetPlacement
		} else if changed, err := placement.ApplyChanges(last, command.GetChangePlacement()); err == nil {
			last = changed
		}
	}
	return last, err
}
