package cluster

// Clients accept a volume from anyone who has ever been a member of a group with a creator grant. Servers accept it only
// from a current member.

import (
	"bytes"
	"context"
	"slices"

	"github.com/blindfs/blindfs/internal/protocol/chain"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
)

// creatorApprovalCount is the length of wire.CreatorGrant.Approvals.
const creatorApprovalCount = 2

func applySetCreatorGrant(tx *auditWriter, request *wire.SetCreatorGrantRequest) error {
	group := findVolume(tx, request.Group)
	if len(group.GetGroupKey()) == 0 {
		return errcode.New(errcode.NotFound, "group %016x", request.Group)
	}
	entry := &wire.AuditEntry{Action: wire.AuditEntry_ALLOW_CREATION, Volume: group.Id, VolumeName: group.Name}
	if request.Grant == nil {
		entry.Action = wire.AuditEntry_DISALLOW_CREATION
	}
	if (group.CreatorGrant == nil) != (request.Grant == nil) {
		tx.appendEntry(entry)
	}
	group.CreatorGrant = request.Grant
	storeVolume(tx, group)
	return nil
}

func (s *service) handleSetCreatorGrant(ctx context.Context, origin *rpc.Mutation, peer rpc.Peer, request *wire.SetCreatorGrantRequest) (*wire.Empty, error) {
	if grant := request.Grant; grant != nil {
		if len(grant.Approvals) != creatorApprovalCount || len(grant.RecoveryRecipient) > maxKeyTextSize {
			return nil, errcode.New(errcode.InvalidArgument, "grant has %d approvals and a recipient of %d bytes, expected %d and at most %d",
				len(grant.Approvals), len(grant.RecoveryRecipient), creatorApprovalCount, maxKeyTextSize)
		}
		for _, signed := range grant.Approvals {
			if err := verifySignature(chain.KindApproval, 0, signed); err != nil {
				return nil, err
			}
		}
	}
	if err := s.requireLevelEverywhere(ctx); err != nil {
		return nil, err
	}
	return &wire.Empty{}, s.proposeMemberCommand(ctx, origin, peer, &wire.MemberCommand{SetCreatorGrant: request})
}

// findCreatorApproval returns signed if it is a valid approval of deviceKey for the organization, and else nil. The caller
// compares its signer with a root key.
func findCreatorApproval(signed, deviceKey []byte) *wire.Approval {
	if verifySignature(chain.KindApproval, 0, signed) != nil {
		return nil
	}
	if approval := (storedApproval{signed: signed}).decode(); bytes.Equal(approval.DeviceKey, deviceKey) {
		return approval
	}
	return nil
}

// checkCreator fails unless one of the device's groups lets it create volume, whose members must be itself and the root.
func checkCreator(reader kv.Reader, deviceKey []byte, volume *wire.Volume) error {
	refusal := errcode.New(errcode.PermissionDenied, "only administrators of the cluster create groups, and only they and the groups named in 'blindfs group allow-create' create volumes")
	devices, err := parseMembers(volume.Id, volume.Members)
	if err != nil || len(devices) != 2 || len(volume.Keyring) != 1 || chain.IsGroupName(volume.Name) || isDisabled(reader, deviceKey) {
		return refusal
	}
	first, _ := chain.DecodeRecord(volume.Keyring[0])
	creator, root := devices[0], devices[1]
	if len(first.GetDelegations()) <= creatorApprovalCount || !bytes.Equal(creator.DeviceKey, deviceKey) || creator.IsGroup || root.IsGroup || root.Role != wire.Role_ADMIN {
		return refusal
	}
	for _, group := range listDeviceGroups(reader, deviceKey) {
		stored := findVolumeByName(reader, group.name)
		if grant := stored.CreatorGrant; grant != nil && slices.EqualFunc(grant.Approvals, first.Delegations[:creatorApprovalCount], bytes.Equal) {
			if bytes.Equal(root.DeviceKey, getRootKey(reader, stored.Id)) && root.member.Recipient == grant.RecoveryRecipient {
				return checkEnrolledName(reader, creator.Approval)
			}
		}
	}
	return refusal
}
