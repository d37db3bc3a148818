package member

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/blindfs/blindfs/internal/client/keyring"
	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// GroupChange is what makes one group match a directory.
type GroupChange struct {
	Group          string
	IsNew          bool
	Added, Removed []string
}

// SyncOptions says which rows of a directory are not errors.
type SyncOptions struct {
	// SkipsUnenrolled leaves out the people who are not enrolled, or are disabled.
	SkipsUnenrolled bool
	// AcceptedNames may be added although they were enrolled again. An enroller could otherwise take over a name's groups.
	AcceptedNames []string
}

// PlanSync returns the changes after which each group in rows has the people listed for it, and its administrators.
// It changes nothing, and its error names the lines that cannot be applied.
func (m *Manager) PlanSync(ctx context.Context, rows []Membership, options SyncOptions) (changes []GroupChange, skippedNames []string, err error) {
	if err := m.requireFeatureLevel3(ctx); err != nil {
		return nil, nil, err
	}
	lines := map[string]map[string]int{} // by group and person
	for _, row := range rows {
		if lines[row.Group] == nil {
			lines[row.Group] = map[string]int{}
		}
		lines[row.Group][row.Person] = row.Line
	}
	var mutex sync.Mutex
	var failures syncErrors
	addedLines := map[string]int{}
	err = session.RunWithConcurrency(ctx, maxConcurrentKeyrings, slices.Collect(maps.Keys(lines)), func(ctx context.Context, group string) error {
		change, err := m.planGroupChange(ctx, group, lines[group])
		if err != nil {
			failures.add(fmt.Errorf("line %d: %w", slices.Min(slices.Collect(maps.Values(lines[group]))), err))
		}
		mutex.Lock()
		defer mutex.Unlock()
		changes = append(changes, change)
		for _, name := range change.Added {
			addedLines[name] = lines[group][name]
		}
		return ctx.Err()
	})
	if err != nil {
		return nil, nil, err
	}
	isSkipped := map[string]bool{}
	err = session.RunWithConcurrency(ctx, maxConcurrentKeyrings, slices.Sorted(maps.Keys(addedLines)), func(ctx context.Context, name string) error {
		person, err := m.getEnabledPerson(ctx, name)
		if err == nil && person.IsReenrolled && !slices.Contains(options.AcceptedNames, name) {
			err = errcode.New(errcode.PermissionDenied, "%q was enrolled again; once that person confirms fingerprint %v, pass --accept", name, person.Devices[0].Fingerprint())
		}
		if errors.Is(err, errcode.NotFound) && options.SkipsUnenrolled {
			mutex.Lock()
			defer mutex.Unlock()
			isSkipped[name] = true
		} else if err != nil {
			failures.add(fmt.Errorf("line %d: %w", addedLines[name], err))
		}
		return ctx.Err()
	})
	if err = errors.Join(err, failures.join()); err != nil {
		return nil, nil, err
	}
	for index := range changes {
		changes[index].Added = slices.DeleteFunc(changes[index].Added, func(name string) bool { return isSkipped[name] })
	}
	changes = slices.DeleteFunc(changes, func(c GroupChange) bool { return !c.IsNew && len(c.Added)+len(c.Removed) == 0 })
	slices.SortFunc(changes, func(a, b GroupChange) int { return strings.Compare(a.Group, b.Group) })
	return changes, slices.Sorted(maps.Keys(isSkipped)), nil
}

// planGroupChange fails if this device could not apply the result. listed has the people that the group must have.
func (m *Manager) planGroupChange(ctx context.Context, group string, listed map[string]int) (GroupChange, error) {
	config, change := m.client.Config(), GroupChange{Group: group}
	devices, err := m.ListGroupDevices(ctx, group)
	if change.IsNew = errors.Is(err, errcode.NotFound); change.IsNew {
		err = keyring.CheckCreator(config.Identity, config.Trust)
	}
	if err != nil {
		return change, fmt.Errorf("group %q: %w", group, err)
	}
	isMember, isAdministrator := listNames(devices, wire.Role_READER), listNames(devices, wire.Role_ADMIN)
	for _, name := range slices.Sorted(maps.Keys(listed)) {
		if !isMember[name] {
			change.Added = append(change.Added, name)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(isMember)) {
		if _, isListed := listed[name]; !isListed && !isAdministrator[name] {
			change.Removed = append(change.Removed, name)
		}
	}
	isOwnAdministrator := func(d keyring.Device) bool {
		return config.Identity != nil && d.Key == config.Identity.VerifyingKey() && d.Role == wire.Role_ADMIN && !d.IsDisabled
	}
	if !change.IsNew && len(change.Added)+len(change.Removed) > 0 && !slices.ContainsFunc(devices, isOwnAdministrator) {
		return change, errcode.New(errcode.PermissionDenied, "this device does not administer group %q", group)
	}
	if slices.ContainsFunc(devices, isOwnAdministrator) {
		kept := slices.DeleteFunc(devices, func(d keyring.Device) bool { _, isListed := listed[d.MemberName]; return !isListed || d.IsDisabled })
		names, err := m.listNamesWithoutGrants(ctx, group, kept)
		change.Added = slices.Compact(slices.Sorted(slices.Values(append(change.Added, names...))))
		return change, err
	}
	return change, nil
}

// listNamesWithoutGrants returns the names of those devices of a group that lack the key of one of its expanded volumes,
// as after an interrupted AddToGroup.
func (m *Manager) listNamesWithoutGrants(ctx context.Context, group string, devices []keyring.Device) (names []string, err error) {
	known, err := m.client.FetchGroup(ctx, getKeyringName(group))
	if err != nil {
		return nil, err
	}
	var mutex sync.Mutex
	groupKey := known.Key()
	err = session.RunWithConcurrency(ctx, maxConcurrentKeyrings, devices, func(ctx context.Context, device keyring.Device) error {
		page, err := session.CallCluster(ctx, m.client, wire.ListMissingGrants, &wire.ListMissingGrantsRequest{DeviceKey: device.Key[:], GroupKey: groupKey[:]})
		if len(page.GetVolumes()) > 0 {
			mutex.Lock()
			defer mutex.Unlock()
			names = append(names, device.MemberName)
		}
		return err
	})
	return names, err
}

// ApplySync makes the changes of PlanSync. It goes on after a failure, so that one group keeps nobody in another.
func (m *Manager) ApplySync(ctx context.Context, changes []GroupChange) error {
	var failures syncErrors
	err := session.RunWithConcurrency(ctx, maxConcurrentKeyrings, changes, func(ctx context.Context, change GroupChange) error {
		var err error
		if change.IsNew {
			err = m.CreateGroup(ctx, change.Group)
		}
		if err == nil && len(change.Removed) > 0 {
			err = m.RemoveFromGroup(ctx, change.Group, change.Removed)
		}
		if err == nil && len(change.Added) > 0 {
			err = m.AddToGroup(ctx, change.Group, change.Added, false)
		}
		if err != nil {
			failures.add(fmt.Errorf("group %q: %w", change.Group, err))
		}
		return ctx.Err()
	})
	return errors.Join(err, failures.join())
}
