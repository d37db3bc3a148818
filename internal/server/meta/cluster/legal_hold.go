package cluster

import (
	"bytes"
	"context"
	"slices"
	"strings"

	"github.com/blindfs/blindfs/internal/protocol/chain"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
)

func checkNotHeld(infos ...*wire.SnapshotInfo) error {
	for _, info := range infos {
		if info.Hold != nil {
			return errcode.New(errcode.PermissionDenied, "snapshot %q is under the legal hold %q", info.Name, info.Hold.Reason)
		}
	}
	return nil
}

// checkVolumeNotHeld includes the holds that only the other site has, because the mirror would purge the volume there too.
func checkVolumeNotHeld(reader kv.Reader, volume uint64) error {
	if slices.Contains(GetSite(reader).PeerHeldVolumes, volume) {
		return errcode.New(errcode.PermissionDenied, "the standby has an unmirrored snapshot of volume %q under a legal hold; release it there after 'blindfs mirror switch'", findVolume(reader, volume).GetName())
	}
	return checkNotHeld(listSnapshots(reader, volume)...)
}

func encodeHoldApproverKey(holdID uint64, deviceKey []byte) []byte {
	return slices.Concat(encodeIDKey(prefixHoldApprover, holdID), deviceKey)
}

// applyPlaceHold records the volume's administrators, so that none can invite a second one to release the hold.
func applyPlaceHold(tx *auditWriter, request *wire.PlaceHoldRequest) (*wire.SnapshotInfo, error) {
	info, err := loadSnapshot(tx, request.Snapshot)
	switch {
	case err != nil || info.Hold != nil && info.Hold.Reason == request.Reason:
		return info, err
	case info.Hold != nil:
		return nil, errcode.New(errcode.Exists, "snapshot %q has the legal hold %q", info.Name, info.Hold.Reason)
	}
	volume := request.Snapshot.Volume
	info.Hold = &wire.LegalHold{Id: issueSnapshotID(tx, false), Reason: request.Reason, TimeNs: tx.time.UnixNano()}
	for _, stored := range listApprovals(tx, volume) {
		if approval, _ := chain.DecodeApproval(stored.signed); approval.GetRole() == wire.Role_ADMIN {
			tx.Set(encodeHoldApproverKey(info.Hold.Id, stored.deviceKey), []byte(approval.MemberName))
		}
	}
	info.Hold.PlacedBy, _ = getApproverName(tx, info.Hold)
	storeSnapshot(tx, volume, info)
	tx.recordSnapshot(wire.AuditEntry_PLACE_HOLD, volume, info)
	return info, nil
}

// getApproverName returns the caller's member name if the hold recorded its device, and else its certificate name.
func getApproverName(tx *auditWriter, hold *wire.LegalHold) (name string, isRecorded bool) {
	if member := tx.Get(encodeHoldApproverKey(hold.Id, decodePrincipal(tx.caller))); member != nil {
		return string(member), true
	}
	return tx.caller, false
}

// findLaterApprover returns the person of an enabled device if the hold recorded one of that person's devices, and else "".
// A name that was enrolled again has none of its earlier devices.
func findLaterApprover(reader kv.Reader, hold *wire.LegalHold, deviceKey []byte) string {
	name := getPersonName(reader, deviceKey)
	isRecorded := func(enrolment *wire.Approval) bool {
		return string(reader.Get(encodeHoldApproverKey(hold.Id, enrolment.DeviceKey))) == name
	}
	if isEnabledDeviceOf(reader, deviceKey, name) && slices.ContainsFunc(listEnrolments(reader, name), isRecorded) {
		return name
	}
	return ""
}

