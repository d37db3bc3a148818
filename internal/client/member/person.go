package member

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/blindfs/blindfs/internal/client/keyring"
	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/protocol/chain"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// maxConcurrentKeyrings bounds the keyrings that one call changes at a time.
const maxConcurrentKeyrings = 16

func (m *Manager) requireFeatureLevel3(ctx context.Context) error {
	return m.client.RequireMetaFeatureLevel(ctx, format.FeatureLevel3, "managing people and groups")
}

// GetPerson returns the authenticated devices of a person, or fails with NotFound.
func (m *Manager) GetPerson(ctx context.Context, name string) (*keyring.Person, error) {
	if err := errors.Join(chain.ValidateName("person name", name), m.requireFeatureLevel3(ctx)); err != nil {
		return nil, err
	}
	if m.client.Config().Identity == nil {
		return nil, errcode.New(errcode.InvalidArgument, "no identity is configured")
	}
	stored, err := session.CallCluster(ctx, m.client, wire.GetPerson, &wire.GetPersonRequest{Name: name})
	if err != nil {
		return nil, err
	}
	return keyring.VerifyPerson(name, stored, m.client.Config().Trust.Root)
}

// findPerson returns nil if the name is unused.
func (m *Manager) findPerson(ctx context.Context, name string) (*keyring.Person, error) {
	person, err := m.GetPerson(ctx, name)
	if errors.Is(err, errcode.NotFound) {
		return nil, nil
	}
	return person, err
}

// getEnabledPerson fails unless the person has a device that is not disabled.
func (m *Manager) getEnabledPerson(ctx context.Context, name string) (*keyring.Person, error) {
	person, err := m.GetPerson(ctx, name)
	if err == nil && len(person.ListEnabledDevices(wire.Role_NONE)) == 0 {
		return nil, errcode.New(errcode.NotFound, "person %q is disabled", name)
	}
	return person, err
}

// InvitePerson creates an invitation for a person's first device, or on a device of that person for another one. The
// caller adds the cluster's authority to the result.
func (m *Manager) InvitePerson(ctx context.Context, name string, lifetime time.Duration) (*wire.InvitationSecret, error) {
	person, err := m.findPerson(ctx, name)
	if err != nil {
		return nil, err
	}
	invitation, secret, err := keyring.InvitePerson(name, person, time.Now().Add(lifetime), m.client.Config().Identity, m.client.Config().Trust)
	if err != nil {
		return nil, err
	}
	return secret, m.storeInvitation(ctx, wire.InvitePerson, invitation, secret)
}

// ApprovePerson enrols the device with the given fingerprint, which has redeemed an invitation for name. On another
// device of that person, it also gives it the same access, and fails if it cannot. It can be repeated.
func (m *Manager) ApprovePerson(ctx context.Context, name string, fingerprint keyring.Fingerprint) (keyring.Device, error) {
	hasFingerprint := func(device keyring.Device) bool { return device.Fingerprint() == fingerprint }
	person, err := m.findPerson(ctx, name)
	if err != nil {
		return keyring.Device{}, err
	}
	devices := person.ListEnabledDevices(wire.Role_NONE)
	if !slices.ContainsFunc(devices, hasFingerprint) {
		joined, err := m.findJoinedDevice(ctx, name, fingerprint)
		if err == nil {
			err = m.enrolDevice(ctx, person, joined)
		}
		if err != nil {
			return keyring.Device{}, err
		}
		joined.IsPerson = true
		devices = append(devices, joined)
	}
	device, ownKey := devices[slices.IndexFunc(devices, hasFingerprint)], m.client.Config().Identity.VerifyingKey()
	if device.Key == ownKey || !slices.ContainsFunc(devices, func(d keyring.Device) bool { return d.Key == ownKey }) {
		return device, nil
	}
	if err := m.shareAccess(ctx, device); err != nil {
		return device, fmt.Errorf("the device is enrolled, but lacks some of this one's access; repeat the command: %w", err)
	}
	if err := m.checkPeopleAccess(ctx, "", name); err != nil {
		return device, fmt.Errorf("the device is enrolled, but: %w", err)
	}
	return device, nil
}

