package cluster

// Commands name people, but roles and grants are those of devices. Every enabled device of a person must have the highest
// role of any of them, and a grant of the current key.

import (
	"context"
	"maps"
	"slices"

	"github.com/blindfs/blindfs/internal/protocol/chain"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
)

const (
	// maxPersonGaps bounds the gaps of one person in a response.
	maxPersonGaps = 32
	// maxGapChecks is the number of checks of a device in a keyring after which a response covers no further person.
	maxGapChecks = 1 << 14
)

// gapSearch is the state of one FindAccessGaps.
type gapSearch struct {
	reader kv.Reader
	// scope is nil for all keyrings.
	scope *wire.Volume
	// expandedNames maps a group's key to the volumes within scope in which it is expanded.
	expandedNames map[string][]string
	checkCount    int
	// countsDisabledDevices is that of wire.FindAccessGapsRequest.
	countsDisabledDevices bool
}

// listKeyringNames returns the keyrings within scope in which devices can differ or lack a key, in ascending order. Any other
// volume follows from their groups.
func (s *gapSearch) listKeyringNames(devices []*wire.Approval) []string {
	if s.scope != nil && len(s.scope.GroupKey) == 0 {
		return []string{s.scope.Name}
	}
	isListed := map[string]bool{}
	for _, device := range devices {
		names := []string{s.scope.GetName()}
		if s.scope == nil {
			names = listDeviceVolumes(s.reader, device.DeviceKey)
		}
		for _, group := range listDeviceGroups(s.reader, device.DeviceKey) {
			names = append(names, s.listExpandedNames(group.key)...)
		}
		for _, name := range names {
			isListed[name] = true
		}
	}
	return slices.Sorted(maps.Keys(isListed))
}

func (s *gapSearch) listExpandedNames(groupKey []byte) []string {
	names, isCached := s.expandedNames[string(groupKey)]
	if !isCached {
		visitRoleNames(s.reader, [][]byte{groupKey}, "", isExpandedRole, func(name string) bool {
			if s.scope == nil || getStoredRole(s.reader, s.scope.GroupKey, name) != wire.Role_NONE {
				names = append(names, name)
			}
			return true
		})
		s.expandedNames[string(groupKey)] = names
	}
	return names
}

// findGaps skips a volume whose members are suspended, because its key is withheld on purpose.
func (s *gapSearch) findGaps(person string) (gaps []*wire.AccessGap) {
	devices := listEnabledEnrolments(s.reader, person)
	roles := make([]wire.Role, len(devices))
	for _, name := range s.listKeyringNames(devices) {
		if s.checkCount += len(devices); len(gaps) >= maxPersonGaps || len(devices) == 0 || isSuspended(s.reader, name) {
			continue
		}
		for index, device := range devices {
			roles[index] = getRole(s.reader, device.DeviceKey, name)
		}
		volume, highestRole := findVolumeByName(s.reader, name), slices.Max(roles)
		if s.countsDisabledDevices {
			for _, enrolment := range listEnrolments(s.reader, person) {
				if isDisabled(s.reader, enrolment.DeviceKey) {
					highestRole = max(highestRole, getStoredRole(s.reader, enrolment.DeviceKey, name))
				}
			}
		}
		for index, device := range devices {
			gap := &wire.AccessGap{Person: person, DeviceName: device.DeviceName, Keyring: name, Role: roles[index], ExpectedRole: roles[index]}
			if s.scope == nil || s.scope.Name == name { // A group does not answer for other roles in its volumes.
				gap.ExpectedRole = highestRole
			}
			if gap.Role < gap.ExpectedRole || gap.Role != wire.Role_NONE && !hasUsableGrant(s.reader, volume, device.DeviceKey) {
				gaps = append(gaps, gap)
			}
		}
	}
	return gaps[:min(len(gaps), maxPersonGaps)]
}

func hasUsableGrant(reader kv.Reader, volume *wire.Volume, deviceKey []byte) bool {
	grant, _ := findGrant(reader, volume, deviceKey)
	return grant != nil && string(grant) != chain.WithheldGrant
}

func (s *service) handleFindAccessGaps(ctx context.Context, peer rpc.Peer, request *wire.FindAccessGapsRequest) (*wire.FindAccessGapsResponse, error) {
	isTooLong := func(name string) bool { return len(name) > MaxNameSize }
	if len(request.People) > wire.MaxMembersPerRequest || isTooLong(request.Keyring) || slices.ContainsFunc(request.People, isTooLong) {
		return nil, errcode.New(errcode.InvalidArgument, "request must have at most %d people, and names of at most %d bytes", wire.MaxMembersPerRequest, MaxNameSize)
	}
	response := &wire.FindAccessGapsResponse{}
	return response, s.group.Read(ctx, func(reader kv.Reader) error {
		search := &gapSearch{reader: reader, scope: findVolumeByName(reader, request.Keyring), expandedNames: map[string][]string{}, countsDisabledDevices: request.CountsDisabledDevices}
		isAdministrator := peer.IsMember && getRole(reader, decodePrincipal(peer.Name), request.Keyring) == wire.Role_ADMIN
		for _, person := range request.People {
			if err := checkOwnPerson(reader, peer, person); err != nil && !isAdministrator {
				return err
			}
			if search.checkCount >= maxGapChecks || len(response.Gaps) >= maxPageVolumes {
				break
			}
			if response.PersonCount++; search.scope != nil || request.Keyring == "" {
				response.Gaps = append(response.Gaps, search.findGaps(person)...)
			}
		}
		return nil
	})
}
