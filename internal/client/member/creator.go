package member

import (
	"context"
	"slices"

	"github.com/blindfs/blindfs/internal/client/keyring"
	"github.com/blindfs/blindfs/internal/client/naming"
	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// SetCreationAllowed sets whether the people of a group may create volumes. The root must have approved this device.
func (m *Manager) SetCreationAllowed(ctx context.Context, group string, isAllowed bool) error {
	if err := m.requireFeatureLevel3(ctx); err != nil {
		return err
	}
	known, err := m.client.FetchGroup(ctx, getKeyringName(group))
	if err != nil {
		return err
	}
	request := &wire.SetCreatorGrantRequest{Group: known.Volume().Id}
	if isAllowed {
		if request.Grant, err = keyring.SignCreatorGrant(known, m.client.Config().Identity, m.client.Config().Trust); err != nil {
			return err
		}
	}
	_, err = session.CallCluster(ctx, m.client, wire.SetCreatorGrant, request)
	return err
}

// CreateVolumeAsPerson creates a volume on the authority of one of this device's groups. All devices of its person
// administer it.
func (m *Manager) CreateVolumeAsPerson(ctx context.Context, name string, folding naming.Folding) error {
	config := m.client.Config()
	refusal := errcode.New(errcode.PermissionDenied, "create volume %q: the root key has approved neither this device nor one of its groups; see 'blindfs group allow-create'", name)
	if config.Identity == nil || m.requireFeatureLevel3(ctx) != nil {
		return refusal
	}
	groups, err := m.ListGroups(ctx)
	if err != nil {
		return err
	}
	for _, group := range groups {
		opened, err := m.openKeyring(ctx, getKeyringName(group))
		if err != nil || !opened.AllowsCreation() {
			continue
		}
		key := config.Identity.VerifyingKey()
		stored, err := session.CallCluster(ctx, m.client, wire.GetPerson, &wire.GetPersonRequest{DeviceKey: key[:]})
		if err != nil {
			return err
		}
		person, err := keyring.VerifyPerson(stored.Name, stored, config.Trust.Root)
		if err != nil {
			return err
		}
		devices := person.ListEnabledDevices(wire.Role_ADMIN)
		index := slices.IndexFunc(devices, func(d keyring.Device) bool { return d.Fingerprint() == config.Identity.Fingerprint() })
		if index < 0 {
			return refusal
		}
		volume, err := opened.CreateAsMember(name, folding, devices[index], config.Trust)
		if err == nil {
			err = m.client.StoreNewVolume(ctx, volume)
		}
		if err != nil || len(devices) == 1 {
			return err
		}
		return m.GrantPerson(ctx, name, person.Name, wire.Role_ADMIN)
	}
	return refusal
}
