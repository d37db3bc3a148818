package member

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/blindfs/blindfs/internal/client/keyring"
	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/protocol/chain"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// getKeyringName returns the name of the keyring of a group, whose name may have the prefix already.
func getKeyringName(group string) string {
	return chain.GroupPrefix + strings.TrimPrefix(group, chain.GroupPrefix)
}

// ValidateGroupName accepts a name that both a member and a volume could have.
func ValidateGroupName(group string) error {
	name := strings.TrimPrefix(group, chain.GroupPrefix)
	if maxSize := chain.MaxNameSize - len(chain.GroupPrefix); len(name) > maxSize || strings.ContainsAny(name, ":/") {
		return errcode.New(errcode.InvalidArgument, "group name %q has more than %d bytes, or contains ':' or '/'", name, maxSize)
	}
	return chain.ValidateName("group name", name)
}

// CreateGroup creates a group whose administrators are this device and the recovery identity.
func (m *Manager) CreateGroup(ctx context.Context, group string) error {
	if err := ValidateGroupName(group); err != nil {
		return err
	}
	existing, err := m.ListGroups(ctx)
	if err == nil {
		err = newSpellings(existing).check("group", strings.TrimPrefix(group, chain.GroupPrefix))
	}
	if err != nil {
		return err
	}
	return m.storeNewGroup(ctx, group)
}

func (m *Manager) storeNewGroup(ctx context.Context, group string) error {
	volume, err := keyring.Create(getKeyringName(group), m.client.Config().Identity, m.client.Config().Trust)
	if err != nil {
		return err
	}
	return m.client.StoreNewVolume(ctx, volume)
}

// ListGroups returns the names of this device's groups, or of all for an administrator of the cluster.
func (m *Manager) ListGroups(ctx context.Context) (names []string, err error) {
	if err := m.requireFeatureLevel3(ctx); err != nil {
		return nil, err
	}
	err = m.visitListedVolumes(ctx, &wire.ListVolumesRequest{OnlyGroups: true}, func(volume *wire.Volume) error {
		names = append(names, strings.TrimPrefix(volume.Name, chain.GroupPrefix))
		return nil
	})
	return names, err
}

// ListGroupDevices returns the authenticated devices of a group, of which this device need not be one.
func (m *Manager) ListGroupDevices(ctx context.Context, group string) (devices []keyring.Device, err error) {
	if err := m.requireFeatureLevel3(ctx); err != nil {
		return nil, err
	}
	for range maxMemberAttempts {
		var known keyring.Group
		if known, err = m.client.FetchGroup(ctx, getKeyringName(group)); err == nil {
			devices, err = m.listGroupDevices(ctx, known, false)
		}
		if !errors.Is(err, errcode.Conflict) {
			break
		}
	}
	return devices, err
}

// listGroupDevices fails with Conflict unless known is current.
func (m *Manager) listGroupDevices(ctx context.Context, known keyring.Group, includeRecipients bool) ([]keyring.Device, error) {
	volume := known.Volume()
	members, err := m.fetchMembers(ctx, &wire.ListMembersRequest{Volume: volume.Id, KeyEpoch: volume.KeyEpoch, IncludeRecipients: includeRecipients, IsGroup: true})
	if err != nil {
		return nil, err
	}
	current, err := m.client.FetchGroup(ctx, volume.Name)
	if err != nil {
		return nil, err
	}
	if current.Key() != known.Key() || current.Volume().KeyEpoch != volume.KeyEpoch {
		return nil, errcode.New(errcode.Conflict, "%q has left key epoch %d", volume.Name, volume.KeyEpoch)
	}
	return current.VerifyMembers(members)
}

// fetchRenewedGroup first replaces the group's key, if that is exposed and this device is a member.
func (m *Manager) fetchRenewedGroup(ctx context.Context, name string) (keyring.Group, error) {
	group, err := m.client.FetchGroup(ctx, name)
	if err != nil || !group.Volume().IsKeyRenewable || len(group.Volume().Grant) == 0 {
		return group, err
	}
	if err := m.ReplaceRetiredKey(ctx, name); err != nil {
		return keyring.Group{}, err
	}
	return m.client.FetchGroup(ctx, name)
}