// checkCertificateHolder fails unless the certificate called name stands for a known person, whose other approvals then count
// as the same. Its holder could otherwise approve again as a member. deviceKey is proven, or nil.
func checkCertificateHolder(reader kv.Reader, request *wire.ReleaseHoldRequest, name string, deviceKey []byte) error {
	for _, key := range listKeys(reader, encodeHoldApproverKey(request.HoldId, nil)) {
		recordedKey := key[len(encodeHoldApproverKey(request.HoldId, nil)):]
		if bytes.Equal(recordedKey, deviceKey) && !isDisabled(reader, deviceKey) || hasMemberName(reader, recordedKey, name) {
			return nil
		}
	}
	creator := findCreatorApproval(request.CreatorApproval, deviceKey)
	isCreator := creator.GetMemberName() == name && bytes.Equal(creator.Signer, getRootKey(reader, request.Snapshot.GetVolume())) && !isDisabled(reader, deviceKey)
	if isCreator || len(listEnabledEnrolments(reader, name)) > 0 {
		return nil
	}
	if deviceKey == nil && len(request.DeviceKey) > 0 {
		return errcode.New(errcode.PermissionDenied, "certificate %q can approve a release only with a proof of its identity, "+
			"which clients send from feature level %d on; upgrade this client", name, format.FeatureLevel4)
	}
	return errcode.New(errcode.PermissionDenied, "certificate %q cannot approve a release, because one person could hold it and a member's device; "+
		"it needs the name of an enrolled person, or the identity that 'cluster init' or 'recover' wrote for it", name)
}

// listApproverNames returns name, and for an administrator of the cluster also the recorded members that are the
// same person: those with its identity, or with a device that has its certificate name in any volume.
func listApproverNames(reader kv.Reader, hold *wire.LegalHold, name string, request *wire.ReleaseHoldRequest) []string {
	names := []string{name}
	if request.IsMember {
		return names
	}
	for _, key := range listKeys(reader, encodeHoldApproverKey(hold.Id, nil)) {
		deviceKey, member := key[len(encodeHoldApproverKey(hold.Id, nil)):], string(reader.Get(key))
		if !slices.Contains(names, member) && (bytes.Equal(deviceKey, request.DeviceKey) || hasMemberName(reader, deviceKey, name)) {
			names = append(names, member)
		}
	}
	return names
}

// hasMemberName reports whether a device belongs to a member called name in some volume.
func hasMemberName(reader kv.Reader, deviceKey []byte, name string) bool {
	return slices.ContainsFunc(listDeviceVolumes(reader, deviceKey), func(volumeName string) bool {
		volume := wire.DecodeStored[wire.Volume](reader.Get(encodeVolumeKey(volumeName)))
		approval, _ := chain.DecodeApproval(reader.Get(encodeApprovalKey(volume.GetId(), deviceKey)))
		return approval.GetMemberName() == name
	})
}

// isApprovalValid reports whether a hold has a first approval whose author is still an administrator. An approval
// from below feature level 2 does not name its author's certificate, and must be repeated.
func isApprovalValid(reader kv.Reader, volume uint64, hold *wire.LegalHold) bool {
	if hold.IsApproverMember {
		return getRole(reader, decodePrincipal(hold.ApproverPrincipal), findVolume(reader, volume).GetName()) == wire.Role_ADMIN
	}
	return hold.ApproverPrincipal != "" && !slices.Contains(readRevokedAdministrators(reader), hold.ApproverPrincipal)
}

// clearLapsedApproval removes an invalid first approval from hold, which may be nil, and reports whether it had one.
// An approval from below feature level 2 stays until the next replaces it.
func clearLapsedApproval(reader kv.Reader, volume uint64, hold *wire.LegalHold) bool {
	if hold.GetApproverPrincipal() == "" || isApprovalValid(reader, volume, hold) {
		return false
	}
	hold.ReleaseApprovedBy, hold.ApproverPrincipal, hold.ApproverNames, hold.IsApproverMember = "", "", "", false
	return true
}

// deleteLapsedApprovals follows a change of a volume's roles, so that no later promotion revives an approval.
func deleteLapsedApprovals(tx kv.Writer, volume uint64) {
	for _, info := range listSnapshots(tx, volume) {
		if clearLapsedApproval(tx, volume, info.Hold) {
			storeSnapshot(tx, volume, info)
		}
	}
}