func (m *Manager) findJoinedDevice(ctx context.Context, name string, fingerprint keyring.Fingerprint) (keyring.Device, error) {
	invitations, err := m.fetchInvitations(ctx, wire.ListPersonInvitations, &wire.InvitationQuery{MemberName: name})
	if err != nil {
		return keyring.Device{}, err
	}
	err = errcode.New(errcode.NotFound, "no device has joined as person %q with an unexpired invitation", name)
	for _, invitation := range invitations {
		offer, _ := chain.DecodeApproval(invitation.Offer)
		if joined, hasJoined := keyring.DescribeJoinedDevice(name, invitation); hasJoined && time.Now().Unix() <= offer.GetExpiryUnixSeconds() {
			if joined.Fingerprint() == fingerprint {
				return joined, nil
			}
			err = errcode.New(errcode.PermissionDenied, "the device that joined as %q does not have fingerprint %v; if that is what the person's join printed, someone else has used the invitation", name, fingerprint)
		}
	}
	return keyring.Device{}, err
}

// EnrolFirstDevice enrols an unused name with a device whose identity the caller holds.
func (m *Manager) EnrolFirstDevice(ctx context.Context, device keyring.Device) error {
	return m.enrolDevice(ctx, nil, device)
}

func (m *Manager) enrolDevice(ctx context.Context, person *keyring.Person, device keyring.Device) error {
	request, err := keyring.Enrol(device, person, m.client.Config().Identity, m.client.Config().Trust)
	if err == nil {
		_, err = session.CallCluster(ctx, m.client, wire.EnrolDevice, request)
	}
	return err
}

// shareAccess gives another device of this client's person the same keyrings, and then the keys of expanded volumes.
func (m *Manager) shareAccess(ctx context.Context, device keyring.Device) error {
	ownKey := m.client.Config().Identity.VerifyingKey()
	err := m.visitMissingGrants(ctx, &wire.ListMissingGrantsRequest{DeviceKey: device.Key[:], ApprovedDeviceKey: ownKey[:]}, func(current *keyring.Keyring, ownApproval []byte) error {
		if own, _ := chain.DecodeApproval(ownApproval); !own.GetIsPerson() { // It is for one device, so only an administrator can add another.
			invited := device
			invited.Role, invited.IsPerson = wire.Role_ADMIN, false
			return m.addDevices(ctx, current, []keyring.Device{invited})
		}
		member, err := current.ApproveOwnDevice(device, ownApproval)
		if err == nil {
			err = m.storeMembers(ctx, &wire.AddMembersRequest{Volume: current.VolumeID(), Members: []*wire.Member{member}, IsOwnPerson: true})
		}
		return err
	})
	return errors.Join(err, m.visitMissingGrants(ctx, &wire.ListMissingGrantsRequest{DeviceKey: device.Key[:]}, func(current *keyring.Keyring, _ []byte) error {
		return m.addGrant(ctx, current, device)
	}))
}

func (m *Manager) addGrant(ctx context.Context, current *keyring.Keyring, device keyring.Device) error {
	grant, err := current.WrapCurrentKey(device)
	if err == nil {
		_, err = session.CallCluster(ctx, m.client, wire.AddGrants, &wire.AddGrantsRequest{
			Volume: current.VolumeID(), KeyEpoch: current.Epoch(), Grants: []*wire.AddGrantsRequest_Grant{{DeviceKey: device.Key[:], Grant: grant}},
		})
	}
	return err
}

