package member

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"github.com/blindfs/blindfs/internal/client/keyring"
	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/protocol/chain"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// foundDevice is a device that a server has found under a member name. Nothing in it is verified.
type foundDevice struct {
	keyring.Device
	otherMemberName string
}

// searchResult is what the servers know under a member name.
type searchResult struct {
	// devices has each selected device of any volume once.
	devices                                []foundDevice
	hasInvitations, isClusterAdministrator bool
}

func (m *Manager) findDevices(ctx context.Context, selected selection) (result searchResult, err error) {
	isListed := map[keyring.VerifyingKey]bool{}
	for request := (&wire.FindMemberDevicesRequest{MemberName: selected.memberName}); ; {
		page, err := session.CallCluster(ctx, m.client, wire.FindMemberDevices, request)
		if err != nil {
			return searchResult{}, err
		}
		for _, found := range page.Devices {
			if device := keyring.DescribeFoundDevice(selected.memberName, found); selected.matches(device) && !isListed[device.Key] {
				result.devices, isListed[device.Key] = append(result.devices, foundDevice{device, found.OtherMemberName}), true
			}
		}
		if len(request.PageToken) == 0 {
			result.hasInvitations, result.isClusterAdministrator = page.HasInvitations, page.IsClusterAdministrator
		}
		if request.PageToken = page.NextPageToken; len(request.PageToken) == 0 {
			return result, nil
		}
	}
}

// DisableOptions selects the devices that Disable acts on.
type DisableOptions struct {
	// Device is a name or fingerprint. If it is empty, all devices are disabled and all invitations closed.
	Device string
	// KeptDevices are names or fingerprints. The other devices that Device has enrolled, directly or not, are
	// disabled with it, except the caller's. If Device is disabled already, they stay, and the call fails.
	KeptDevices []string
}

// Disable ends the access of a member's devices to every volume, for good, and returns them. It needs no key. When it
// returns, no server accepts data under a key that they hold. It can be repeated. A device that also has another
// member name must be given by its fingerprint; the call otherwise fails after it has disabled the others. So does a
// name whose certificate administers the cluster.
func (m *Manager) Disable(ctx context.Context, memberName string, options DisableOptions) (disabled []keyring.Device, err error) {
	if err := m.client.RequireMetaFeatureLevel(ctx, format.FeatureLevel3, "disabling a device"); err != nil {
		return nil, err
	}
	if memberName == keyring.RecoveryName {
		return nil, errcode.New(errcode.InvalidArgument, "the recovery identity cannot be disabled")
	}
	selected := selection{memberName, options.Device}
	// A device can be approved between the search and the request that closes the invitations.
	for isFirst := true; ; isFirst = false {
		found, err := m.findDevices(ctx, selected)
		if err == nil && isFirst {
			err = m.checkFoundDevices(selected, found.devices, found.hasInvitations)
		}
		if err != nil {
			return disabled, err
		}
		if options.Device != "" && slices.ContainsFunc(found.devices, func(d foundDevice) bool { return !d.IsDisabled }) {
			found.devices = slices.DeleteFunc(found.devices, func(d foundDevice) bool { return d.IsDisabled }) // They are earlier namesakes.
		}
		devices, remainderErr := removeAmbiguousDevices(selected, found.devices)
		if found.isClusterAdministrator {
			remainderErr = errors.Join(remainderErr, errcode.New(errcode.Exists,
				"%q still has a certificate that administers the cluster, and a disabled device that holds it can use it; run 'blindfs cluster revoke-admin'", memberName))
		}
		if !isFirst && !slices.ContainsFunc(devices, isEnabled) {
			return devices, remainderErr
		}
		if options.Device != "" {
			disabled, err := m.disableWithDescendants(ctx, memberName, devices, options.KeptDevices)
			return disabled, errors.Join(err, remainderErr)
		}
		if err := m.disableDevices(ctx, &wire.DisableDevicesRequest{MemberName: memberName, IsWholePerson: true}, devices); err != nil {
			return disabled, err
		}
		disabled = devices
	}
}

