package keyring

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/blindfs/blindfs/internal/protocol/chain"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// Device is one identity of a member, with its role in a volume.
type Device struct {
	MemberName, Name string
	Role             wire.Role
	Key              VerifyingKey
	// IsDisabled is set if a server says so, or a renewal has excluded the device. It must get no key.
	IsDisabled bool
	// IsPerson is set if the device may approve the other devices of its person.
	IsPerson bool
	// IsGroup is set if the member is a group, which Key identifies.
	IsGroup bool

	recipientHash []byte
	// recipient is empty if it was not requested.
	recipient string
	// approval is nil for a device that is not approved yet.
	approval []byte
}

// NewDevice describes an identity that the caller holds.
func NewDevice(memberName string, role wire.Role, identity *Identity) Device {
	return Device{
		MemberName: memberName, Name: firstDeviceName, Role: role, Key: identity.VerifyingKey(),
		recipient: identity.recipient.String(), recipientHash: identity.recipient.hash[:],
	}
}

// DescribeFoundDevice returns a device that a server has found under memberName. It verifies nothing.
func DescribeFoundDevice(memberName string, found *wire.FindMemberDevicesResponse_Device) Device {
	device := Device{MemberName: memberName, Name: found.Name, IsDisabled: found.IsDisabled, recipientHash: found.RecipientHash}
	copy(device.Key[:], found.Key)
	return device
}

// Fingerprint returns the fingerprint of the device's public keys.
func (d Device) Fingerprint() Fingerprint { return computeFingerprint(d.Key[:], d.recipientHash) }

func (d Device) newApproval() *wire.Approval {
	return &wire.Approval{MemberName: d.MemberName, DeviceName: d.Name, Role: d.Role, DeviceKey: d.Key[:], RecipientHash: d.recipientHash, IsPerson: d.IsPerson, IsGroup: d.IsGroup}
}

// describeMember verifies nothing. approval is the decoded one of member.
func describeMember(member *wire.Member, approval *wire.Approval) Device {
	return Device{
		MemberName: approval.MemberName, Name: approval.DeviceName, Role: approval.Role, Key: VerifyingKey(approval.DeviceKey),
		IsDisabled: member.IsDisabled, IsPerson: approval.IsPerson, IsGroup: approval.IsGroup,
		recipientHash: approval.RecipientHash, recipient: member.Recipient, approval: member.Approval,
	}
}

// parseRecipient returns the recipient that the device's fingerprint and approval name.
func (d Device) parseRecipient() (*Recipient, error) {
	recipient, err := ParseRecipient([]byte(d.recipient))
	if err != nil || !bytes.Equal(recipient.hash[:], d.recipientHash) {
		return nil, errcode.New(errcode.Corrupt, "the recipient of member %q is not that of device %v", d.MemberName, d.Fingerprint())
	}
	return recipient, nil
}

func signApproval(kind chain.Kind, approval *wire.Approval, volume uint64, epoch uint32, signer *Identity) ([]byte, error) {
	if err := chain.ValidateName("member name", approval.MemberName); err != nil {
		return nil, err
	}
	approval.Version, approval.VolumeId, approval.Epoch, approval.Signer = format.Version, volume, epoch, signer.getDeviceKey()
	return chain.Sign(kind, approval, signer.signingKey)
}

func hashDevices(devices []Device) []byte {
	approvals := make([][]byte, len(devices))
	for index, device := range slices.SortedFunc(slices.Values(devices), compareDevices) {
		approvals[index] = device.approval
	}
	return chain.HashMembers(approvals)
}

func compareDevices(a, b Device) int { return bytes.Compare(a.Key[:], b.Key[:]) }

// Approve signs the device's role and wraps the current key to it. The caller has confirmed the
// device's fingerprint.
func (k *Keyring) Approve(device Device) (*wire.Member, error) {
	if err := k.CheckAdministrator(); err != nil {
		return nil, err
	}
	return k.newMember(device)
}

func (k *Keyring) newMember(device Device) (*wire.Member, error) {
	grant, err := k.WrapCurrentKey(device)
	if err != nil {
		return nil, err
	}
	approval, err := signApproval(chain.KindApproval, device.newApproval(), k.volume.Id, k.Epoch(), k.identity)
	return &wire.Member{Approval: approval, Recipient: device.recipient, Grant: grant}, err
}

// WrapCurrentKey returns a grant for a device that the caller has authenticated. It fails for a denied member.
func (k *Keyring) WrapCurrentKey(device Device) ([]byte, error) {
	if slices.Contains(k.DeniedNames(), device.MemberName) {
		return nil, errcode.New(errcode.PermissionDenied, "%q is denied in volume %q; see 'blindfs member allow'", device.MemberName, k.volume.Name)
	}
	return Rotation{key: k.epochKeys[len(k.epochKeys)-1]}.Wrap(device)
}

