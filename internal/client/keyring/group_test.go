package keyring

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/blindfs/blindfs/internal/protocol/chain"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

func TestOutsiderRefusesForgedOrRolledBackGroup(t *testing.T) {
	const name = chain.GroupPrefix + "team"
	volumeServer, creator := newUncheckedServer(t)
	first, err := Create(name, creator, volumeServer.trust)
	require.NoError(t, err)
	s := &uncheckedServer{T: t, trust: volumeServer.trust, volume: proto.CloneOf(first), members: first.Members}
	leaverKeyring := s.mustOpen(s.addMember(s.mustOpen(creator), "leaver", wire.Role_WRITER))
	s.renew(s.mustOpen(creator), "leaver")
	renewed, err := VerifyGroup(name, proto.CloneOf(s.volume), s.trust)
	require.NoError(t, err)

	forger := s.mustOpen(creator)
	forger.epochKeys[1] = leaverKeyring.epochKeys[0]
	s.renew(forger, "")
	_, err = VerifyGroup(name, s.volume, s.trust)
	require.ErrorIs(t, err, errcode.Corrupt)

	current := volumeServer.mustOpen(creator)
	member, err := current.ApproveGroup(renewed, wire.Role_WRITER)
	require.NoError(t, err)
	require.NoError(t, current.CheckGroupApproval(renewed.Key(), member.Approval))
	require.ErrorIs(t, current.CheckGroupApproval(renewed.Key(), volumeServer.members[0].Approval), errcode.Corrupt)
	volumeServer.members = append(volumeServer.members, member)
	devices, err := current.VerifyMembers(volumeServer.listMembers())
	require.NoError(t, err)
	volumeServer.rotation = new(NewRotation())
	volumeServer.rotation.Groups[renewed.Key()] = renewed
	request, err := current.Renew(*volumeServer.rotation, devices)
	require.NoError(t, err)
	volumeServer.volume.Keyring, volumeServer.volume.KeyEpoch = append(slices.Clone(current.volume.Keyring), request.Record), 2

	rolledBack, err := VerifyGroup(name, first, s.trust)
	require.NoError(t, err)
	require.NoError(t, volumeServer.mustOpen(creator).CheckGroupHead(renewed))
	require.ErrorContains(t, volumeServer.mustOpen(creator).CheckGroupHead(rolledBack), "rolled back")
}
