package member

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/blindfs/blindfs/internal/client/keyring"
	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/protocol/chain"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// maxConcurrentRevocations bounds the revocations that overlap. Each waits out the lease of any server that is down.
const maxConcurrentRevocations = 16

// revocation is the state of a revocation in one volume.
type revocation struct {
	selection
	// hasInvitations is set once invitations were cancelled.
	hasInvitations bool
	// isAbsent is set if the volume has neither a selected device nor an invitation.
	isAbsent bool
	// deviceKeys has the keys of the selected devices, whether approved or not.
	deviceKeys [][]byte
	// isPersonDevice is set if a selected device had the volume as a device of its person.
	isPersonDevice bool
	// groups has the groups of the volume, unless the member is denied there.
	groups []keyring.Device
}

// Revoke ends the access of a member's device, which is given by name or fingerprint, cancels the invitations that
// it has redeemed, and starts a key epoch. An empty device selects all of the member's devices and open invitations.
// It fails, after all of that, if a group still gives the member access, or a later grant to its person would admit the device.
func (m *Manager) Revoke(ctx context.Context, volume, memberName, device string) error {
	r := &revocation{selection: selection{memberName, device}}
	err := m.runRevocation(ctx, volume, r)
	if err != nil && !r.isAbsent {
		return err
	}
	if r.isPersonDevice {
		err = m.checkDeviceDisabled(ctx, r.selection, r.deviceKeys)
	}
	return errors.Join(m.checkNoGroupAccess(ctx, r.groups, r.selection), err)
}

// checkDeviceDisabled follows a revocation of deviceKeys. It fails if that was for one device, which is enrolled and enabled.
func (m *Manager) checkDeviceDisabled(ctx context.Context, selected selection, deviceKeys [][]byte) error {
	if hasPeople, err := m.client.HasMetaFeatureLevel(ctx, format.FeatureLevel3); err != nil || !hasPeople || selected.device == "" {
		return err
	}
	enrolled, err := m.describeEnrolledDevices(ctx, selected.memberName)
	for _, device := range enrolled {
		if !device.IsDisabled && slices.ContainsFunc(deviceKeys, func(key []byte) bool { return bytes.Equal(key, device.Key[:]) }) {
			return errcode.New(errcode.Exists, "device %q is revoked, but still enrolled, so the next 'group sync', 'group add' or 'member grant' for %q can admit it again; "+
				"run 'blindfs person disable' with --device %v", device.Name, selected.memberName, device.Fingerprint())
		}
	}
	return err
}

// runRevocation starts an epoch even if it finds only invitations. A concurrent approval then either commits first,
// and its device is removed, or conflicts with the epoch and finds its invitation cancelled. A server can also show
// an approved device, which holds the key, as an open invitation.
func (m *Manager) runRevocation(ctx context.Context, volume string, r *revocation) error {
	if r.memberName == "" {
		return errcode.New(errcode.InvalidArgument, "the member name is empty")
	}
	isDenied := false
	err := m.changeKeyring(ctx, volume, func(current *keyring.Keyring) error {
		isDenied = slices.Contains(current.DeniedNames(), r.memberName)
		return m.cancelInvitations(ctx, volume, current, r, wire.Role_NONE)
	})
	if err != nil {
		return r.reportCancellation(err)
	}
	err = m.startEpoch(ctx, volume, func(devices []keyring.Device) error {
		r.groups = nil
		for _, d := range devices {
			if d.IsGroup && !isDenied {
				r.groups = append(r.groups, d)
			} else if !d.IsGroup && r.matches(d) {
				r.deviceKeys, r.isPersonDevice = append(r.deviceKeys, d.Key[:]), r.isPersonDevice || d.IsPerson
			}
		}
		err := r.check(volume, devices)
		if r.hasInvitations && errors.Is(err, errcode.NotFound) {
			return nil
		}
		r.isAbsent = errors.Is(err, errcode.NotFound)
		return err
	}, r.assignRole(wire.Role_NONE))
	return r.reportCancellation(err)
}

// reportCancellation keeps err from being definite if invitations were cancelled before it.
func (r *revocation) reportCancellation(err error) error {
	if err == nil || !r.hasInvitations {
		return err
	}
	return errors.Join(err, errcode.New(errcode.OutcomeUnknown, "invitations of member %q were cancelled before the failure", r.memberName))
}

// checkRoleChange fails if the client would refuse the epoch that gives role to selected, which may match no device.
func (m *Manager) checkRoleChange(ctx context.Context, volume string, known *keyring.Keyring, selected selection, role wire.Role) error {
	current, devices, err := m.listDevices(ctx, volume, known, false)
	if err != nil {
		return err
	}
	if err := selected.check(volume, devices); err != nil && !errors.Is(err, errcode.NotFound) {
		return err
	}
	_, _, err = current.Rotate(keyring.NewRotation(), devices, selected.assignRole(role))
	return err
}