// SelectApprovedBy returns those of devices, a result of VerifyMembers, that a present or former administrator called name
// has approved, directly or through other administrators. It neither returns nor follows an enrolled device, the recovery
// identity or this device.
func (k *Keyring) SelectApprovedBy(devices []Device, name string) []Device {
	delegations, isSigner := chain.DecodeDelegations(k.volume, k.records), map[string]bool{}
	isExempt := map[VerifyingKey]bool{k.root: true, k.identity.VerifyingKey(): true}
	for _, delegation := range delegations {
		if delegation.MemberName == name {
			isSigner[string(delegation.DeviceKey)] = true
		}
		if delegation.IsPerson {
			isExempt[VerifyingKey(delegation.DeviceKey)] = true
		}
	}
	for _, device := range devices {
		isExempt[device.Key] = isExempt[device.Key] || device.IsPerson || device.IsGroup
	}
	isDelegate := chain.FindDelegates(delegations, isSigner, func(key []byte) bool { return isExempt[VerifyingKey(key)] })
	return slices.DeleteFunc(slices.Clone(devices), func(device Device) bool {
		approval, _ := chain.DecodeApproval(device.approval)
		signer := approval.GetSigner()
		return isExempt[device.Key] || !isSigner[string(signer)] && !isDelegate[string(signer)] && !isDelegate[string(device.Key[:])]
	})
}

// VerifyMembers authenticates a server's complete list of the devices in this epoch. Each that was approved since the
// base needs a signature, and the list must match the member hash of the base and of each later record. It must have
// been read before the keyring, which then knows all its signers.
func (k *Keyring) VerifyMembers(members []*wire.Member) ([]Device, error) {
	devices, err := k.verifyMembers(members)
	if err != nil {
		return nil, fmt.Errorf("members of volume %q: %w", k.volume.Name, err)
	}
	return devices, nil
}

func (k *Keyring) verifyMembers(members []*wire.Member) ([]Device, error) {
	devices, approvals, hashes := make([]Device, len(members)), make([]*wire.Approval, len(members)), make([][]byte, len(members))
	for index, member := range members {
		approval, err := chain.DecodeApproval(member.Approval)
		if err != nil {
			return nil, err
		}
		device := describeMember(member, approval)
		device.IsDisabled = !device.IsGroup && (device.IsDisabled && device.Key != k.root || k.exclusionEpochs[string(device.Key[:])] != 0)
		devices[index], approvals[index], hashes[index] = device, approval, chain.Hash(member.Approval)
	}
	if err := k.verifySigners(members, approvals); err != nil {
		return nil, err
	}
	for index := 1; index < len(devices); index++ {
		if compareDevices(devices[index-1], devices[index]) >= 0 {
			return nil, errcode.New(errcode.Corrupt, "device %v is out of order or repeated", devices[index].Fingerprint())
		}
	}
	for _, record := range k.records[k.baseEpoch-1:] {
		memberHash := sha256.New()
		for index, hash := range hashes {
			if approvals[index].Epoch < record.Epoch {
				memberHash.Write(hash)
			}
		}
		if !bytes.Equal(memberHash.Sum(nil), record.MemberHash) {
			return nil, errcode.New(errcode.Corrupt, "the server's list differs from the one that keyring record %d signs", record.Epoch)
		}
	}
	return devices, nil
}

// verifySigners checks the approvals since the base. Authority spreads from the base's members and the administrators to
// a person's other devices, so that no device approves itself, even through another.
func (k *Keyring) verifySigners(members []*wire.Member, approvals []*wire.Approval) error {
	var verified []*wire.Approval
	unverified := map[string][]int{} // by signer
	for index, approval := range approvals {
		if approval.Epoch >= k.baseEpoch {
			signers := k.getSigners(approval)
			if !signers[string(approval.Signer)] && approval.IsPerson && approval.Role != wire.Role_ADMIN {
				unverified[string(approval.Signer)] = append(unverified[string(approval.Signer)], index)
				continue
			}
			if _, err := signers.verify(chain.KindApproval, members[index].Approval, k.volume.Id); err != nil {
				return err
			}
		}
		verified = append(verified, approval)
	}
	for next := 0; next < len(verified); next++ {
		signer := verified[next]
		exclusionEpoch := k.exclusionEpochs[string(signer.DeviceKey)]
		for _, index := range unverified[string(signer.DeviceKey)] {
			approval := approvals[index]
			hasAuthority := signer.IsPerson && signer.MemberName == approval.MemberName && approval.Role <= signer.Role && (exclusionEpoch == 0 || approval.Epoch < exclusionEpoch)
			if _, err := (administrators{string(signer.DeviceKey): hasAuthority}).verify(chain.KindApproval, members[index].Approval, k.volume.Id); err != nil {
				return err
			}
			verified = append(verified, approval)
		}
		delete(unverified, string(signer.DeviceKey)) // A server can repeat the signer.
	}
	if len(verified) < len(approvals) {
		return errcode.New(errcode.Corrupt, "%d approvals are signed by neither an administrator nor a device of the same person", len(approvals)-len(verified))
	}
	return nil
}

// getSigners returns a set that has the signer of approval if that was an administrator in its epoch.
func (c *verifiedChain) getSigners(approval *wire.Approval) administrators {
	if approval.Epoch < c.exclusionEpochs[string(approval.Signer)] {
		return c.excludedAdministrators
	}
	return c.administrators
}
