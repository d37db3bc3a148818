package cluster

import (
	"bytes"
	"cmp"
	"context"
	"encoding/hex"
	"slices"
	"time"

	"github.com/blindfs/blindfs/internal/protocol/chain"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
)

// maxKeyTextSize exceeds the size of a post-quantum age recipient, and of a key wrapped to one.
const maxKeyTextSize = 4096

// decodePrincipal returns the device key in a member's certificate name.
func decodePrincipal(name string) []byte {
	key, _ := hex.DecodeString(name)
	return key
}

func encodeApprovalKey(volume uint64, deviceKey []byte) []byte {
	return append(encodeIDKey(prefixApproval, volume), deviceKey...)
}

func encodeGrantKey(volume uint64, commitment, deviceKey []byte) []byte {
	return slices.Concat(encodeIDKey(prefixGrant, volume), commitment, deviceKey)
}

func encodeRecipientKey(hash []byte) []byte { return append([]byte{prefixRecipient}, hash...) }

// findApproval returns nil unless the volume has the device. Every approval was parsed before it was stored.
func findApproval(reader kv.Reader, volume uint64, deviceKey []byte) *wire.Approval {
	approval, _ := chain.DecodeApproval(reader.Get(encodeApprovalKey(volume, deviceKey)))
	return approval
}

type storedApproval struct{ deviceKey, signed []byte }

func (s storedApproval) decode() *wire.Approval {
	approval, _ := chain.DecodeApproval(s.signed) // It was parsed before it was stored.
	return approval
}

// listApprovals returns the approvals of a volume's devices, in order of device key.
func listApprovals(reader kv.Reader, volume uint64) (approvals []storedApproval) {
	scanPrefix(reader, encodeApprovalKey(volume, nil), nil, func(deviceKey, signed []byte) bool {
		approvals = append(approvals, storedApproval{deviceKey, signed})
		return true
	})
	return approvals
}

// device is a decoded wire.Member.
type device struct {
	*wire.Approval
	member *wire.Member
}

// parseApproval checks all of an approval or offer but its signature and its signer's authority.
func parseApproval(volume uint64, signed []byte) (*wire.Approval, error) {
	approval, err := chain.DecodeApproval(signed)
	if err != nil {
		return nil, errcode.New(errcode.InvalidArgument, "%v", err)
	}
	if approval.VolumeId != volume {
		return nil, errcode.New(errcode.InvalidArgument, "approval is for volume %016x, expected %016x", approval.VolumeId, volume)
	}
	return approval, chain.ValidateName("member name", approval.MemberName)
}

// verifySignature runs before a command is proposed. An approval that clients reject would keep them
// from ever starting another epoch.
func verifySignature(kind chain.Kind, volume uint64, signed []byte) error {
	approval, err := parseApproval(volume, signed)
	if err == nil && !chain.IsSignedBy(kind, signed, approval.Signer) {
		return errcode.New(errcode.InvalidArgument, "the signature on the approval of member %q is invalid", approval.MemberName)
	}
	return err
}

func checkSigner(reader kv.Reader, volume *wire.Volume, signer []byte) error {
	if getRole(reader, signer, volume.Name) != wire.Role_ADMIN {
		return errcode.New(errcode.PermissionDenied, "signer %x is not an administrator of volume %q", signer, volume.Name)
	}
	return nil
}

func parseMembers(volume uint64, members []*wire.Member) ([]device, error) {
	if len(members) > wire.MaxMembersPerRequest {
		return nil, errcode.New(errcode.TooLarge, "request has %d members, limit %d", len(members), wire.MaxMembersPerRequest)
	}
	devices, isListed := make([]device, len(members)), map[string]bool{}
	for index, member := range members {
		approval, err := parseApproval(volume, member.Approval)
		switch {
		case err != nil:
			return nil, err
		case len(member.Grant) == 0 || max(len(member.Grant), len(member.Recipient)) > maxKeyTextSize:
			return nil, errcode.New(errcode.InvalidArgument, "member %q has a grant of %d bytes and a recipient of %d, expected 1 to %d", approval.MemberName, len(member.Grant), len(member.Recipient), maxKeyTextSize)
		case !bytes.Equal(chain.Hash([]byte(member.Recipient)), approval.RecipientHash):
			return nil, errcode.New(errcode.InvalidArgument, "the recipient of member %q is not the one in its approval", approval.MemberName)
		case isListed[string(approval.DeviceKey)]:
			return nil, errcode.New(errcode.InvalidArgument, "device %x is listed twice", approval.DeviceKey)
		}
		devices[index], isListed[string(approval.DeviceKey)] = device{approval, member}, true
	}
	return devices, nil
}

