package access_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/member"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/protocol/chain"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// modelCommand is an administrative command, and its effect on the model.
type modelCommand struct {
	description string
	run         func(context.Context) error
	// apply is nil if the command must fail without an effect. isIncomplete is set if it must fail after its effect.
	apply func() (isIncomplete bool)
	// repeatCode, unless it is 0, is the error of a repetition that finds the effect.
	repeatCode errcode.Code
	// subject, unless it is nil, can lose access.
	subject *modelPerson
}

// allowIf returns c, which must be refused unless isAllowed.
func (c *modelCommand) allowIf(isAllowed bool) *modelCommand {
	if !isAllowed {
		c.apply = nil
	}
	return c
}

// chooseCommand returns nil if the chosen kind of command has no arguments in this state.
func (r *modelRun) chooseCommand() *modelCommand {
	return chooseOrZero(r, []func() *modelCommand{
		r.newEnrolment, r.newDeviceAddition, r.newDeviceAddition, r.newDeviceDisabling, r.newPersonDisabling, r.newInvitation,
		r.newGroupAddition, r.newGroupAddition, r.newGroupRemoval, r.newGroupSync,
		r.newPersonGrant, r.newPersonGrant, r.newGroupGrant, r.newGroupGrant, r.newRoleChange, r.newRevocation, r.newGroupRevocation,
		r.newWall, r.newWallRemoval, r.newRekey, r.newHoldCommand, r.newHoldCommand,
	})()
}

// chooseOrZero returns the zero value if elements is empty.
func chooseOrZero[Element any](r *modelRun, elements []Element) (chosen Element) {
	if len(elements) > 0 {
		chosen = elements[r.random.IntN(len(elements))]
	}
	return chosen
}

func (r *modelRun) chooseRole(highest wire.Role) wire.Role {
	return wire.Role_READER + wire.Role(r.random.IntN(int(highest)))
}

// chooseActor usually returns an administrator of keyring, and else any device, even a disabled one.
func (r *modelRun) chooseActor(keyring *modelKeyring) (actor *modelDevice, isAdministrator bool) {
	if actor = chooseOrZero(r, r.listDevices(func(d *modelDevice) bool { return keyring.getRole(d) == wire.Role_ADMIN })); r.random.IntN(8) == 0 {
		actor = chooseOrZero(r, r.devices)
	}
	return actor, keyring.getRole(actor) == wire.Role_ADMIN
}

func (r *modelRun) chooseOtherPerson(actor *modelDevice, accept func(*modelPerson) bool) *modelPerson {
	return chooseOrZero(r, r.listPeople(func(p *modelPerson) bool { return p != actor.person && accept(p) }))
}

func isEnrolled(person *modelPerson) bool { return person.isEnrolled }

// joinDevice adds a device to the model, which counts as disabled until its approval. connect follows that.
func (r *modelRun) joinDevice(person *modelPerson, parent *modelDevice, invitation *wire.InvitationSecret) (device *modelDevice, config client.Config, connect func()) {
	device = &modelDevice{name: r.generateName(person.name), person: person, parent: parent, isDisabled: true, openVolumes: map[*modelKeyring]*client.Volume{}}
	config, err := r.cluster.Join(device.name, invitation)
	require.NoError(r, err)
	if person.hasCertificate {
		config.Network = r.cluster.Net.NewHost(device.name+"-certified", rpc.Peer{Role: rpc.RoleClient, Name: person.name})
	}
	r.devices = append(r.devices, device)
	return device, config, func() { device.client = r.dial(config) }
}