// resolveGroups adds the groups among members to rotation, and returns their devices that need a grant of their own.
func (m *Manager) resolveGroups(ctx context.Context, current *keyring.Keyring, rotation keyring.Rotation, members []keyring.Device) (expanded []keyring.Device, err error) {
	hasGrant := map[keyring.VerifyingKey]bool{}
	for _, member := range members {
		hasGrant[member.Key] = true
	}
	for _, member := range members {
		if !member.IsGroup {
			continue
		}
		group, err := m.fetchRenewedGroup(ctx, member.MemberName)
		if errors.Is(err, errcode.NotFound) || err == nil && group.Key() != member.Key {
			continue // The volume was restored without it.
		}
		if err == nil {
			err = current.CheckGroupHead(group)
		}
		if err != nil {
			return nil, err
		}
		if rotation.Groups[member.Key] = group; !current.NeedsExpansion(rotation, group) {
			continue
		}
		devices, err := m.listGroupDevices(ctx, group, true)
		if err != nil {
			return nil, err
		}
		for _, device := range devices {
			if !device.IsDisabled && !hasGrant[device.Key] && !slices.Contains(current.GetNextDeniedNames(rotation), device.MemberName) {
				expanded, hasGrant[device.Key] = append(expanded, device), true
			}
		}
	}
	return expanded, nil
}

// GrantGroup gives a group role in a volume, which changes the role of a member.
func (m *Manager) GrantGroup(ctx context.Context, volume, group string, role wire.Role) error {
	if err := m.requireFeatureLevel3(ctx); err != nil {
		return err
	}
	name, isExpanded := getKeyringName(group), false
	err := m.grantOrReplace(ctx, volume, func(current *keyring.Keyring) error {
		granted, err := m.fetchRenewedGroup(ctx, name)
		if err == nil {
			err = current.CheckGroupHead(granted)
		}
		if err != nil {
			return err
		}
		member, err := current.ApproveGroup(granted, role)
		if err != nil {
			return err
		}
		if err := m.storeMembers(ctx, &wire.AddMembersRequest{Volume: current.VolumeID(), Members: []*wire.Member{member}}); err != nil {
			return err
		}
		isExpanded, err = m.isGroupExpanded(ctx, current, granted.Key())
		return err
	}, func() error {
		return m.replaceApprovals(ctx, volume, &revocation{selection: selection{memberName: name}}, role, nil)
	})
	if err != nil || !isExpanded {
		return err
	}
	return m.RotateKey(ctx, volume) // The servers refuse an epoch that leaves a device of the group without the key.
}

// isGroupExpanded reads the stored grant of a group that is a member, which can be that of an interrupted GrantGroup.
func (m *Manager) isGroupExpanded(ctx context.Context, current *keyring.Keyring, groupKey keyring.VerifyingKey) (bool, error) {
	request := &wire.ListMembersRequest{Volume: current.VolumeID(), KeyEpoch: current.Epoch(), PageToken: groupKey[:], IncludeGrants: true}
	page, err := session.CallCluster(ctx, m.client, wire.ListMembers, request)
	return len(page.GetMembers()) == 0 || chain.GetGroupEpoch(page.Members[0].Grant) == 0, err
}

// getPeople returns the people with the given names, and fails unless each is enabled.
func (m *Manager) getPeople(ctx context.Context, names []string) ([]*keyring.Person, error) {
	people, indices := make([]*keyring.Person, len(names)), make([]int, len(names))
	for index := range indices {
		indices[index] = index
	}
	return people, session.RunWithConcurrency(ctx, maxConcurrentKeyrings, indices, func(ctx context.Context, index int) (err error) {
		people[index], err = m.getEnabledPerson(ctx, names[index])
		return err
	})
}

// AddToGroup makes people members of a group, or with isAdministrator its administrators. It changes nothing unless all
// are enrolled, and demotes nobody.
func (m *Manager) AddToGroup(ctx context.Context, group string, names []string, isAdministrator bool) error {
	if err := m.addPeople(ctx, group, names, isAdministrator); err != nil {
		return err
	}
	return m.checkPeopleAccess(ctx, getKeyringName(group), names...)
}

