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

// SyncRemainder is what differs from a directory after the changes of PlanSync.
type SyncRemainder struct {
	// SkippedNames has the people that SyncOptions.SkipsUnenrolled leaves out.
	SkippedNames []string
	// UnlistedGroups has the groups of this administrator that the directory lacks, and that have other people than their
	// administrators. An export has no row for a group that everyone has left.
	UnlistedGroups []string
	// Err names the people and devices that get less access than the directory gives them. They must delay no removal.
	Err error
}

// groupPlan is the result of planGroupChange.
type groupPlan struct {
	GroupChange
	// roleGaps has the devices that their person's other devices exceed. One may have been revoked, so a sync does not add it.
	roleGaps []*wire.AccessGap
}

// PlanSync returns the changes after which each group in rows has the people listed for it, and its administrators.
// It changes nothing, and its error names the lines that cannot be applied.
func (m *Manager) PlanSync(ctx context.Context, rows []Membership, options SyncOptions) (changes []GroupChange, remainder SyncRemainder, err error) {
	existingGroups, err := m.ListGroups(ctx)
	if err != nil {
		return nil, remainder, err
	}
	lines, err := indexRows(rows, existingGroups)
	if err != nil {
		return nil, remainder, err
	}
	var mutex sync.Mutex
	var failures syncErrors
	var roleGaps []*wire.AccessGap
	addedLines := map[string]int{}
	err = session.RunWithConcurrency(ctx, maxConcurrentKeyrings, slices.Collect(maps.Keys(lines)), func(ctx context.Context, group string) error {
		plan, err := m.planGroupChange(ctx, group, lines[group])
		if err != nil {
			failures.add(fmt.Errorf("line %d: %w", slices.Min(slices.Collect(maps.Values(lines[group]))), err))
		}
		mutex.Lock()
		defer mutex.Unlock()
		changes, roleGaps = append(changes, plan.GroupChange), append(roleGaps, plan.roleGaps...)
		for _, name := range plan.Added {
			addedLines[name] = lines[group][name]
		}
		return ctx.Err()
	})
	if err != nil {
		return nil, remainder, err
	}
	isOmitted, remainder, err := m.checkAddedPeople(ctx, addedLines, options)
	for index := range changes {
		change, removed := &changes[index], newSpellings(changes[index].Removed)
		change.Added = slices.DeleteFunc(change.Added, func(name string) bool {
			if err := removed.check("person", name); err != nil && isOmitted[name] {
				failures.add(fmt.Errorf("line %d: %w", lines[change.Group][name], err))
			}
			return isOmitted[name]
		})
	}
	if err = errors.Join(err, failures.join()); err != nil {
		return nil, remainder, err
	}
	changes = slices.DeleteFunc(changes, func(c GroupChange) bool { return !c.IsNew && len(c.Added)+len(c.Removed) == 0 })
	slices.SortFunc(changes, func(a, b GroupChange) int { return strings.Compare(a.Group, b.Group) })
	remainder.Err = errors.Join(remainder.Err, describeAccessGaps(roleGaps))
	remainder.UnlistedGroups, err = m.listUnlistedGroups(ctx, slices.DeleteFunc(existingGroups, func(group string) bool { return lines[group] != nil }))
	return changes, remainder, err
}

// indexRows returns the lines by group and person. It fails if a new group would look like another.
func indexRows(rows []Membership, existingGroups []string) (map[string]map[string]int, error) {
	var failures syncErrors
	lines, groups := map[string]map[string]int{}, newSpellings(existingGroups)
	for _, row := range rows {
		if lines[row.Group] == nil {
			if err := groups.check("group", row.Group); err != nil {
				failures.add(fmt.Errorf("line %d: %w", row.Line, err))
			}
			groups.add(row.Group)
			lines[row.Group] = map[string]int{}
		}
		lines[row.Group][row.Person] = row.Line
	}
	return lines, failures.join()
}

// checkAddedPeople returns those of the people in lines that a sync must not add.
func (m *Manager) checkAddedPeople(ctx context.Context, lines map[string]int, options SyncOptions) (isOmitted map[string]bool, remainder SyncRemainder, err error) {
	var mutex sync.Mutex
	var failures, unaccepted syncErrors
	isOmitted = map[string]bool{}
	err = session.RunWithConcurrency(ctx, maxConcurrentKeyrings, slices.Sorted(maps.Keys(lines)), func(ctx context.Context, name string) error {
		person, err := m.getEnabledPerson(ctx, name)
		mutex.Lock()
		defer mutex.Unlock()
		switch {
		case errors.Is(err, errcode.NotFound) && options.SkipsUnenrolled:
			isOmitted[name], remainder.SkippedNames = true, append(remainder.SkippedNames, name)
		case err != nil:
			failures.add(fmt.Errorf("line %d: %w", lines[name], err))
		case person.IsReenrolled && !slices.Contains(options.AcceptedNames, name):
			isOmitted[name] = true
			unaccepted.add(errcode.New(errcode.PermissionDenied, "line %d: %q was enrolled again, and is not added; once that person confirms fingerprint %v, pass --accept",
				lines[name], name, person.Devices[0].Fingerprint()))
		}
		return ctx.Err()
	})
	slices.Sort(remainder.SkippedNames)
	remainder.Err = unaccepted.join()
	return isOmitted, remainder, errors.Join(err, failures.join())
}