func (d device) store(tx kv.Writer, volume *wire.Volume) {
	setCopy(tx, encodeGrantKey(volume.Id, volume.KeyCommitment, d.DeviceKey), d.member.Grant)
	storeApproval(tx, volume, d.Approval, d.member.Approval)
	if key := encodeRecipientKey(d.RecipientHash); tx.Get(key) == nil {
		tx.Set(key, []byte(d.member.Recipient))
	}
}

func storeApproval(tx kv.Writer, volume *wire.Volume, approval *wire.Approval, signed []byte) {
	setCopy(tx, encodeApprovalKey(volume.Id, approval.DeviceKey), signed)
	storeRole(tx, volume, approval)
}

// needsFeatureLevel3 reports whether a replica of an earlier release would store d differently.
func (d device) needsFeatureLevel3() bool { return d.IsPerson || d.IsGroup || d.member.IsDisabled }

// checkRecipients fails if one of devices must not get the key of volume.
func checkRecipients(reader kv.Reader, volume *wire.Volume, devices []device) error {
	for _, d := range devices {
		if err := cmp.Or(checkNotDisabled(reader, d.DeviceKey), checkEnrolledName(reader, d.Approval)); err != nil {
			return err
		}
		switch {
		case isDenied(volume, d.MemberName):
			return errcode.New(errcode.PermissionDenied, "%q is denied in volume %q; see 'blindfs member allow'", d.MemberName, volume.Name)
		case d.IsGroup && (len(volume.GroupKey) > 0 || findGroup(reader, d.Approval) == nil):
			return errcode.New(errcode.InvalidArgument, "%q does not exist, or %q is a group itself", d.MemberName, volume.Name)
		case d.IsGroup && chain.GetGroupEpoch(d.member.Grant) != getGrantableEpoch(reader, volume, findGroup(reader, d.Approval)):
			return newGroupGrantError(volume, d.Approval)
		}
	}
	return nil
}

// applyAddMembers needs no entry in the access log, because it withdraws nothing.
func applyAddMembers(tx *auditWriter, request *wire.AddMembersRequest) error {
	volume, err := loadStoredVolume(tx, request.Volume, tx.hasFeatureLevel2())
	if err != nil {
		return err
	}
	devices, err := parseMembers(volume.Id, request.Members)
	if err != nil {
		return err
	}
	if err := checkRecipients(tx, volume, devices); err != nil {
		exposeKey(tx, volume) // The refused grant stays in the Raft log.
		return err
	}
	var added []device
	for _, d := range devices {
		if d.Epoch != volume.KeyEpoch {
			return newEpochConflict(volume, d.Epoch)
		}
		if request.IsOwnPerson {
			err = checkOwnDevice(tx, volume, d.Approval)
		} else {
			err = checkSigner(tx, volume, d.Signer)
		}
		if err != nil {
			return err
		}
		switch existing := findApproval(tx, volume.Id, d.DeviceKey); {
		case existing == nil:
			if added = append(added, d); d.Role == wire.Role_ADMIN {
				volume.Delegations = append(volume.Delegations, d.member.Approval)
			}
		case existing.Role != d.Role || existing.MemberName != d.MemberName || !bytes.Equal(existing.RecipientHash, d.RecipientHash):
			return errcode.New(errcode.Exists, "the device belongs to member %q of volume %q, with role %s", existing.MemberName, volume.Name, chain.FormatRole(existing.Role))
		}
	}
	if err := checkPeopleComplete(tx, volume, devices); err != nil && !request.IsOwnPerson {
		return err
	}
	if volume.SizeVT() > MaxVolumeSize/2 {
		return errcode.New(errcode.TooLarge, "volume %q would gain %d administrators in one key epoch; start a new epoch first", volume.Name, len(volume.Delegations))
	}
	storeVolume(tx, volume)
	for _, d := range added {
		d.store(tx, volume)
	}
	for _, d := range devices {
		closeInvitations(tx, volume.Id, d.MemberName, d.DeviceKey)
	}
	return nil
}

