package keyring

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/blindfs/blindfs/internal/protocol/chain"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// uncheckedServer stores a keyring, and accepts every change.
type uncheckedServer struct {
	*testing.T
	trust   Trust
	volume  *wire.Volume
	members []*wire.Member
	// rotation has the key of the newest epoch, unless that is the first.
	rotation *Rotation
}

func newUncheckedServer(t *testing.T) (*uncheckedServer, *Identity) {
	creator, _, trust, err := NewOrganization()
	require.NoError(t, err)
	volume, err := Create("legal", creator, trust)
	require.NoError(t, err)
	return &uncheckedServer{T: t, trust: trust, volume: volume, members: volume.Members}, creator
}

func (s *uncheckedServer) open(identity *Identity) (*Keyring, error) {
	volume := proto.CloneOf(s.volume)
	for _, member := range s.members {
		if member.Recipient == identity.Recipient().String() {
			volume.Grant = member.Grant
		}
	}
	if s.rotation != nil {
		volume.Grant, _ = wrapKey(s.rotation.key, identity.Recipient())
	}
	return Open(volume.Name, volume, identity, s.trust)
}

func (s *uncheckedServer) mustOpen(identity *Identity) *Keyring {
	opened, err := s.open(identity)
	require.NoError(s, err)
	return opened
}

// addMember lets signer sign an approval in the epoch of its keyring.
func (s *uncheckedServer) addMember(signer *Keyring, name string, role wire.Role) *Identity {
	identity, err := GenerateIdentity()
	require.NoError(s, err)
	member, err := signer.newMember(NewDevice(name, role, identity))
	require.NoError(s, err)
	if s.members = append(s.members, member); role == wire.Role_ADMIN {
		s.volume.Delegations = append(s.volume.Delegations, member.Approval)
	}
	return identity
}

func (s *uncheckedServer) listMembers() []*wire.Member {
	return slices.SortedFunc(slices.Values(s.members), func(a, b *wire.Member) int {
		first, _ := chain.DecodeApproval(a.Approval)
		second, _ := chain.DecodeApproval(b.Approval)
		return bytes.Compare(first.DeviceKey, second.DeviceKey)
	})
}

// renew does not verify the members, as a modified client would not.
func (s *uncheckedServer) renew(renewer *Keyring, excludedName string) {
	var devices []Device
	for _, member := range s.listMembers() {
		approval, _ := chain.DecodeApproval(member.Approval)
		devices = append(devices, Device{Key: VerifyingKey(approval.DeviceKey), IsDisabled: approval.MemberName == excludedName, approval: member.Approval})
	}
	s.rotation = new(NewRotation())
	request, err := renewer.Renew(*s.rotation, devices)
	require.NoError(s, err)
	s.volume.Keyring, s.volume.KeyEpoch, s.volume.Delegations = append(s.volume.Keyring, request.Record), s.volume.KeyEpoch+1, nil
}

func TestRenewalAddsNoAuthority(t *testing.T) {
	for name, forge := range map[string]func(s *uncheckedServer, writer *Identity, leaver *Keyring){
		"the excluded device continues the chain": func(s *uncheckedServer, writer *Identity, leaver *Keyring) {
			forger := s.mustOpen(writer)
			forger.epochKeys[1] = leaver.epochKeys[0]
			s.renew(forger, "")
		},
		"the excluded administrator backdates an approval": func(s *uncheckedServer, _ *Identity, leaver *Keyring) {
			s.addMember(leaver, "intruder", wire.Role_WRITER)
		},
		"a renewal pins the backdated approval": func(s *uncheckedServer, writer *Identity, leaver *Keyring) {
			s.addMember(leaver, "intruder", wire.Role_WRITER)
			s.renew(s.mustOpen(writer), "")
		},
		"the excluded administrator approves in the new epoch": func(s *uncheckedServer, writer *Identity, leaver *Keyring) {
			forger := s.mustOpen(writer)
			forger.identity = leaver.identity
			s.addMember(forger, "intruder", wire.Role_WRITER)
		},
		"a writer pins its own approval": func(s *uncheckedServer, writer *Identity, _ *Keyring) {
			s.addMember(s.mustOpen(writer), "intruder", wire.Role_WRITER)
			s.renew(s.mustOpen(writer), "")
		},
		"a renewal follows an unsigned record": func(s *uncheckedServer, writer *Identity, _ *Keyring) {
			forger := s.mustOpen(writer)
			s.rotation = new(NewRotation())
			record := forger.newNextRecord(*s.rotation, nil)
			record.Signer = s.trust.Root[:]
			signed, err := chain.Sign(chain.KindRecord, record, writer.signingKey)
			require.NoError(s, err)
			s.volume.Keyring, s.volume.KeyEpoch = append(s.volume.Keyring, signed), s.volume.KeyEpoch+1
			forger.volume, forger.epochKeys = proto.CloneOf(s.volume), append(forger.epochKeys, s.rotation.key)
			s.renew(forger, "")
			_, err = s.open(writer)
			require.ErrorContains(s, err, "keyring record 3 is not signed")
		},
	} {
		t.Run(name, func(t *testing.T) {
			s, creator := newUncheckedServer(t)
			leaver := s.addMember(s.mustOpen(creator), "leaver", wire.Role_ADMIN)
			writer := s.addMember(s.mustOpen(leaver), "writer", wire.Role_WRITER)
			leaverKeyring := s.mustOpen(leaver)
			s.renew(s.mustOpen(writer), "leaver")
			devices, err := s.mustOpen(creator).VerifyMembers(s.listMembers())
			require.NoError(t, err)
			for _, device := range devices {
				require.Equal(t, device.MemberName == "leaver", device.IsDisabled, "no server says so")
			}

			forge(s, writer, leaverKeyring)
			opened, err := s.open(creator)
			if err == nil {
				_, err = opened.VerifyMembers(s.listMembers())
			}
			require.ErrorIs(t, err, errcode.Corrupt)
		})
	}
}

func TestForgedRenewalDoesNotAdvanceHead(t *testing.T) {
	s, creator := newUncheckedServer(t)
	s.trust.HeadDirectory = t.TempDir()
	honest, forger := proto.CloneOf(s.volume), s.mustOpen(creator)
	forger.epochKeys[0] = NewRotation().key
	s.renew(forger, "")
	_, err := s.open(creator)
	require.ErrorIs(t, err, errcode.Corrupt)
	s.volume, s.rotation = honest, nil
	s.mustOpen(creator)
}