// listUnlistedGroups returns those of groups that SyncRemainder.UnlistedGroups describes, in ascending order.
func (m *Manager) listUnlistedGroups(ctx context.Context, groups []string) (unlisted []string, err error) {
	var mutex sync.Mutex
	err = session.RunWithConcurrency(ctx, maxConcurrentKeyrings, groups, func(ctx context.Context, group string) error {
		devices, err := m.ListGroupDevices(ctx, group)
		if errors.Is(err, errcode.Corrupt) { // Another root key has approved the group, so this device does not administer it.
			return nil
		}
		if slices.ContainsFunc(devices, m.isOwnAdministrator) && len(listNames(devices, wire.Role_READER)) > len(listNames(devices, wire.Role_ADMIN)) {
			mutex.Lock()
			defer mutex.Unlock()
			unlisted = append(unlisted, group)
		}
		return err
	})
	slices.Sort(unlisted)
	return unlisted, err
}

func (m *Manager) isOwnAdministrator(d keyring.Device) bool {
	identity := m.client.Config().Identity
	return identity != nil && d.Key == identity.VerifyingKey() && d.Role == wire.Role_ADMIN && !d.IsDisabled
}

// planGroupChange fails if this device could not apply the result. listed has the people that the group must have.
func (m *Manager) planGroupChange(ctx context.Context, group string, listed map[string]int) (groupPlan, error) {
	config, plan := m.client.Config(), groupPlan{GroupChange: GroupChange{Group: group}}
	devices, err := m.ListGroupDevices(ctx, group)
	if plan.IsNew = errors.Is(err, errcode.NotFound); plan.IsNew {
		err = keyring.CheckCreator(config.Identity, config.Trust)
	}
	if err != nil {
		return plan, fmt.Errorf("group %q: %w", group, err)
	}
	var keptNames []string
	isMember, isAdministrator := listNames(devices, wire.Role_READER), listNames(devices, wire.Role_ADMIN)
	for _, name := range slices.Sorted(maps.Keys(listed)) {
		if isMember[name] {
			keptNames = append(keptNames, name)
		} else if name != "" {
			plan.Added = append(plan.Added, name)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(isMember)) {
		if _, isListed := listed[name]; !isListed && !isAdministrator[name] {
			plan.Removed = append(plan.Removed, name)
		}
	}
	if !slices.ContainsFunc(devices, m.isOwnAdministrator) {
		if !plan.IsNew && len(plan.Added)+len(plan.Removed) > 0 {
			return plan, errcode.New(errcode.PermissionDenied, "this device does not administer group %q", group)
		}
		return plan, nil
	}
	gaps, err := m.findAccessGaps(ctx, getKeyringName(group), keptNames, false)
	plan.roleGaps = slices.DeleteFunc(slices.Clone(gaps), func(gap *wire.AccessGap) bool { return !isRoleGap(gap) })
	for _, gap := range gaps { // Adding a person again shares the missing keys, as after an interrupted AddToGroup.
		if !slices.ContainsFunc(plan.roleGaps, func(other *wire.AccessGap) bool { return other.Person == gap.Person }) {
			plan.Added = append(plan.Added, gap.Person)
		}
	}
	plan.Added = slices.Compact(slices.Sorted(slices.Values(plan.Added)))
	return plan, err
}

// ApplySync makes the changes of PlanSync. It goes on after a failure, so that one group keeps nobody in another. A person
// who moves joins the new groups first, and so keeps the locks and open files in a volume that both groups have.
func (m *Manager) ApplySync(ctx context.Context, changes []GroupChange) error {
	var failures syncErrors
	arrivals, remaining := splitArrivals(changes)
	err := m.applyGroupChanges(ctx, arrivals, &failures)
	if err == nil {
		err = m.applyGroupChanges(ctx, remaining, &failures)
	}
	if err = errors.Join(err, failures.join()); err != nil {
		return err
	}
	err = session.RunWithConcurrency(ctx, maxConcurrentKeyrings, changes, func(ctx context.Context, change GroupChange) error {
		failures.add(m.checkPeopleAccess(ctx, getKeyringName(change.Group), slices.Concat(change.Added, change.Removed)...))
		return ctx.Err()
	})
	return errors.Join(err, failures.join())
}

// splitArrivals separates the additions of people who also leave a group. No other addition delays a removal.
func splitArrivals(changes []GroupChange) (arrivals, remaining []GroupChange) {
	isLeaving := map[string]bool{}
	for _, change := range changes {
		for _, name := range change.Removed {
			isLeaving[name] = true
		}
	}
	for _, change := range changes {
		if moved := slices.DeleteFunc(slices.Clone(change.Added), func(name string) bool { return !isLeaving[name] }); len(moved) > 0 {
			arrivals = append(arrivals, GroupChange{Group: change.Group, IsNew: change.IsNew, Added: moved})
			change.IsNew, change.Added = false, slices.DeleteFunc(slices.Clone(change.Added), func(name string) bool { return isLeaving[name] })
		}
		remaining = append(remaining, change)
	}
	return arrivals, remaining
}

// applyGroupChanges fails only if ctx ends.
func (m *Manager) applyGroupChanges(ctx context.Context, changes []GroupChange, failures *syncErrors) error {
	return session.RunWithConcurrency(ctx, maxConcurrentKeyrings, changes, func(ctx context.Context, change GroupChange) error {
		var err error
		if change.IsNew {
			err = m.storeNewGroup(ctx, change.Group)
		}
		if err == nil && len(change.Removed) > 0 {
			err = m.removePeople(ctx, change.Group, change.Removed)
		}
		if err == nil && len(change.Added) > 0 {
			err = m.addPeople(ctx, change.Group, change.Added, false)
		}
		if err != nil {
			failures.add(fmt.Errorf("group %q: %w", change.Group, err))
		}
		return ctx.Err()
	})
}