// cancelInvitations includes invitations that do not verify now, because their signer can become an administrator again.
// It cancels none if the change to role would be refused.
func (m *Manager) cancelInvitations(ctx context.Context, volume string, current *keyring.Keyring, r *revocation, role wire.Role) error {
	invitations, err := m.listInvitations(ctx, current, r.memberName)
	if err != nil {
		return err
	}
	cancelledKeys := map[string]bool{}
	for _, invitation := range invitations {
		joined, hasJoined := keyring.DescribeJoinedDevice(r.memberName, invitation)
		isSelected := hasJoined && r.matches(joined)
		if isSelected {
			r.deviceKeys = append(r.deviceKeys, joined.Key[:])
		}
		if isSelected && r.device != "" {
			cancelledKeys[string(joined.Key[:])] = true
		} else if r.device == "" {
			cancelledKeys[""] = true
		}
	}
	if len(cancelledKeys) == 0 {
		return nil
	}
	if err := m.checkRoleChange(ctx, volume, current, r.selection, role); err != nil {
		return err
	}
	for key := range cancelledKeys {
		query := &wire.InvitationQuery{Volume: current.VolumeID(), MemberName: r.memberName, DeviceKey: []byte(key)}
		if _, err := session.CallCluster(ctx, m.client, wire.CancelInvitations, query); err != nil {
			return err
		}
		r.hasInvitations = true
	}
	return nil
}

// cancelInvitationsAbove cancels the selected invitations if the role of one, verified or not, exceeds maxRole.
func (m *Manager) cancelInvitationsAbove(ctx context.Context, volume string, current *keyring.Keyring, r *revocation, maxRole wire.Role) error {
	invitations, err := m.listInvitations(ctx, current, r.memberName)
	if err != nil {
		return err
	}
	for _, invitation := range invitations {
		joined, hasJoined := keyring.DescribeJoinedDevice(r.memberName, invitation)
		offer, _ := chain.DecodeApproval(invitation.Offer)
		if offer.GetRole() > maxRole && (r.device == "" || hasJoined && r.matches(joined)) {
			return m.cancelInvitations(ctx, volume, current, r, maxRole)
		}
	}
	return nil
}

// RevokeInAllVolumes is Revoke in each volume that the client can list, deleted ones included. It calls report, one
// call at a time, with each volume that had the member. It fails if a revoked device is left in any volume, or if
// device stays enrolled.
func (m *Manager) RevokeInAllVolumes(ctx context.Context, memberName, device string, report func(volume string)) error {
	var (
		calls        errgroup.Group
		mutex        sync.Mutex
		failures     []error
		revokedCount int
		deviceKeys   = map[string]bool{}
	)
	calls.SetLimit(maxConcurrentRevocations)
	err := m.VisitStoredVolumes(ctx, func(volume *wire.Volume) error {
		calls.Go(func() error {
			r := &revocation{selection: selection{memberName, device}}
			err := m.runRevocation(ctx, volume.Name, r)
			mutex.Lock()
			defer mutex.Unlock()
			for _, key := range r.deviceKeys {
				deviceKeys[string(key)] = true
			}
			switch {
			case err == nil:
				revokedCount++
				report(volume.Name)
			case r.isAbsent || errors.Is(err, errcode.NotFound): // The latter volume was purged.
			default:
				failures = append(failures, fmt.Errorf("revoke in volume %q: %w", volume.Name, err))
			}
			return nil
		})
		return ctx.Err()
	})
	_ = calls.Wait() // The calls report through failures, so that each is printed.
	var revokedKeys [][]byte
	for key := range deviceKeys {
		revokedKeys = append(revokedKeys, []byte(key))
	}
	switch err = errors.Join(append(failures, err)...); {
	case err == nil && revokedCount == 0:
		return errcode.New(errcode.NotFound, "no volume has such a device of member %q", memberName)
	case err == nil:
		err = m.checkDevicesAbsent(ctx, revokedKeys)
	}
	if revokedCount > 0 {
		err = errors.Join(err, m.checkDeviceDisabled(ctx, selection{memberName, device}, revokedKeys))
	}
	return err
}

// checkDevicesAbsent finds a device that has another member name in some volume, is in a volume that the client
// cannot list, or was approved meanwhile.
func (m *Manager) checkDevicesAbsent(ctx context.Context, deviceKeys [][]byte) error {
	for batch := range slices.Chunk(deviceKeys, wire.MaxMembersPerRequest) {
		found, err := session.CallCluster(ctx, m.client, wire.FindDevices, &wire.FindDevicesRequest{DeviceKeys: batch})
		if err != nil {
			return fmt.Errorf("check that no volume is left: %w", err)
		}
		if found.VolumeCount > 0 {
			return errcode.New(errcode.PermissionDenied, "a revoked device is still approved or has joined in %d volumes, of which this device can list %q; "+
				"it has another member name there, or their administrators must revoke it", found.VolumeCount, found.VolumeNames)
		}
	}
	return nil
}

// VisitStoredVolumes calls visit for each volume and group that the client can list, including those that are deleted and not
// yet purged.
func (m *Manager) VisitStoredVolumes(ctx context.Context, visit func(*wire.Volume) error) error {
	hasGroups, err := m.client.HasMetaFeatureLevel(ctx, format.FeatureLevel3)
	if err != nil {
		return err
	}
	return m.visitListedVolumes(ctx, &wire.ListVolumesRequest{IncludeDeleted: true, IncludeGroups: hasGroups}, visit)
}

func (m *Manager) visitListedVolumes(ctx context.Context, request *wire.ListVolumesRequest, visit func(*wire.Volume) error) error {
	for {
		page, err := session.CallCluster(ctx, m.client, wire.ListVolumes, request)
		if err != nil || len(page.Volumes) == 0 {
			return err
		}
		for _, volume := range page.Volumes {
			if err := visit(volume); err != nil {
				return err
			}
			request.After = volume.Name
		}
	}
}
