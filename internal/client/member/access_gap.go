package member

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/protocol/chain"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// checkPeopleAccess ends each command that changes the access of people. It fails, and names the devices, unless every
// enabled device has its person's role and a key. keyringName is as in wire.FindAccessGapsRequest.
func (m *Manager) checkPeopleAccess(ctx context.Context, keyringName string, people ...string) error {
	gaps, err := m.findAccessGaps(ctx, keyringName, people, false)
	if err != nil {
		return fmt.Errorf("check that each device has its person's access: %w", err)
	}
	return describeAccessGaps(gaps)
}

// CheckPeopleRoles fails, and names the devices, unless every enabled device of people has its person's role in volume.
// That includes the role of a disabled device, until an administrator's key epoch removes it.
func (m *Manager) CheckPeopleRoles(ctx context.Context, volume string, people []string) error {
	if len(people) == 0 {
		return nil
	}
	gaps, err := m.findAccessGaps(ctx, volume, people, true)
	return errors.Join(err, describeAccessGaps(slices.DeleteFunc(gaps, func(gap *wire.AccessGap) bool { return !isRoleGap(gap) })))
}

// findAccessGaps finds none below feature level 4.
func (m *Manager) findAccessGaps(ctx context.Context, keyringName string, people []string, countsDisabledDevices bool) (gaps []*wire.AccessGap, err error) {
	if err := m.client.RequireMetaFeatureLevel(ctx, format.FeatureLevel4, "finding gaps in access"); errors.Is(err, errcode.UnsupportedVersion) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	for len(people) > 0 {
		request := &wire.FindAccessGapsRequest{Keyring: keyringName, People: people[:min(len(people), wire.MaxMembersPerRequest)], CountsDisabledDevices: countsDisabledDevices}
		page, err := session.CallCluster(ctx, m.client, wire.FindAccessGaps, request)
		if err != nil {
			return nil, err
		}
		if page.PersonCount == 0 || int(page.PersonCount) > len(request.People) {
			return nil, errcode.New(errcode.Corrupt, "the response covers %d people, expected 1 to %d", page.PersonCount, len(request.People))
		}
		gaps, people = append(gaps, page.Gaps...), people[page.PersonCount:]
	}
	return gaps, nil
}

func isRoleGap(gap *wire.AccessGap) bool { return gap.Role < gap.ExpectedRole }

// describeAccessGaps returns nil for no gaps.
func describeAccessGaps(gaps []*wire.AccessGap) error {
	var failures syncErrors
	for _, gap := range gaps {
		command := "member grant --person"
		if chain.IsGroupName(gap.Keyring) {
			command = "group add"
		}
		if isRoleGap(gap) {
			failures.add(errcode.New(errcode.PermissionDenied, "device %q of %q has role %s in %q, but another of that person has %s; an administrator of %[4]q must run 'blindfs %[6]s', or else disable the device",
				gap.DeviceName, gap.Person, chain.FormatRole(gap.Role), gap.Keyring, chain.FormatRole(gap.ExpectedRole), command))
		} else {
			failures.add(errcode.New(errcode.PermissionDenied, "device %q of %q has a role in %q, but not its key; repeat 'blindfs group add' or 'group sync', or have an administrator of %[3]q run 'blindfs volume rekey --rotate'",
				gap.DeviceName, gap.Person, gap.Keyring))
		}
	}
	return failures.join()
}