// applyReleaseHold ignores a hold that does not exist, because the request may be a duplicate.
func applyReleaseHold(tx *auditWriter, request *wire.ReleaseHoldRequest) (*wire.SnapshotInfo, error) {
	info, err := loadSnapshot(tx, request.Snapshot)
	if err != nil || info.Hold == nil || info.Hold.Id != request.HoldId {
		return info, err
	}
	volume, hold := request.Snapshot.Volume, info.Hold
	name, isRecorded := getApproverName(tx, hold)
	if request.IsMember && !isRecorded && request.AcceptsLaterDevices {
		name = findLaterApprover(tx, hold, decodePrincipal(tx.caller))
		isRecorded = name != ""
	}
	if request.IsMember && !isRecorded {
		return nil, errcode.New(errcode.PermissionDenied, "this device did not administer the volume when the legal hold %q was placed", hold.Reason)
	}
	isFirst, isSecond := hold.ReleaseApprovedBy == "", hold.ReleaseApprovedBy != name
	var names []string
	if tx.hasFeatureLevel2() {
		names = listApproverNames(tx, hold, name, request)
		isFirst = !isApprovalValid(tx, volume, hold)
		isSecond = !slices.ContainsFunc(names, func(name string) bool { return strings.Contains("\n"+hold.ApproverNames, "\n"+name+"\n") })
	}
	switch {
	case isFirst:
		if hold.ReleaseApprovedBy = name; tx.hasFeatureLevel2() {
			hold.ApproverPrincipal, hold.ApproverNames, hold.IsApproverMember = tx.caller, strings.Join(names, "\n")+"\n", request.IsMember
		}
		tx.recordSnapshot(wire.AuditEntry_APPROVE_RELEASE, volume, info)
	case isSecond:
		tx.recordSnapshot(wire.AuditEntry_RELEASE_HOLD, volume, info)
		for _, key := range listKeys(tx, encodeHoldApproverKey(hold.Id, nil)) {
			tx.Delete(key)
		}
		info.Hold = nil
	}
	storeSnapshot(tx, volume, info)
	return info, nil
}

func (s *service) handlePlaceHold(ctx context.Context, origin *rpc.Mutation, peer rpc.Peer, request *wire.PlaceHoldRequest) (*wire.SnapshotInfo, error) {
	if err := validateName("reason", request.Reason); err != nil {
		return nil, err
	}
	return s.proposeSnapshotCommand(ctx, origin, peer.Name, &wire.SnapshotCommand{Command: &wire.SnapshotCommand_PlaceHold{PlaceHold: request}})
}

func (s *service) handleReleaseHold(ctx context.Context, origin *rpc.Mutation, peer rpc.Peer, request *wire.ReleaseHoldRequest) (*wire.SnapshotInfo, error) {
	request.IsMember, request.AcceptsLaterDevices = peer.IsMember, s.features.HasLevel(format.FeatureLevel4)
	if !peer.IsMember && request.AcceptsLaterDevices {
		deviceKey, _ := chain.VerifyDeviceProof(request.Snapshot.GetVolume(), request.Snapshot.GetDeviceProof()) // An operator has none.
		if deviceKey != nil {
			request.DeviceKey = deviceKey
		}
		err := s.group.Read(ctx, func(reader kv.Reader) error {
			if info, _ := loadSnapshot(reader, request.Snapshot); info.GetHold() == nil || info.Hold.Id != request.HoldId {
				return nil // The command changes nothing.
			}
			return checkCertificateHolder(reader, request, peer.Name, deviceKey)
		})
		if err != nil {
			return nil, err
		}
	}
	if request.CreatorApproval = nil; request.Snapshot != nil {
		request.Snapshot.DeviceProof = nil // A reader of the log could use it again.
	}
	return s.proposeSnapshotCommand(ctx, origin, peer.Name, &wire.SnapshotCommand{Command: &wire.SnapshotCommand_ReleaseHold{ReleaseHold: request}})
}