func isEnabled(device keyring.Device) bool { return !device.IsDisabled }

func (m *Manager) checkFoundDevices(selected selection, found []foundDevice, hasInvitations bool) error {
	enabledCount := 0
	for _, device := range found {
		if identity := m.client.Config().Identity; identity != nil && identity.VerifyingKey() == device.Key && device.otherMemberName == "" {
			return errcode.New(errcode.InvalidArgument, "a device cannot disable itself; use another device, or an operator's configuration")
		}
		if !device.IsDisabled {
			enabledCount++
		}
	}
	switch {
	case len(found) == 0 && selected.device != "":
		return errcode.New(errcode.NotFound, "%q has no approved device %q", selected.memberName, selected.device)
	case len(found) == 0 && !hasInvitations:
		return errcode.New(errcode.NotFound, "no device or invitation has the name %q", selected.memberName)
	case enabledCount > 1 && selected.device != "":
		return errcode.New(errcode.InvalidArgument, "%q has several devices called %q; give a fingerprint instead", selected.memberName, selected.device)
	}
	return nil
}

// removeAmbiguousDevices returns the devices that certainly are the member's, and an error for each of the others.
func removeAmbiguousDevices(selected selection, found []foundDevice) (devices []keyring.Device, err error) {
	fingerprint, _ := keyring.ParseFingerprint(selected.device)
	for _, device := range found {
		if device.otherMemberName == "" || device.IsDisabled || device.Fingerprint() == fingerprint {
			devices = append(devices, device.Device)
		} else {
			err = errors.Join(err, errcode.New(errcode.Exists, "device %q is not disabled, because it also has the member name %q; if it belongs to %q, repeat with --device %v",
				device.Name, device.otherMemberName, selected.memberName, device.Fingerprint()))
		}
	}
	return devices, err
}

// disableWithDescendants returns devices, and the other enrolled devices that the request has disabled.
func (m *Manager) disableWithDescendants(ctx context.Context, memberName string, devices []keyring.Device, keptDevices []string) ([]keyring.Device, error) {
	request := &wire.DisableDevicesRequest{MemberName: memberName}
	if identity := m.client.Config().Identity; identity != nil {
		key := identity.VerifyingKey()
		request.KeptDeviceKeys = append(request.KeptDeviceKeys, key[:])
	}
	before, err := m.describeEnrolledDevices(ctx, memberName)
	if err != nil {
		return nil, err
	}
	before = slices.DeleteFunc(before, func(d keyring.Device) bool { return d.IsDisabled })
	for _, name := range keptDevices {
		kept := selection{memberName, name}
		matching := slices.DeleteFunc(slices.Clone(before), func(d keyring.Device) bool { return !kept.matches(d) })
		if len(matching) != 1 || name == "" {
			return nil, errcode.New(errcode.InvalidArgument, "%q has %d enabled devices called %q, expected one to keep; give a fingerprint", memberName, len(matching), name)
		}
		request.KeptDeviceKeys = append(request.KeptDeviceKeys, matching[0].Key[:])
	}
	// The descendants of a device that is disabled already were kept on purpose.
	enabled := slices.DeleteFunc(slices.Clone(devices), func(d keyring.Device) bool { return d.IsDisabled })
	if err := m.disableDevices(ctx, request, enabled); err != nil {
		return nil, err
	}
	if len(enabled) == 0 {
		return devices, m.checkDescendantsKept(ctx, request, devices)
	}
	after, err := m.describeEnrolledDevices(ctx, memberName)
	for _, device := range after {
		hasKey := func(d keyring.Device) bool { return d.Key == device.Key }
		if device.IsDisabled && slices.ContainsFunc(before, hasKey) && !slices.ContainsFunc(devices, hasKey) {
			devices = append(devices, device)
		}
	}
	return devices, err
}