func (r *modelRun) newApproval(actor *modelDevice, person *modelPerson, parent *modelDevice) *modelCommand {
	invitation, err := actor.client.InvitePerson(r.Context(), person.name, time.Hour)
	require.NoError(r, err)
	device, config, connect := r.joinDevice(person, parent, invitation)
	return &modelCommand{
		description: fmt.Sprintf("%s: person approve %s", actor.name, device.name),
		run: func(ctx context.Context) error {
			_, err := actor.client.ApprovePerson(ctx, person.name, config.Identity.Fingerprint())
			if err == nil && device.client == nil {
				connect()
			}
			return err
		},
		apply: func() bool {
			if device.isDisabled = false; parent == nil {
				r.people = append(r.people, person)
			}
			return false
		},
	}
}

// newEnrolment can reuse the name of a disabled person.
func (r *modelRun) newEnrolment() *modelCommand {
	name := chooseOrZero(r, slices.DeleteFunc([]string{"alice", "bob", "carol", "olga"}, func(name string) bool {
		return slices.ContainsFunc(r.people, func(p *modelPerson) bool { return p.name == name })
	}))
	if name == "" {
		return nil
	}
	return r.newApproval(r.devices[0], &modelPerson{name: name, isEnrolled: true, hasCertificate: name == "olga"}, nil)
}

func (r *modelRun) newDeviceAddition() *modelCommand {
	actor := chooseOrZero(r, r.listDevices(func(d *modelDevice) bool {
		return !d.isDisabled && d.person.isEnrolled && len(r.listEnabledDevices(d.person)) < 3
	}))
	if actor == nil {
		return nil
	}
	return r.newApproval(actor, actor.person, actor)
}

func (r *modelRun) newDeviceDisabling() *modelCommand {
	lost := chooseOrZero(r, r.listDevices(func(d *modelDevice) bool { return !d.isDisabled && len(r.listEnabledDevices(d.person)) > 1 }))
	if lost == nil {
		return nil
	}
	kept := chooseOrZero(r, slices.DeleteFunc(r.listEnabledDevices(lost.person), func(d *modelDevice) bool { return d == lost }))
	caller, options := kept.client, member.DisableOptions{Device: lost.name}
	if r.random.IntN(2) == 0 {
		caller, options.KeptDevices = r.operator, []string{kept.name}
	}
	return &modelCommand{
		description: fmt.Sprintf("person disable --device %s, except %s, with %+v", lost.name, kept.name, options),
		subject:     lost.person,
		run: func(ctx context.Context) error {
			_, err := caller.Disable(ctx, lost.person.name, options)
			return err
		},
		apply: func() bool {
			for _, device := range r.devices {
				device.isDisabled = device.isDisabled || device.descendsFrom(lost, kept)
			}
			return lost.person.hasCertificate
		},
	}
}

func (r *modelRun) newPersonDisabling() *modelCommand {
	person := r.chooseOtherPerson(r.devices[0], func(p *modelPerson) bool { return !r.isOnlyAdministrator(p) })
	if person == nil {
		return nil
	}
	return (&modelCommand{
		description: "person disable " + person.name,
		subject:     person,
		repeatCode:  errcode.NotFound,
		run: func(ctx context.Context) error {
			_, err := r.operator.Disable(ctx, person.name, member.DisableOptions{})
			return err
		},
		apply: func() bool {
			for _, device := range r.listEnabledDevices(person) {
				device.isDisabled = true
			}
			r.people = r.listPeople(func(p *modelPerson) bool { return p != person })
			return person.hasCertificate
		},
	}).allowIf(person.isEnrolled || slices.ContainsFunc(r.volumes, func(v *modelKeyring) bool { return v.roles[person] != wire.Role_NONE }))
}

