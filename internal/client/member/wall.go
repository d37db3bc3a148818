package member

import (
	"context"
	"slices"

	"github.com/blindfs/blindfs/internal/client/keyring"
	"github.com/blindfs/blindfs/internal/protocol/chain"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// Deny keeps a name from a volume, whatever it or its groups are granted, until Allow. It starts an epoch whose key is
// wrapped to no group. It returns the volume's groups that the name administers, and to which it can add other names.
func (m *Manager) Deny(ctx context.Context, volume, name string) (administeredGroups []string, err error) {
	person, err := m.findPerson(ctx, name)
	if err != nil {
		return nil, err
	}
	if chain.IsGroupName(name) || chain.IsGroupName(volume) || name == keyring.RecoveryName {
		return nil, errcode.New(errcode.InvalidArgument, "a wall is between a person and a volume, not %q and %q", name, volume)
	}
	err = m.changeKeyring(ctx, volume, func(known *keyring.Keyring) error {
		current, devices, err := m.listDevices(ctx, volume, known, true)
		if err != nil {
			return err
		}
		isKnown := person != nil || slices.Contains(current.DeniedNames(), name) || slices.ContainsFunc(devices, selection{memberName: name}.matches)
		administeredGroups = nil
		for _, group := range devices {
			if !group.IsGroup {
				continue
			}
			members, err := m.ListGroupDevices(ctx, group.MemberName)
			if err != nil && errcode.GetCode(err) != errcode.NotFound {
				return err
			}
			if listNames(members, wire.Role_ADMIN)[name] {
				administeredGroups, isKnown = append(administeredGroups, group.MemberName), true
			}
		}
		if !isKnown {
			if invitations, err := m.listInvitations(ctx, current, name); err != nil {
				return err
			} else if len(invitations) == 0 || name == "" {
				return errcode.New(errcode.NotFound, "%q is neither an enrolled person nor a member of volume %q, nor invited to it", name, volume)
			}
		}
		rotation := keyring.NewRotation()
		rotation.DeniedNames = new(slices.Compact(slices.Sorted(slices.Values(slices.Concat(current.DeniedNames(), []string{name})))))
		return m.rotateKey(ctx, volume, current, rotation, devices, keepRole)
	})
	return administeredGroups, err
}

// ListDevicesApprovedBy returns the invited devices of a volume that the member called name has approved, directly or
// through such devices, even former ones, other than the caller's. That member chose their keys, so may hold them.
func (m *Manager) ListDevicesApprovedBy(ctx context.Context, volume, name string) (approved []keyring.Device, err error) {
	err = m.changeKeyring(ctx, volume, func(known *keyring.Keyring) error {
		current, devices, err := m.listDevices(ctx, volume, known, false)
		if err != nil {
			return err
		}
		approved = slices.DeleteFunc(current.SelectApprovedBy(devices, name), func(device keyring.Device) bool { return device.IsDisabled })
		return nil
	})
	return approved, err
}

// Allow ends a wall. The name gets back the access of its groups, with that to everything written meanwhile.
func (m *Manager) Allow(ctx context.Context, volume, name string) error {
	return m.changeKeyring(ctx, volume, func(known *keyring.Keyring) error {
		current, devices, err := m.listDevices(ctx, volume, known, true)
		if err != nil {
			return err
		}
		if !slices.Contains(current.DeniedNames(), name) {
			return errcode.New(errcode.NotFound, "%q is not denied in volume %q", name, volume)
		}
		rotation := keyring.NewRotation()
		rotation.DeniedNames = new(slices.DeleteFunc(slices.Clone(current.DeniedNames()), func(denied string) bool { return denied == name }))
		return m.rotateKey(ctx, volume, current, rotation, devices, keepRole)
	})
}

// ListDeniedNames returns the authenticated walls of a volume.
func (m *Manager) ListDeniedNames(ctx context.Context, volume string) ([]string, error) {
	current, err := m.openKeyring(ctx, volume)
	if err != nil {
		return nil, err
	}
	return current.DeniedNames(), nil
}
