package keyring

// An approved creator lets a group create volumes by approving its first renewal key, which every member can derive.

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/blindfs/blindfs/internal/client/naming"
	"github.com/blindfs/blindfs/internal/protocol/chain"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// SignCreatorGrant returns the statements with which the members of group can create volumes.
func SignCreatorGrant(group Group, signer *Identity, trust Trust) (*wire.CreatorGrant, error) {
	if err := CheckCreator(signer, trust); err != nil {
		return nil, err
	}
	approval := &wire.Approval{MemberName: group.keyring.volume.Name, Role: wire.Role_ADMIN, DeviceKey: group.keyring.records[0].GroupRenewalKey, RecipientHash: trust.Recovery.hash[:]}
	signed, err := signApproval(chain.KindApproval, approval, 0, 0, signer)
	return &wire.CreatorGrant{Approvals: [][]byte{trust.CreatorApproval, signed}, RecoveryRecipient: trust.Recovery.String()}, err
}

// CheckCreator fails unless the root has approved creator to create volumes and groups.
func CheckCreator(creator *Identity, trust Trust) error {
	if err := checkCredentials(creator, trust); err != nil {
		return err
	}
	if trust.getCreatorApproval(creator) == nil {
		return errcode.New(errcode.PermissionDenied, "root key %v has not approved this device to create volumes", trust.Root)
	}
	if trust.Recovery == nil {
		return errcode.New(errcode.InvalidArgument, "no recovery recipient is configured")
	}
	return nil
}

// Create returns a volume with a random ID and a random key for epoch 1. Its administrators are
// creator and the recovery identity.
func Create(name string, creator *Identity, trust Trust) (*wire.Volume, error) {
	return CreateWithFolding(name, naming.Exact, creator, trust)
}

// CreateWithFolding is Create for a volume that compares names by folding.
func CreateWithFolding(name string, folding naming.Folding, creator *Identity, trust Trust) (*wire.Volume, error) {
	if err := CheckCreator(creator, trust); err != nil {
		return nil, fmt.Errorf("create volume %q: %w", name, err)
	}
	device := NewDevice(trust.getCreatorApproval(creator).MemberName, wire.Role_ADMIN, creator)
	return createVolume(name, creator, trust, device, &wire.KeyringRecord{Delegations: [][]byte{trust.CreatorApproval}, NameFolding: uint32(folding)})
}

// CreateAsMember is CreateWithFolding for the identity of k, which is the keyring of a group with a creator grant. creator is
// that identity's device.
func (k *Keyring) CreateAsMember(name string, folding naming.Folding, creator Device, trust Trust) (*wire.Volume, error) {
	// A member of the group could sign a third approval, with another recipient.
	grant, signers, groupKey := k.volume.CreatorGrant, administrators{string(trust.Root[:]): true}, deriveRenewalKey(k.epochKeys[0])
	if err := signers.delegate(grant.GetApprovals(), 0, 0); err != nil || len(grant.GetApprovals()) != 2 || !signers[string(getPublicKey(groupKey))] {
		return nil, errcode.New(errcode.Corrupt, "root key %v has not approved %q to create volumes", trust.Root, k.volume.Name)
	}
	approval, _ := chain.DecodeApproval(grant.Approvals[1])
	recovery, err := ParseRecipient([]byte(grant.RecoveryRecipient))
	if err != nil || !bytes.Equal(recovery.hash[:], approval.RecipientHash) {
		return nil, errcode.New(errcode.Corrupt, "the recovery recipient of %q is not the one that its approval signs", k.volume.Name)
	}
	creator.Role, trust.Recovery = wire.Role_ADMIN, recovery
	delegation, err := signApproval(chain.KindApproval, creator.newApproval(), 0, 0, &Identity{signingKey: groupKey})
	if err != nil {
		return nil, err
	}
	authority := &wire.KeyringRecord{Delegations: append(slices.Clone(grant.Approvals), delegation), RemovedAdministrators: [][]byte{approval.Signer, approval.DeviceKey}}
	authority.NameFolding = uint32(folding)
	return createVolume(name, k.identity, trust, creator, authority)
}