// newInvitation admits one device, which is not enrolled, to one volume.
func (r *modelRun) newInvitation() *modelCommand {
	volume, role := chooseOrZero(r, r.volumes), r.chooseRole(wire.Role_ADMIN)
	actor, isAdministrator := r.chooseActor(volume)
	if !isAdministrator || len(r.people) > 6 {
		return nil
	}
	person := &modelPerson{name: r.generateName("guest")}
	invitation, err := actor.client.Invite(r.Context(), volume.name, person.name, role, time.Hour)
	require.NoError(r, err)
	device, config, connect := r.joinDevice(person, nil, invitation)
	return &modelCommand{
		description: fmt.Sprintf("%s: member approve %s in %s as %v", actor.name, device.name, volume.name, role),
		run: func(ctx context.Context) error {
			_, err := actor.client.Approve(ctx, volume.name, person.name, config.Identity.Fingerprint())
			if err == nil && device.client == nil {
				connect()
			}
			return err
		},
		apply: func() bool {
			device.isDisabled, volume.roles[person], r.people = false, role, append(r.people, person)
			return false
		},
	}
}

func (r *modelRun) newGroupAddition() *modelCommand {
	group, role := chooseOrZero(r, r.groups), max(wire.Role_WRITER, r.chooseRole(wire.Role_ADMIN))
	actor, isAdministrator := r.chooseActor(group)
	person := r.chooseOtherPerson(actor, isEnrolled)
	if person == nil {
		return nil
	}
	return (&modelCommand{
		description: fmt.Sprintf("%s: group add %s %s as %v", actor.name, group.name, person.name, role),
		run: func(ctx context.Context) error {
			return actor.client.AddToGroup(ctx, group.name, []string{person.name}, role == wire.Role_ADMIN)
		},
		apply: func() bool {
			group.roles[person] = max(group.roles[person], role)
			return false
		},
	}).allowIf(isAdministrator && (group.roles[person] != wire.Role_NONE || r.mayAddPeople(actor.person, group)))
}

func (r *modelRun) newGroupRemoval() *modelCommand {
	group := chooseOrZero(r, r.groups)
	actor, isAdministrator := r.chooseActor(group)
	person := r.chooseOtherPerson(actor, func(p *modelPerson) bool { return group.roles[p] != wire.Role_NONE })
	if person == nil {
		return nil
	}
	return (&modelCommand{
		description: fmt.Sprintf("%s: group remove %s %s", actor.name, group.name, person.name),
		subject:     person,
		repeatCode:  errcode.NotFound,
		run: func(ctx context.Context) error {
			return actor.client.RemoveFromGroup(ctx, group.name, []string{person.name})
		},
		apply: func() bool {
			delete(group.roles, person)
			return false
		},
	}).allowIf(isAdministrator)
}

func (r *modelRun) newGroupSync() *modelCommand {
	actor, isAdministrator := r.chooseActor(chooseOrZero(r, r.groups))
	text, listed, options := "person,group\n", map[*modelKeyring][]*modelPerson{}, member.SyncOptions{}
	for _, group := range r.groups {
		if group.getRole(actor) != wire.Role_ADMIN || !r.mayAddPeople(actor.person, group) {
			continue
		}
		name := strings.TrimPrefix(group.name, chain.GroupPrefix)
		if listed[group] = r.listPeople(func(p *modelPerson) bool { return p.isEnrolled && r.random.IntN(2) == 0 }); len(listed[group]) == 0 {
			text += "," + name + "\n"
		}
		for _, person := range listed[group] {
			text, options.AcceptedNames = text+person.name+","+name+"\n", append(options.AcceptedNames, person.name)
		}
	}
	if !isAdministrator || len(listed) == 0 {
		return nil
	}
	rows, err := member.ParseDirectory(strings.NewReader(text))
	require.NoError(r, err)
	return &modelCommand{
		description: fmt.Sprintf("%s: group sync %q", actor.name, text),
		run: func(ctx context.Context) error {
			changes, remainder, err := actor.client.PlanSync(ctx, rows, options)
			if err != nil {
				return err
			}
			if err := actor.client.ApplySync(ctx, changes); err != nil {
				return err
			}
			return remainder.Err
		},
		apply: func() bool {
			for group, people := range listed {
				for _, person := range r.listPeople(func(p *modelPerson) bool { return group.roles[p] != wire.Role_ADMIN }) {
					if delete(group.roles, person); slices.Contains(people, person) {
						group.roles[person] = wire.Role_WRITER
					}
				}
			}
			return false
		},
	}
}