func (m *Manager) addPeople(ctx context.Context, group string, names []string, isAdministrator bool) error {
	name, names := getKeyringName(group), slices.Compact(slices.Sorted(slices.Values(names)))
	var devices []keyring.Device
	var groupKey keyring.VerifyingKey
	var separateRoles map[string]wire.Role // of the people whose approvals may have to be replaced
	err := m.changeKeyring(ctx, name, func(current *keyring.Keyring) error {
		people, err := m.getPeople(ctx, names)
		if err != nil {
			return err
		}
		devices, groupKey, separateRoles = nil, current.GroupKey(), map[string]wire.Role{}
		for _, person := range people {
			if devices = append(devices, person.ListEnabledDevices(wire.Role_WRITER)...); isAdministrator {
				separateRoles[person.Name] = wire.Role_ADMIN
			}
		}
		if isAdministrator {
			return nil
		}
		if err := m.addDevices(ctx, current, devices); !errors.Is(err, errcode.Exists) {
			return err
		}
		_, members, err := m.listDevices(ctx, name, current, false)
		if err != nil {
			return err
		}
		for _, d := range members {
			if _, isNamed := slices.BinarySearch(names, d.MemberName); isNamed && !d.IsDisabled && (d.Role != wire.Role_WRITER || !d.IsPerson) {
				separateRoles[d.MemberName] = max(separateRoles[d.MemberName], d.Role, wire.Role_WRITER)
			}
		}
		return m.addDevices(ctx, current, slices.DeleteFunc(slices.Clone(devices), func(d keyring.Device) bool { return separateRoles[d.MemberName] != wire.Role_NONE }))
	})
	for _, person := range names {
		if role := separateRoles[person]; err == nil && role != wire.Role_NONE {
			err = m.approvePersonDevices(ctx, name, person, role)
		}
	}
	if err != nil {
		return err
	}
	return m.addExpandedGrants(ctx, groupKey, devices)
}

// listNames returns the names of the enabled devices that have at least role.
func listNames(devices []keyring.Device, role wire.Role) map[string]bool {
	names := map[string]bool{}
	for _, device := range devices {
		if device.Role >= role && !device.IsDisabled {
			names[device.MemberName] = true
		}
	}
	return names
}

// addExpandedGrants gives devices, which this client has added to a group, the keys of that group's expanded volumes.
func (m *Manager) addExpandedGrants(ctx context.Context, groupKey keyring.VerifyingKey, devices []keyring.Device) error {
	var failures syncErrors
	err := session.RunWithConcurrency(ctx, maxConcurrentKeyrings, devices, func(ctx context.Context, device keyring.Device) error {
		request := &wire.ListMissingGrantsRequest{DeviceKey: device.Key[:], GroupKey: groupKey[:]}
		failures.add(m.visitMissingGrants(ctx, request, func(current *keyring.Keyring, approval []byte) error {
			if err := current.CheckGroupApproval(groupKey, approval); err != nil {
				return err
			}
			return m.addGrant(ctx, current, device)
		}))
		return ctx.Err()
	})
	if err = errors.Join(err, failures.join()); err != nil {
		return fmt.Errorf("the people are added, but lack the key of a volume until another administrator of the group repeats the command, "+
			"or one of the volume runs 'blindfs volume rekey --rotate': %w", err)
	}
	return nil
}

// RemoveFromGroup removes all devices of the names in one epoch. When it returns, no server accepts data under a key
// that they hold through the group. It changes nothing unless each is a member.
func (m *Manager) RemoveFromGroup(ctx context.Context, group string, names []string) error {
	if err := m.removePeople(ctx, group, names); err != nil {
		return err
	}
	if err := m.checkPeopleAccess(ctx, getKeyringName(group), names...); err != nil {
		return fmt.Errorf("the people are removed, but: %w", err)
	}
	return nil
}

func (m *Manager) removePeople(ctx context.Context, group string, names []string) error {
	if err := m.requireFeatureLevel3(ctx); err != nil {
		return err
	}
	isRemoved := map[string]bool{}
	for _, name := range names {
		isRemoved[name] = true
	}
	check := func(devices []keyring.Device) error {
		isMember := map[string]bool{}
		for _, device := range devices {
			isMember[device.MemberName] = true
		}
		if index := slices.IndexFunc(names, func(name string) bool { return !isMember[name] }); index >= 0 {
			return errcode.New(errcode.NotFound, "group %q has no member %q", group, names[index])
		}
		return nil
	}
	return m.startEpoch(ctx, getKeyringName(group), check, func(d keyring.Device) wire.Role {
		if isRemoved[d.MemberName] {
			return wire.Role_NONE
		}
		return d.Role
	})
}

// checkNoGroupAccess fails if one of groups has a selected device.
func (m *Manager) checkNoGroupAccess(ctx context.Context, groups []keyring.Device, selected selection) error {
	for _, group := range groups {
		if selected.matches(group) {
			continue
		}
		devices, err := m.ListGroupDevices(ctx, group.MemberName)
		if err != nil && !errors.Is(err, errcode.NotFound) {
			return fmt.Errorf("check that no group gives %q access: %w", selected.memberName, err)
		}
		if slices.ContainsFunc(devices, func(d keyring.Device) bool { return selected.matches(d) && !d.IsDisabled }) {
			return errcode.New(errcode.Exists, "%q still has access through %q; run 'blindfs member deny' or 'blindfs group remove'", selected.memberName, group.MemberName)
		}
	}
	return nil
}
