package access_test

// The model of who may read, write and administer what. random_commands_test.go compares a cluster with it.

import (
	"slices"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// modelPerson is one enrolment of a name, or a member with one invited device.
type modelPerson struct {
	name       string
	isEnrolled bool
	// hasCertificate is set if the devices connect with a certificate that administers the cluster.
	hasCertificate bool
}

type modelDevice struct {
	name   string
	person *modelPerson
	// parent has enrolled the device. It is nil for the first.
	parent     *modelDevice
	isDisabled bool
	client     *client.Client
	// openVolumes has the first successful open of each volume, as a mount keeps it.
	openVolumes map[*modelKeyring]*client.Volume
}

func (d *modelDevice) descendsFrom(ancestor, kept *modelDevice) bool {
	return d != nil && d != kept && (d == ancestor || d.parent.descendsFrom(ancestor, kept))
}

// modelKeyring is a volume or a group.
type modelKeyring struct {
	name       string
	id         uint64
	roles      map[*modelPerson]wire.Role
	groupRoles map[*modelKeyring]wire.Role
	isDenied   map[string]bool
	// file has contents, and the locks.
	file     format.FileID
	contents string
	hold     *modelHold
}

func newModelKeyring(name string, creator *modelPerson) *modelKeyring {
	return &modelKeyring{name: name, roles: map[*modelPerson]wire.Role{creator: wire.Role_ADMIN}, groupRoles: map[*modelKeyring]wire.Role{}, isDenied: map[string]bool{}}
}

func (k *modelKeyring) getGroupRole(person *modelPerson) (role wire.Role) {
	for group, groupRole := range k.groupRoles {
		if group.roles[person] != wire.Role_NONE && !k.isDenied[person.name] {
			role = max(role, groupRole)
		}
	}
	return role
}

func (k *modelKeyring) getRole(device *modelDevice) wire.Role {
	if device.isDisabled {
		return wire.Role_NONE
	}
	return max(k.roles[device.person], k.getGroupRole(device.person))
}

type modelHold struct {
	snapshot *wire.SnapshotReference
	id       uint64
	// administrators are those at the time of the placement.
	administrators []*modelPerson
	// firstApprover is nil without a valid approval.
	firstApprover *modelDevice
	isReleased    bool
}

type accessModel struct {
	people          []*modelPerson
	devices         []*modelDevice
	volumes, groups []*modelKeyring
}

func (m *accessModel) listDevices(accept func(*modelDevice) bool) []*modelDevice {
	return slices.DeleteFunc(slices.Clone(m.devices), func(d *modelDevice) bool { return !accept(d) })
}

func (m *accessModel) listEnabledDevices(person *modelPerson) []*modelDevice {
	return m.listDevices(func(d *modelDevice) bool { return d.person == person && !d.isDisabled })
}

func (m *accessModel) listPeople(accept func(*modelPerson) bool) []*modelPerson {
	return slices.DeleteFunc(slices.Clone(m.people), func(p *modelPerson) bool { return !accept(p) })
}

// mayAddPeople reports whether no volume of group has a wall against person.
func (m *accessModel) mayAddPeople(person *modelPerson, group *modelKeyring) bool {
	return !slices.ContainsFunc(m.volumes, func(v *modelKeyring) bool { return v.groupRoles[group] != wire.Role_NONE && v.isDenied[person.name] })
}

func (m *accessModel) isOnlyAdministrator(person *modelPerson) bool {
	return slices.ContainsFunc(slices.Concat(m.volumes, m.groups), func(k *modelKeyring) bool {
		return !slices.ContainsFunc(m.people, func(other *modelPerson) bool { return other != person && k.roles[other] == wire.Role_ADMIN })
	})
}

type modelAccess struct {
	device *modelDevice
	volume *modelKeyring
}

func (m *accessModel) getRoles() map[modelAccess]wire.Role {
	roles := map[modelAccess]wire.Role{}
	for _, volume := range m.volumes {
		for _, device := range m.devices {
			roles[modelAccess{device, volume}] = volume.getRole(device)
		}
	}
	return roles
}

// clearLapsedApprovals follows each command.
func (m *accessModel) clearLapsedApprovals() {
	for _, volume := range m.volumes {
		if hold := volume.hold; hold != nil && hold.firstApprover != nil && !hold.firstApprover.person.hasCertificate && volume.getRole(hold.firstApprover) != wire.Role_ADMIN {
			hold.firstApprover = nil
		}
	}
}