func applyMemberCommand(tx *auditWriter, now time.Time, command *wire.MemberCommand) error {
	switch {
	case command.CreateInvitation != nil:
		return applyCreateInvitation(tx, now, command.CreateInvitation)
	case command.RedeemInvitation != nil:
		return applyRedeemInvitation(tx, now, command.RedeemInvitation)
	case command.CancelInvitations != nil:
		closeInvitations(tx, command.CancelInvitations.Volume, command.CancelInvitations.MemberName, command.CancelInvitations.DeviceKey)
	case command.AddMembers != nil:
		return applyAddMembers(tx, command.AddMembers)
	case command.StageGrants != nil:
		return applyStageGrants(tx, command.StageGrants)
	case command.StartEpoch != nil:
		return applyStartEpoch(tx, command.StartEpoch)
	case command.DeleteVolume != nil:
		return applyDeleteVolume(tx, command.DeleteVolume.Volume, command.AlwaysDeferPurge)
	case command.RevokeAdministrator != nil:
		appendAccessChange(tx, &wire.AccessChange{Principals: []string{command.RevokeAdministrator.Name}})
	case command.DisableDevices != nil:
		applyDisableDevices(tx, command.DisableDevices)
	case command.InvitePerson != nil:
		return applyInvitePerson(tx, now, command.InvitePerson)
	case command.EnrolDevice != nil:
		return applyEnrolDevice(tx, command.EnrolDevice)
	case command.AddGrants != nil:
		return applyAddGrants(tx, command.AddGrants, command.IgnoresGroupGrants)
	case command.SetCreatorGrant != nil:
		return applySetCreatorGrant(tx, command.SetCreatorGrant)
	case command.RestorePeople != nil:
		applyRestorePeople(tx, command.RestorePeople)
	case command.ExposeKeys:
		applyExposeKeys(tx)
	case command.FinishRemoval != nil:
		tx.Delete(encodePendingRemovalKey(command.FinishRemoval.Volume, command.FinishRemoval.KeyEpoch))
	default:
		return errcode.New(errcode.UnsupportedVersion, "member command has no known field")
	}
	return nil
}

func (s *service) proposeMemberCommand(ctx context.Context, origin *rpc.Mutation, peer rpc.Peer, command *wire.MemberCommand) error {
	return s.proposeCommand(ctx, origin, &wire.ClusterCommand{Member: command, Caller: peer.Name}).err
}

func (s *service) handleAddMembers(ctx context.Context, origin *rpc.Mutation, peer rpc.Peer, request *wire.AddMembersRequest) (*wire.Empty, error) {
	devices, err := parseMembers(request.Volume, request.Members)
	for _, d := range devices {
		err = cmp.Or(err, verifySignature(chain.KindApproval, request.Volume, d.member.Approval))
	}
	if err == nil && (request.IsOwnPerson || slices.ContainsFunc(devices, device.needsFeatureLevel3)) {
		err = s.requireLevelEverywhere(ctx)
	}
	if err == nil { // Only a grant that has lost a race is refused after it was logged.
		err = s.group.Read(ctx, func(reader kv.Reader) error {
			if volume := findVolume(reader, request.Volume); volume != nil {
				return cmp.Or(checkRecipients(reader, volume, devices), checkSignersNotDenied(reader, volume, devices, request.IsOwnPerson), checkPersonApprovals(reader, volume, devices))
			}
			return nil
		})
	}
	if err != nil {
		return nil, err
	}
	if err := s.proposeMemberCommand(ctx, origin, peer, &wire.MemberCommand{AddMembers: request}); err != nil {
		return nil, err
	}
	for _, d := range devices {
		s.config.Logger.Info("member approved", "caller", peer.Name, "volume_id", request.Volume, "member", d.MemberName,
			"device", hex.EncodeToString(d.DeviceKey), "role", chain.FormatRole(d.Role))
	}
	return &wire.Empty{}, nil
}

func (s *service) handleListMembers(ctx context.Context, peer rpc.Peer, request *wire.ListMembersRequest) (*wire.ListMembersResponse, error) {
	if err := validateToken("page_token", request.PageToken); err != nil {
		return nil, err
	}
	response := &wire.ListMembersResponse{}
	return response, s.group.Read(ctx, func(live kv.Reader) error {
		reader, err := openKeyringTables(live, peer, request.Snapshot)
		if err != nil {
			return err
		}
		if request.IsGroup && len(findVolume(reader, request.Volume).GetGroupKey()) == 0 {
			return errcode.New(errcode.PermissionDenied, "volume %016x is not a group", request.Volume)
		}
		volume, err := loadVolumeAt(reader, request.Volume, request.KeyEpoch, true)
		if err != nil {
			return err
		}
		if request.IsRenewal {
			if err := checkRenewable(reader, volume); err != nil {
				return err
			}
			if err := s.renewalLeases.acquireLease(volume.Id, volume.KeyEpoch, peer.Name); err != nil {
				return err
			}
		}
		size := 0
		scanPrefix(reader, encodeApprovalKey(request.Volume, nil), request.PageToken, func(deviceKey, signed []byte) bool {
			if size >= maxPageSize {
				response.NextPageToken = deviceKey
				return false
			}
			member := &wire.Member{Approval: signed, IsDisabled: isDisabledIn(live, deviceKey, volume.Name)}
			if request.IncludeRecipients {
				approval, _ := chain.DecodeApproval(signed)
				member.Recipient = string(reader.Get(encodeRecipientKey(approval.GetRecipientHash())))
			}
			if request.IncludeGrants && member.IsDisabled {
				member.Grant = []byte(chain.WithheldGrant)
			} else if request.IncludeGrants {
				member.Grant = reader.Get(encodeGrantKey(volume.Id, volume.KeyCommitment, deviceKey))
			}
			response.Members, size = append(response.Members, member), size+member.SizeVT()
			return true
		})
		return nil
	})
}