// checkDescendantsKept fails for each enabled device that one of ancestors has enrolled, directly or not, unless request
// keeps it. A thief can have enrolled it, and then disabled its ancestor.
func (m *Manager) checkDescendantsKept(ctx context.Context, request *wire.DisableDevicesRequest, ancestors []keyring.Device) error {
	stored, err := session.CallCluster(ctx, m.client, wire.GetPerson, &wire.GetPersonRequest{Name: request.MemberName})
	if errors.Is(err, errcode.NotFound) {
		return nil
	}
	isSuspect := map[string]bool{}
	for _, ancestor := range ancestors {
		isSuspect[string(ancestor.Key[:])] = true
	}
	for _, device := range stored.GetDevices() {
		enrolment, _ := chain.DecodeApproval(device.Approval)
		isKept := slices.ContainsFunc(request.KeptDeviceKeys, func(key []byte) bool { return bytes.Equal(key, enrolment.GetDeviceKey()) })
		if !isSuspect[string(enrolment.GetSigner())] || isKept {
			continue
		}
		if isSuspect[string(enrolment.DeviceKey)] = true; !device.IsDisabled {
			err = errors.Join(err, errcode.New(errcode.Exists, "the device was disabled already, and device %q, which descends from it, stays enabled; disable that too, or name it with --keep", enrolment.DeviceName))
		}
	}
	return err
}

// describeEnrolledDevices verifies nothing, because an operator has no root key.
func (m *Manager) describeEnrolledDevices(ctx context.Context, name string) ([]keyring.Device, error) {
	stored, err := session.CallCluster(ctx, m.client, wire.GetPerson, &wire.GetPersonRequest{Name: name})
	if errors.Is(err, errcode.NotFound) {
		return nil, nil
	}
	return keyring.DescribeEnrolledDevices(stored), err
}

// disableDevices sends request for each batch of devices, and at least once.
func (m *Manager) disableDevices(ctx context.Context, request *wire.DisableDevicesRequest, devices []keyring.Device) error {
	for start := 0; start == 0 || start < len(devices); start += wire.MaxMembersPerRequest {
		request.Devices = nil
		for _, device := range devices[start:min(len(devices), start+wire.MaxMembersPerRequest)] {
			request.Devices = append(request.Devices, &wire.FindMemberDevicesResponse_Device{Key: device.Key[:], Name: device.Name})
		}
		if _, err := session.CallCluster(ctx, m.client, wire.DisableDevices, request); err != nil {
			return err
		}
	}
	return nil
}

// VisitApprovedDevices calls visit once for each device that one of signers has approved, directly or not, and that is
// neither enrolled nor disabled. A thief or a leaver may hold such a device. For volumes that a member does not
// administer, it only returns the number of such approvals.
func (m *Manager) VisitApprovedDevices(ctx context.Context, signers []keyring.Device, visit func(device keyring.Device, volume string)) (hiddenCount int, err error) {
	isVisited := map[string]bool{}
	for batch := range slices.Chunk(signers, wire.MaxMembersPerRequest) {
		request := &wire.FindMemberDevicesRequest{MemberName: batch[0].MemberName}
		for _, signer := range batch {
			request.SignerKeys = append(request.SignerKeys, signer.Key[:])
		}
		for more := true; more; more = len(request.PageToken) > 0 {
			page, err := session.CallCluster(ctx, m.client, wire.FindMemberDevices, request)
			if err != nil {
				return hiddenCount, err
			}
			hiddenCount += int(page.HiddenApprovalCount)
			for _, found := range page.Devices {
				if !isVisited[string(found.Key)] {
					isVisited[string(found.Key)] = true
					visit(keyring.DescribeFoundDevice(found.OtherMemberName, found), found.VolumeName)
				}
			}
			request.PageToken = page.NextPageToken
		}
	}
	return hiddenCount, nil
}
