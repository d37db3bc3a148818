package keyring

// A person is a name with enrolled devices, and has no key. A device that the root has approved signs the first
// enrolment, and a device of the person each later one.

import (
	"bytes"
	"time"

	"github.com/blindfs/blindfs/internal/protocol/chain"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// Person is an authenticated name.
type Person struct {
	Name string
	// Devices are in the order of their enrolments, and have no role.
	Devices []Device
	// IsReenrolled is set if the name has belonged to earlier devices. It is not authenticated.
	IsReenrolled bool
}

// VerifyPerson authenticates a server's record of the person called name.
func VerifyPerson(name string, stored *wire.Person, root VerifyingKey) (*Person, error) {
	enroller, err := administrators{string(root[:]): true}.verify(chain.KindApproval, stored.EnrollerApproval, 0)
	if err != nil || enroller.Role != wire.Role_ADMIN || len(stored.Devices) == 0 {
		return nil, errcode.New(errcode.Corrupt, "person %q was not enrolled by a device that root key %v has approved", name, root)
	}
	person, signers := &Person{Name: name, IsReenrolled: stored.IsReenrolled}, administrators{string(enroller.DeviceKey): true}
	for index, member := range stored.Devices {
		enrolment, err := signers.verify(chain.KindEnrolment, member.Approval, 0)
		if err != nil || enrolment.MemberName != name || enrolment.IsGroup {
			return nil, errcode.New(errcode.Corrupt, "device %d of person %q is not enrolled by that person", index+1, name)
		}
		if index == 0 {
			clear(signers)
		}
		signers[string(enrolment.DeviceKey)] = true
		device := describeMember(member, enrolment)
		device.Role, device.IsPerson, device.approval = wire.Role_NONE, true, nil
		person.Devices = append(person.Devices, device)
	}
	return person, nil
}

// ListEnabledDevices returns the devices that are not disabled, with role. p may be nil.
func (p *Person) ListEnabledDevices(role wire.Role) (devices []Device) {
	if p == nil {
		return nil
	}
	for _, device := range p.Devices {
		if device.Role = role; !device.IsDisabled {
			devices = append(devices, device)
		}
	}
	return devices
}

// getCreatorApproval returns the root's approval of identity, or nil.
func (t Trust) getCreatorApproval(identity *Identity) *wire.Approval {
	approval, err := administrators{string(t.Root[:]): true}.verify(chain.KindApproval, t.CreatorApproval, 0)
	if err != nil || !bytes.Equal(approval.DeviceKey, identity.getDeviceKey()) {
		return nil
	}
	return approval
}

// checkPersonSigner fails unless signer may add a device to person, which is nil if the name is unused.
func checkPersonSigner(name string, person *Person, signer *Identity, trust Trust) (isFirst bool, err error) {
	if err := checkCredentials(signer, trust); err != nil {
		return false, err
	}
	if name == RecoveryName || name == AdministratorName || chain.IsGroupName(name) {
		return false, errcode.New(errcode.InvalidArgument, "person name %q is reserved", name)
	}
	devices := person.ListEnabledDevices(wire.Role_NONE)
	for _, device := range devices {
		if device.Key == signer.VerifyingKey() {
			return false, nil
		}
	}
	if len(devices) > 0 {
		return false, errcode.New(errcode.PermissionDenied, "%q is enrolled, so only a device of that person can add another; if all are lost, first run 'blindfs person disable'", name)
	}
	if trust.getCreatorApproval(signer) == nil {
		return false, errcode.New(errcode.PermissionDenied, "root key %v has not approved this device to enrol people", trust.Root)
	}
	return true, nil
}

// InvitePerson is Keyring.Invite for a device of a person, which is nil if the name is unused.
func InvitePerson(name string, person *Person, expiry time.Time, signer *Identity, trust Trust) (*wire.Invitation, *wire.InvitationSecret, error) {
	if _, err := checkPersonSigner(name, person, signer, trust); err != nil {
		return nil, nil, err
	}
	return newInvitation(&wire.Approval{MemberName: name, Role: wire.Role_READER, ExpiryUnixSeconds: expiry.Unix()}, signer, trust.Root)
}

// Enrol returns the request that adds device to a person, which is nil if the name is unused. The caller has confirmed
// the device's fingerprint.
func Enrol(device Device, person *Person, signer *Identity, trust Trust) (*wire.EnrolDeviceRequest, error) {
	isFirst, err := checkPersonSigner(device.MemberName, person, signer, trust)
	if err != nil {
		return nil, err
	}
	if _, err := device.parseRecipient(); err != nil {
		return nil, err
	}
	request := &wire.EnrolDeviceRequest{Device: &wire.Member{Recipient: device.recipient}}
	if isFirst {
		request.EnrollerApproval = trust.CreatorApproval
	}
	device.Role = wire.Role_READER // An enrolment gives no role, but every approval has one.
	request.Device.Approval, err = signApproval(chain.KindEnrolment, device.newApproval(), 0, 0, signer)
	return request, err
}

// ApproveOwnDevice gives an authenticated device of this device's person the role in ownApproval, which is from a server.
// A false role only makes the members' list fail its verification.
func (k *Keyring) ApproveOwnDevice(device Device, ownApproval []byte) (*wire.Member, error) {
	own, err := chain.DecodeApproval(ownApproval)
	if err != nil {
		return nil, err
	}
	device.Role = own.Role
	return k.newMember(device)
}

// DescribeEnrolledDevices returns the devices in a server's record of a person. It verifies nothing.
func DescribeEnrolledDevices(stored *wire.Person) (devices []Device) {
	for _, member := range stored.GetDevices() {
		if enrolment, err := chain.DecodeApproval(member.Approval); err == nil {
			device := describeMember(member, enrolment)
			device.recipient = "" // No key can be wrapped to it.
			devices = append(devices, device)
		}
	}
	return devices
}
