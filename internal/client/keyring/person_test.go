package keyring

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/chain"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

func mustGenerateIdentity(t *testing.T) *Identity {
	identity, err := GenerateIdentity()
	require.NoError(t, err)
	return identity
}

// addPersonDevice lets signer, which need not be a member, sign an approval with is_person.
func (s *uncheckedServer) addPersonDevice(current *Keyring, signer, identity *Identity, name string, role wire.Role) {
	forger, device := *current, NewDevice(name, role, identity)
	forger.identity, device.IsPerson = signer, true
	member, err := forger.newMember(device)
	require.NoError(s, err)
	s.members = append(s.members, member)
}

func TestOnlyPersonsDeviceApprovesAnother(t *testing.T) {
	creatorIndex, laptopIndex, guestIndex, newIndex, otherIndex := 0, 1, 2, 3, 4
	type approval struct {
		signer, device int
		name           string
		role           wire.Role
	}
	for name, test := range map[string]struct {
		approvals []approval
		isValid   bool
	}{
		"a chain":          {[]approval{{newIndex, otherIndex, "alice", wire.Role_READER}, {laptopIndex, newIndex, "alice", wire.Role_WRITER}}, true},
		"itself":           {[]approval{{newIndex, newIndex, "alice", wire.Role_READER}}, false},
		"a cycle":          {[]approval{{newIndex, otherIndex, "alice", wire.Role_READER}, {otherIndex, newIndex, "alice", wire.Role_READER}}, false},
		"another name":     {[]approval{{laptopIndex, newIndex, "bob", wire.Role_READER}}, false},
		"an administrator": {[]approval{{laptopIndex, newIndex, "alice", wire.Role_ADMIN}}, false},
		"a higher role":    {[]approval{{laptopIndex, newIndex, "alice", wire.Role_READER}, {newIndex, otherIndex, "alice", wire.Role_WRITER}}, false},
		"a plain member":   {[]approval{{guestIndex, newIndex, "guest", wire.Role_READER}}, false},
	} {
		t.Run(name, func(t *testing.T) {
			s, creator := newUncheckedServer(t)
			current := s.mustOpen(creator)
			identities := []*Identity{creator, mustGenerateIdentity(t), s.addMember(current, "guest", wire.Role_WRITER), mustGenerateIdentity(t), mustGenerateIdentity(t)}
			for _, a := range append(test.approvals, approval{creatorIndex, laptopIndex, "alice", wire.Role_WRITER}) {
				s.addPersonDevice(current, identities[a.signer], identities[a.device], a.name, a.role)
			}
			_, err := current.VerifyMembers(s.listMembers())
			require.Equal(t, test.isValid, err == nil, "%v", err)
		})
	}
}

func TestExcludedDeviceApprovesNoOther(t *testing.T) {
	s, creator := newUncheckedServer(t)
	laptop := mustGenerateIdentity(t)
	s.addPersonDevice(s.mustOpen(creator), creator, laptop, "alice", wire.Role_WRITER)
	s.renew(s.mustOpen(creator), "alice")
	s.addPersonDevice(s.mustOpen(creator), laptop, mustGenerateIdentity(t), "alice", wire.Role_WRITER)
	_, err := s.mustOpen(creator).VerifyMembers(s.listMembers())
	require.ErrorIs(t, err, errcode.Corrupt)
}

func TestOnlyPersonsDeviceEnrolsAnother(t *testing.T) {
	enroller, _, trust, err := NewOrganization()
	require.NoError(t, err)
	laptop := mustGenerateIdentity(t)
	first, err := Enrol(NewDevice("alice", wire.Role_NONE, laptop), nil, enroller, trust)
	require.NoError(t, err)
	verify := func(name string, signer *Identity, root VerifyingKey) error {
		signed, err := signApproval(chain.KindEnrolment, NewDevice("alice", wire.Role_READER, mustGenerateIdentity(t)).newApproval(), 0, 0, signer)
		require.NoError(t, err)
		_, err = VerifyPerson(name, &wire.Person{EnrollerApproval: first.EnrollerApproval, Devices: []*wire.Member{first.Device, {Approval: signed}}}, root)
		return err
	}
	require.NoError(t, verify("alice", laptop, trust.Root))
	require.ErrorIs(t, verify("alice", enroller, trust.Root), errcode.Corrupt)
	require.ErrorIs(t, verify("bob", laptop, trust.Root), errcode.Corrupt)
	require.ErrorIs(t, verify("alice", laptop, laptop.VerifyingKey()), errcode.Corrupt)
}
