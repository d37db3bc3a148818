package cluster

import (
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/consensus"
	"github.com/blindfs/blindfs/internal/server/kv"
)

// ListRevokedAdministrators needs no quorum. It includes the revocations that are only in the replica's log, as recent
// ones are after a restart.
func ListRevokedAdministrators(group *consensus.Group) (names []string, err error) {
	// The log is read first, because a command may apply meanwhile.
	for _, encoded := range group.ListUnappliedCommands() {
		if command := decodeLoggedCommand(encoded); command.GetMember().GetRevokeAdministrator() != nil {
			names = append(names, command.Member.RevokeAdministrator.Name)
		}
	}
	err = group.ReadLocal(func(reader kv.Reader) error {
		names = append(names, readRevokedAdministrators(reader)...)
		return nil
	})
	return names, err
}

func readRevokedAdministrators(reader kv.Reader) (names []string) {
	scanPrefix(reader, []byte{prefixAccessChange}, nil, func(_, value []byte) bool {
		if change := wire.DecodeStored[wire.AccessChange](value); change.Volume == 0 {
			names = append(names, change.Principals...)
		}
		return true
	})
	return names
}

// FindLastPlacement needs no quorum. The map may be old, or only in the replica's log and never committed.
func FindLastPlacement(group *consensus.Group) (last *wire.PlacementMap, err error) {
	for _, encoded := range group.ListUnappliedCommands() {
		if command := decodeLoggedCommand(encoded); command.GetSetPlacement().GetEpoch() > last.GetEpoch() {
			last = command.SetPlacement
		}
	}
	err = group.ReadLocal(func(reader kv.Reader) error {
		if stored := GetPlacement(reader); stored.Epoch >= last.GetEpoch() {
			last = stored
		}
		return nil
	})
	return last, err
}