// visitMissingGrants calls add with the keyring and the approval of each listed volume. It goes on after a failure.
func (m *Manager) visitMissingGrants(ctx context.Context, request *wire.ListMissingGrantsRequest, add func(*keyring.Keyring, []byte) error) error {
	var failures syncErrors
	for {
		page, err := session.CallCluster(ctx, m.client, wire.ListMissingGrants, request)
		if err != nil || len(page.Volumes) == 0 {
			return errors.Join(failures.join(), err)
		}
		request.After = page.Volumes[len(page.Volumes)-1].Name
		err = session.RunWithConcurrency(ctx, maxConcurrentKeyrings, page.Volumes, func(ctx context.Context, volume *wire.ListMissingGrantsResponse_Volume) error {
			if err := m.retryWithKeyring(ctx, volume.Name, func(current *keyring.Keyring) error { return add(current, volume.Approval) }); err != nil {
				failures.add(fmt.Errorf("share the key of %q: %w", volume.Name, err))
			}
			return ctx.Err()
		})
		if err != nil {
			return err
		}
	}
}

// GrantPerson gives each device of a person role in a volume or group, which changes the role of a member.
func (m *Manager) GrantPerson(ctx context.Context, volume, name string, role wire.Role) error {
	if err := m.approvePersonDevices(ctx, volume, name, role); err != nil {
		return err
	}
	return m.checkPeopleAccess(ctx, volume, name)
}

// approvePersonDevices also replaces the approvals that are for single devices.
func (m *Manager) approvePersonDevices(ctx context.Context, volume, name string, role wire.Role) error {
	var devices []keyring.Device
	return m.grantOrReplace(ctx, volume, func(current *keyring.Keyring) error {
		person, err := m.getEnabledPerson(ctx, name)
		if err != nil {
			return err
		}
		devices = person.ListEnabledDevices(role)
		return m.addDevices(ctx, current, devices)
	}, func() error {
		return m.replaceApprovals(ctx, volume, &revocation{selection: selection{memberName: name}}, role, devices)
	})
}

// grantOrReplace calls grant and, if the member has another approval, again after replace.
func (m *Manager) grantOrReplace(ctx context.Context, volume string, grant func(*keyring.Keyring) error, replace func() error) error {
	if err := m.changeKeyring(ctx, volume, grant); !errors.Is(err, errcode.Exists) {
		return err
	}
	if err := replace(); err != nil {
		return err
	}
	return m.changeKeyring(ctx, volume, grant)
}

// Access is what the servers let a member reach. It is not verified.
type Access struct {
	Devices []keyring.Device
	// Names has the volumes and groups in ascending order, and Roles the highest role of any device in each.
	Names []string
	Roles map[string]wire.Role
}

// DescribeAccess needs no key. A member can describe only its own person.
func (m *Manager) DescribeAccess(ctx context.Context, name string) (Access, error) {
	if err := m.requireFeatureLevel3(ctx); err != nil {
		return Access{}, err
	}
	found, err := m.findDevices(ctx, selection{memberName: name})
	if err == nil && len(found.devices) == 0 {
		err = errcode.New(errcode.NotFound, "no device has the name %q", name)
	}
	access := Access{Roles: map[string]wire.Role{}}
	for _, device := range found.devices {
		if access.Devices = append(access.Devices, device.Device); err != nil || device.IsDisabled {
			continue
		}
		err = m.visitListedVolumes(ctx, &wire.ListVolumesRequest{DeviceKey: device.Key[:], IncludeGroups: true}, func(volume *wire.Volume) error {
			access.Roles[volume.Name] = max(access.Roles[volume.Name], volume.Role)
			return nil
		})
	}
	access.Names = slices.Sorted(maps.Keys(access.Roles))
	return access, err
}

// syncErrors collects the first errors of concurrent calls.
type syncErrors struct {
	mutex  sync.Mutex
	errors []error
}

func (s *syncErrors) add(err error) {
	const maxErrorCount = 20
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err != nil && len(s.errors) < maxErrorCount {
		s.errors = append(s.errors, err)
	}
}

func (s *syncErrors) join() error { return errors.Join(s.errors...) }