func (r *modelRun) newPersonGrant() *modelCommand {
	volume, role := chooseOrZero(r, r.volumes), r.chooseRole(wire.Role_ADMIN)
	actor, isAdministrator := r.chooseActor(volume)
	person := r.chooseOtherPerson(actor, isEnrolled)
	if person == nil {
		return nil
	}
	return (&modelCommand{
		description: fmt.Sprintf("%s: member grant --person %s in %s as %v", actor.name, person.name, volume.name, role),
		subject:     person,
		run:         func(ctx context.Context) error { return actor.client.GrantPerson(ctx, volume.name, person.name, role) },
		apply: func() bool {
			volume.roles[person] = role
			return false
		},
	}).allowIf(isAdministrator && !volume.isDenied[person.name])
}

func (r *modelRun) newGroupGrant() *modelCommand {
	volume, group, role := chooseOrZero(r, r.volumes), chooseOrZero(r, r.groups), r.chooseRole(wire.Role_WRITER)
	actor, isAdministrator := r.chooseActor(volume)
	return (&modelCommand{
		description: fmt.Sprintf("%s: member grant %s in %s as %v", actor.name, group.name, volume.name, role),
		run:         func(ctx context.Context) error { return actor.client.GrantGroup(ctx, volume.name, group.name, role) },
		apply: func() bool {
			volume.groupRoles[group] = role
			return false
		},
	}).allowIf(isAdministrator)
}

func (r *modelRun) newRoleChange() *modelCommand {
	return r.newRoleAssignment(r.chooseRole(wire.Role_ADMIN))
}

func (r *modelRun) newRevocation() *modelCommand { return r.newRoleAssignment(wire.Role_NONE) }

func (r *modelRun) newRoleAssignment(role wire.Role) *modelCommand {
	volume := chooseOrZero(r, r.volumes)
	actor, isAdministrator := r.chooseActor(volume)
	person := r.chooseOtherPerson(actor, func(p *modelPerson) bool { return volume.roles[p] != wire.Role_NONE })
	if person == nil {
		return nil
	}
	return (&modelCommand{
		description: fmt.Sprintf("%s: member set-role or revoke %s in %s as %v", actor.name, person.name, volume.name, role),
		subject:     person,
		repeatCode:  errcode.NotFound,
		run: func(ctx context.Context) error {
			if role == wire.Role_NONE {
				return actor.client.Revoke(ctx, volume.name, person.name, "")
			}
			return actor.client.SetRole(ctx, volume.name, person.name, "", role)
		},
		apply: func() bool {
			volume.roles[person] = role
			return volume.getGroupRole(person) > role
		},
	}).allowIf(isAdministrator)
}

func (r *modelRun) newGroupRevocation() *modelCommand {
	volume, group := chooseOrZero(r, r.volumes), chooseOrZero(r, r.groups)
	actor, isAdministrator := r.chooseActor(volume)
	return (&modelCommand{
		description: fmt.Sprintf("%s: member revoke %s in %s", actor.name, group.name, volume.name),
		repeatCode:  errcode.NotFound,
		run:         func(ctx context.Context) error { return actor.client.Revoke(ctx, volume.name, group.name, "") },
		apply: func() bool {
			delete(volume.groupRoles, group)
			return false
		},
	}).allowIf(isAdministrator && volume.groupRoles[group] != wire.Role_NONE)
}

func (r *modelRun) newWall() *modelCommand {
	volume := chooseOrZero(r, r.volumes)
	actor, isAdministrator := r.chooseActor(volume)
	person := r.chooseOtherPerson(actor, func(p *modelPerson) bool {
		return p.isEnrolled || max(volume.roles[p], volume.getGroupRole(p)) != wire.Role_NONE
	})
	if person == nil {
		return nil
	}
	return (&modelCommand{
		description: fmt.Sprintf("%s: member deny %s in %s", actor.name, person.name, volume.name),
		subject:     person,
		run: func(ctx context.Context) error {
			_, err := actor.client.Deny(ctx, volume.name, person.name)
			return err
		},
		apply: func() bool {
			volume.isDenied[person.name], volume.roles[person] = true, wire.Role_NONE
			return false
		},
	}).allowIf(isAdministrator)
}

