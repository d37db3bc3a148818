package member

import (
	"context"
	"errors"
	"math"

	"github.com/blindfs/blindfs/internal/client/keyring"
	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// ReplaceRetiredKey starts an epoch, unless a concurrent call has. A writer can replace a key that a disabled device
// holds, and only an administrator one that a recovery has retired.
func (m *Manager) ReplaceRetiredKey(ctx context.Context, volume string) error {
	return m.retryWithKeyring(ctx, volume, func(known *keyring.Keyring) error {
		switch {
		case known.IsKeyRenewable():
			return m.renewKey(ctx, volume, known)
		case !known.IsKeyRetired():
			return nil
		}
		if err := known.CheckAdministrator(); err != nil {
			return err
		}
		return m.startNextEpoch(ctx, volume, known, acceptDevices, keepRole)
	})
}

// renewKey is one attempt. It fails with Conflict unless known is current.
func (m *Manager) renewKey(ctx context.Context, volume string, known *keyring.Keyring) error {
	current, devices, err := m.listRequestedDevices(ctx, volume, known, &wire.ListMembersRequest{IncludeRecipients: true, IsRenewal: true})
	if err != nil {
		return err
	}
	rotation := keyring.NewRotation()
	expanded, err := m.resolveGroups(ctx, current, rotation, devices)
	if err != nil {
		return err
	}
	request, err := current.Renew(rotation, devices)
	if err != nil {
		return err
	}
	return m.commitEpoch(ctx, volume, current, rotation, append(devices, expanded...), request)
}

// SupersedeRenewals starts an epoch if the newest record is a renewal and this device is an administrator. No writer can
// then make the existing data unreadable, because the servers retain the administrators' grants of that epoch.
func (m *Manager) SupersedeRenewals(ctx context.Context, volume string) error {
	if m.client.Config().Identity == nil {
		return nil
	}
	err := m.changeKeyring(ctx, volume, func(known *keyring.Keyring) error {
		if !known.IsRenewed() {
			return nil
		}
		return m.startNextEpoch(ctx, volume, known, acceptDevices, keepRole)
	})
	if errors.Is(err, errcode.PermissionDenied) {
		return nil
	}
	return err
}

// RepairKeyring voids the last renewals of a volume, if this administrator cannot open them. Whatever was written
// under their keys becomes unreadable.
func (m *Manager) RepairKeyring(ctx context.Context, volume string) error {
	stored, err := m.client.FetchVolume(ctx, volume)
	if err != nil {
		return err
	}
	config := m.client.Config()
	current, err := keyring.OpenForRepair(volume, stored, config.Identity, config.Trust, func(epoch uint32) ([]byte, error) {
		key := config.Identity.VerifyingKey()
		reply, err := session.CallCluster(ctx, m.client, wire.GetVolume, &wire.GetVolumeRequest{Name: volume, DeviceKey: key[:], AfterEpoch: math.MaxUint32, RetainedGrantEpoch: epoch})
		return reply.GetGrant(), err
	})
	if err != nil {
		return err
	}
	members, err := m.fetchMembers(ctx, &wire.ListMembersRequest{Volume: current.VolumeID(), KeyEpoch: current.Epoch(), IncludeRecipients: true})
	if err != nil {
		return err
	}
	devices, err := current.VerifyMembers(members)
	if err != nil {
		return err
	}
	return m.rotateKey(ctx, volume, current, keyring.NewRotation(), devices, keepRole)
}