func (r *modelRun) newWallRemoval() *modelCommand {
	volume := chooseOrZero(r, r.volumes)
	actor, isAdministrator := r.chooseActor(volume)
	person := chooseOrZero(r, r.listPeople(func(p *modelPerson) bool { return volume.isDenied[p.name] }))
	if person == nil {
		return nil
	}
	return (&modelCommand{
		description: fmt.Sprintf("%s: member allow %s in %s", actor.name, person.name, volume.name),
		repeatCode:  errcode.NotFound,
		run:         func(ctx context.Context) error { return actor.client.Allow(ctx, volume.name, person.name) },
		apply: func() bool {
			delete(volume.isDenied, person.name)
			return false
		},
	}).allowIf(isAdministrator)
}

func (r *modelRun) newRekey() *modelCommand {
	volume := chooseOrZero(r, r.volumes)
	actor, isAdministrator := r.chooseActor(volume)
	return (&modelCommand{
		description: fmt.Sprintf("%s: volume rekey --rotate %s", actor.name, volume.name),
		run: func(ctx context.Context) error {
			if err := actor.client.RotateKey(ctx, volume.name); err != nil {
				return err
			}
			opened, err := actor.client.OpenVolume(ctx, volume.name)
			if err == nil {
				_, err = opened.Rekey(ctx, &namespace.RekeyProgress{})
			}
			return err
		},
		apply: func() bool { return false },
	}).allowIf(isAdministrator)
}

// newHoldCommand places a hold on a new snapshot, or approves the release of the volume's hold.
func (r *modelRun) newHoldCommand() *modelCommand {
	volume := chooseOrZero(r, r.volumes)
	actor, isAdministrator := r.chooseActor(volume)
	if hold := volume.hold; hold != nil {
		return (&modelCommand{
			description: fmt.Sprintf("%s: hold release in %s", actor.name, volume.name),
			run: func(ctx context.Context) error {
				_, err := actor.client.ApproveRelease(ctx, hold.snapshot, hold.id)
				return err
			},
			apply: func() bool {
				if hold.firstApprover == nil {
					hold.firstApprover = actor
				} else if hold.firstApprover.person.name != actor.person.name {
					hold.isReleased = true
				}
				return false
			},
		}).allowIf(isAdministrator && slices.Contains(hold.administrators, actor.person) ||
			actor.person.hasCertificate && slices.ContainsFunc(r.people, func(p *modelPerson) bool { return p.name == actor.person.name }))
	}
	if !isAdministrator {
		return nil
	}
	info, err := actor.openVolumes[volume].CreateSnapshot(r.Context(), r.generateName("snapshot"))
	require.NoError(r, err)
	hold := &modelHold{snapshot: &wire.SnapshotReference{Volume: volume.id, Name: info.Name, Id: info.Id}}
	return &modelCommand{
		description: fmt.Sprintf("%s: hold place in %s", actor.name, volume.name),
		run: func(ctx context.Context) error {
			if err := actor.client.SupersedeRenewals(ctx, volume.name); err != nil {
				return err
			}
			info, err := session.CallCluster(ctx, actor.client.Client, wire.PlaceHold, &wire.PlaceHoldRequest{Snapshot: hold.snapshot, Reason: "case"})
			hold.id = info.GetHold().GetId()
			return err
		},
		apply: func() bool {
			volume.hold, hold.administrators = hold, r.listPeople(func(p *modelPerson) bool { return volume.roles[p] == wire.Role_ADMIN })
			return false
		},
	}
}
