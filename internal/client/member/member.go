// Package member changes who has the keys of a volume: it invites, approves and revokes devices, and starts key
// epochs. Package keyring does the cryptography, and this one the requests.
//
// Servers are not trusted with membership. Every change starts from a verified keyring, wraps keys only to
// devices that the keyring or a signed invitation authenticates, and starts over after a concurrent change.
package member

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"time"

	"github.com/blindfs/blindfs/internal/client/keyring"
	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/metaclient"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// maxMemberAttempts bounds how often a change of members yields to concurrent ones.
const maxMemberAttempts = 32

// Manager changes the members of the volumes that its client administers. It is safe for concurrent use.
type Manager struct{ client *session.Client }

// NewManager returns a Manager that acts with the identity of client.
func NewManager(client *session.Client) *Manager { return &Manager{client: client} }

// openKeyring also finds a deleted volume, because an undeletion restores all roles.
func (m *Manager) openKeyring(ctx context.Context, volume string) (*keyring.Keyring, error) {
	return m.client.OpenStoredKeyring(ctx, volume, true)
}

// changeKeyring is retryWithKeyring for a change that needs an administrator.
func (m *Manager) changeKeyring(ctx context.Context, volume string, change func(*keyring.Keyring) error) error {
	return m.retryWithKeyring(ctx, volume, func(current *keyring.Keyring) error {
		if err := current.CheckAdministrator(); err != nil {
			return err
		}
		return change(current)
	})
}

// retryWithKeyring calls change with the current keyring of a volume, and again after each conflict.
func (m *Manager) retryWithKeyring(ctx context.Context, volume string, change func(*keyring.Keyring) error) (err error) {
	for range maxMemberAttempts {
		var current *keyring.Keyring
		if current, err = m.openKeyring(ctx, volume); err != nil {
			return err
		}
		if err = change(current); !errors.Is(err, errcode.Conflict) {
			break
		}
	}
	return err
}

// Invite creates an invitation for one device. The caller adds the cluster's authority to the result.
func (m *Manager) Invite(ctx context.Context, volume, memberName string, role wire.Role, lifetime time.Duration) (secret *wire.InvitationSecret, err error) {
	err = m.changeKeyring(ctx, volume, func(current *keyring.Keyring) (err error) {
		var invitation *wire.Invitation
		if invitation, secret, err = current.Invite(memberName, role, time.Now().Add(lifetime)); err != nil {
			return err
		}
		return m.storeInvitation(ctx, wire.CreateInvitation, invitation, secret)
	})
	return secret, err
}

// storeInvitation completes secret with the reply.
func (m *Manager) storeInvitation(ctx context.Context, method *rpc.Method[wire.Invitation, wire.CertificateChain], invitation *wire.Invitation, secret *wire.InvitationSecret) error {
	issued, err := session.CallCluster(ctx, m.client, method, invitation)
	secret.Certificates, secret.MetaAddresses = issued.GetCertificates(), m.client.Config().MetaAddresses
	return err
}

// Redeem binds an invitation to identity, and returns the certificate chain of its signing key. network
// authenticates with the invitation's key. It can be repeated until the device is approved.
func Redeem(ctx context.Context, network rpc.Network, secret *wire.InvitationSecret, identity *keyring.Identity, deviceName string) ([][]byte, error) {
	pool := rpc.NewPool(network)
	defer pool.Close()
	key := identity.VerifyingKey()
	issued, err := metaclient.Call(ctx, metaclient.New(pool, secret.MetaAddresses), format.ClusterGroup, wire.RedeemInvitation, &wire.RedeemInvitationRequest{
		Volume:     secret.VolumeId,
		MemberName: secret.MemberName,
		Device:     &wire.Device{Key: key[:], Name: deviceName, Recipient: identity.Recipient().String()},
	})
	return issued.GetCertificates(), err
}

// Approve admits the device with the given fingerprint, which has redeemed an invitation for
// memberName, in the role of that invitation. It succeeds if the member has that device already.
func (m *Manager) Approve(ctx context.Context, volume, memberName string, fingerprint keyring.Fingerprint) (approved keyring.Device, err error) {
	matches := func(device keyring.Device) bool {
		return device.MemberName == memberName && device.Fingerprint() == fingerprint
	}
	err = m.changeKeyring(ctx, volume, func(current *keyring.Keyring) error {
		applicants, err := m.listApplicants(ctx, current, memberName)
		if err != nil {
			return err
		}
		if index := slices.IndexFunc(applicants, func(a keyring.Applicant) bool { return a.HasJoined && matches(a.Device) }); index >= 0 {
			approved = applicants[index].Device
			return m.addDevices(ctx, current, []keyring.Device{approved})
		}
		_, devices, err := m.listDevices(ctx, volume, current, false)
		if err != nil {
			return err
		}
		if index := slices.IndexFunc(devices, matches); index >= 0 {
			approved = devices[index]
			return nil
		}
		if slices.ContainsFunc(applicants, func(a keyring.Applicant) bool { return a.HasJoined }) {
			return errcode.New(errcode.PermissionDenied, "the device that joined volume %q as %q does not have fingerprint %v; if that is what the member's join printed, someone else has used the invitation", volume, memberName, fingerprint)
		}
		return errcode.New(errcode.NotFound, "no device has joined volume %q as %q with an unexpired invitation from a current administrator", volume, memberName)
	})
	return approved, err
}

// AddDevices admits devices whose identities the caller holds.
func (m *Manager) AddDevices(ctx context.Context, volume string, devices ...keyring.Device) error {
	return m.changeKeyring(ctx, volume, func(current *keyring.Keyring) error { return m.addDevices(ctx, current, devices) })
}

func (m *Manager) addDevices(ctx context.Context, current *keyring.Keyring, devices []keyring.Device) error {
	return sendInBatches(ctx, devices, func(ctx context.Context, batch []keyring.Device) error {
		request := &wire.AddMembersRequest{Volume: current.VolumeID()}
		for _, device := range batch {
			member, err := current.Approve(device)
			if err != nil {
				return err
			}
			request.Members = append(request.Members, member)
		}
		return m.storeMembers(ctx, request)
	})
}

// storeMembers fails with Exists if a member has another approval, even if a copy of the request has had no answer. That
// copy cannot apply either: only a new epoch replaces an approval, and the request is for the current one.
func (m *Manager) storeMembers(ctx context.Context, request *wire.AddMembersRequest) error {
	_, err := session.CallCluster(ctx, m.client, wire.AddMembers, request)
	if unknown, ok := errors.AsType[*errcode.Error](err); ok && unknown.QuotedCode == errcode.Exists {
		return errcode.New(errcode.Exists, "volume %016x has another approval of that device or group", request.Volume)
	}
	return err
}

// sendInBatches calls send for each batch of devices. It uses all cores, because send encrypts to each device.
func sendInBatches(ctx context.Context, devices []keyring.Device, send func(context.Context, []keyring.Device) error) error {
	var batches [][]keyring.Device
	for len(devices) > 0 {
		// The adjacent devices of a person must be approved together.
		count := min(len(devices), wire.MaxMembersPerRequest)
		for end := count; end > 0 && end < len(devices); end-- {
			if !devices[end].IsPerson || devices[end].MemberName != devices[end-1].MemberName {
				count = end
				break
			}
		}
		batches, devices = append(batches, devices[:count]), devices[count:]
	}
	return session.RunWithConcurrency(ctx, min(runtime.GOMAXPROCS(0)+1, 16), batches, send)
}

// ListMembers returns the authenticated devices of a volume, and its open invitations.
func (m *Manager) ListMembers(ctx context.Context, volume string) (devices []keyring.Device, applicants []keyring.Applicant, err error) {
	err = m.changeKeyring(ctx, volume, func(current *keyring.Keyring) (err error) {
		if current, devices, err = m.listDevices(ctx, volume, current, false); err == nil {
			applicants, err = m.listApplicants(ctx, current, "")
		}
		return err
	})
	return devices, applicants, err
}

// listApplicants leaves out the invitations that have expired or that no current administrator signed.
func (m *Manager) listApplicants(ctx context.Context, current *keyring.Keyring, memberName string) (applicants []keyring.Applicant, err error) {
	invitations, err := m.listInvitations(ctx, current, memberName)
	for _, invitation := range invitations {
		if applicant, err := current.VerifyInvitation(invitation); err == nil && applicant.Expiry.After(time.Now()) {
			applicants = append(applicants, applicant)
		}
	}
	return applicants, err
}

// listInvitations returns the open invitations of a member, or of all if memberName is empty. They are not verified.
func (m *Manager) listInvitations(ctx context.Context, current *keyring.Keyring, memberName string) ([]*wire.Invitation, error) {
	return m.fetchInvitations(ctx, wire.ListInvitations, &wire.InvitationQuery{Volume: current.VolumeID(), MemberName: memberName})
}

func (m *Manager) fetchInvitations(ctx context.Context, method *rpc.Method[wire.InvitationQuery, wire.ListInvitationsResponse], query *wire.InvitationQuery) (invitations []*wire.Invitation, err error) {
	for {
		page, err := session.CallCluster(ctx, m.client, method, query)
		if err != nil {
			return nil, err
		}
		invitations = append(invitations, page.Invitations...)
		if query.PageToken = page.NextPageToken; len(query.PageToken) == 0 {
			return invitations, nil
		}
	}
}

// fetchMembers returns all pages of the servers' list.
func (m *Manager) fetchMembers(ctx context.Context, request *wire.ListMembersRequest) (members []*wire.Member, err error) {
	for more := true; more; more = len(request.PageToken) > 0 {
		page, err := session.CallCluster(ctx, m.client, wire.ListMembers, request)
		if err != nil {
			return nil, err
		}
		members, request.PageToken = append(members, page.Members...), page.NextPageToken
	}
	return members, nil
}

// listDevices returns the devices in the epoch of known, and a keyring that is at least as recent.
func (m *Manager) listDevices(ctx context.Context, volume string, known *keyring.Keyring, includeRecipients bool) (*keyring.Keyring, []keyring.Device, error) {
	return m.listRequestedDevices(ctx, volume, known, &wire.ListMembersRequest{IncludeRecipients: includeRecipients})
}

// listRequestedDevices is listDevices with the options in request.
func (m *Manager) listRequestedDevices(ctx context.Context, volume string, known *keyring.Keyring, request *wire.ListMembersRequest) (*keyring.Keyring, []keyring.Device, error) {
	request.Volume, request.KeyEpoch = known.VolumeID(), known.Epoch()
	members, err := m.fetchMembers(ctx, request)
	if err != nil {
		return nil, nil, err
	}
	current, err := m.openKeyring(ctx, volume)
	if err != nil {
		return nil, nil, err
	}
	if current.VolumeID() != known.VolumeID() || current.Epoch() != known.Epoch() {
		return nil, nil, errcode.New(errcode.Conflict, "volume %q has left key epoch %d", volume, known.Epoch())
	}
	devices, err := current.VerifyMembers(members)
	return current, devices, err
}

// selection names a member's device by name or fingerprint, or all of its devices if device is empty.
type selection struct{ memberName, device string }

func (s selection) matches(d keyring.Device) bool {
	fingerprint, _ := keyring.ParseFingerprint(s.device)
	return d.MemberName == s.memberName && (s.device == "" || d.Name == s.device || d.Fingerprint() == fingerprint)
}

// check fails unless s selects something unambiguous among the devices of volume.
func (s selection) check(volume string, devices []keyring.Device) error {
	switch first := slices.IndexFunc(devices, s.matches); {
	case first < 0 && s.device == "":
		return errcode.New(errcode.NotFound, "volume %q has no member %q", volume, s.memberName)
	case first < 0:
		return errcode.New(errcode.NotFound, "member %q of volume %q has no device %q", s.memberName, volume, s.device)
	case s.device != "" && slices.ContainsFunc(devices[first+1:], s.matches):
		return errcode.New(errcode.InvalidArgument, "member %q has several devices called %q; give a fingerprint instead", s.memberName, s.device)
	}
	return nil
}

// assignRole returns the function that gives role to the selected devices.
func (s selection) assignRole(role wire.Role) func(keyring.Device) wire.Role {
	return func(d keyring.Device) wire.Role {
		if s.matches(d) {
			return role
		}
		return d.Role
	}
}

// SetRole changes the role of a member's device, or of all if device is empty, and starts a key epoch.
// If a selected invitation offers a higher role, it cancels the invitations that Revoke would. It fails, after all of
// that, if a group gives the member a higher role.
func (m *Manager) SetRole(ctx context.Context, volume, memberName, device string, role wire.Role) error {
	r := &revocation{selection: selection{memberName, device}}
	if err := m.replaceApprovals(ctx, volume, r, role, nil); err != nil {
		return err
	}
	return m.checkNoGroupAccess(ctx, r.groups, r.selection)
}

// replaceApprovals starts an epoch in which the selected devices have role, and personDevices are approved as their
// person's. It sets r.groups to those with a higher role.
func (m *Manager) replaceApprovals(ctx context.Context, volume string, r *revocation, role wire.Role, personDevices []keyring.Device) error {
	err := m.changeKeyring(ctx, volume, func(known *keyring.Keyring) error {
		current, devices, err := m.listDevices(ctx, volume, known, true)
		if err != nil {
			return err
		}
		if err := r.check(volume, devices); err != nil {
			return err
		}
		if err := m.cancelInvitationsAbove(ctx, volume, known, r, role); err != nil {
			return err
		}
		r.groups = slices.DeleteFunc(slices.Clone(devices), func(d keyring.Device) bool { return !d.IsGroup || d.Role <= role })
		rotation := keyring.NewRotation()
		for _, device := range personDevices {
			rotation.PersonKeys = append(rotation.PersonKeys, device.Key)
		}
		return m.rotateKey(ctx, volume, current, rotation, devices, r.assignRole(role))
	})
	return r.reportCancellation(err)
}

// RotateKey starts a key epoch with the same members.
func (m *Manager) RotateKey(ctx context.Context, volume string) error {
	return m.startEpoch(ctx, volume, acceptDevices, keepRole)
}

func acceptDevices([]keyring.Device) error { return nil }

func keepRole(d keyring.Device) wire.Role { return d.Role }

// startEpoch wraps a new key to the devices that keep a role. When it returns, no server accepts data
// under an older key. Each attempt has its own key; see keyring.Rotation.
func (m *Manager) startEpoch(ctx context.Context, volume string, check func([]keyring.Device) error, getRole func(keyring.Device) wire.Role) error {
	return m.changeKeyring(ctx, volume, func(known *keyring.Keyring) error { return m.startNextEpoch(ctx, volume, known, check, getRole) })
}

// startNextEpoch is one attempt of startEpoch. It fails with Conflict unless known is current.
func (m *Manager) startNextEpoch(ctx context.Context, volume string, known *keyring.Keyring, check func([]keyring.Device) error, getRole func(keyring.Device) wire.Role) error {
	current, devices, err := m.listDevices(ctx, volume, known, true)
	if err != nil {
		return err
	}
	if err := check(devices); err != nil {
		return err
	}
	return m.rotateKey(ctx, volume, current, keyring.NewRotation(), devices, getRole)
}

// rotateKey signs and commits an administrator's record. devices is a result of VerifyMembers.
func (m *Manager) rotateKey(ctx context.Context, volume string, current *keyring.Keyring, rotation keyring.Rotation, devices []keyring.Device, getRole func(keyring.Device) wire.Role) error {
	kept := slices.DeleteFunc(slices.Clone(devices), func(d keyring.Device) bool { return getRole(d) == wire.Role_NONE })
	expanded, err := m.resolveGroups(ctx, current, rotation, kept)
	if err != nil {
		return err
	}
	request, remaining, err := current.Rotate(rotation, devices, getRole)
	if err != nil {
		return err
	}
	return m.commitEpoch(ctx, volume, current, rotation, append(remaining, expanded...), request)
}

// commitEpoch stages the grants of devices, and sends request.
func (m *Manager) commitEpoch(ctx context.Context, volume string, current *keyring.Keyring, rotation keyring.Rotation, devices []keyring.Device, request *wire.StartEpochRequest) error {
	if err := m.stageGrants(ctx, current, rotation, devices, len(request.RenewerProof) > 0); err != nil {
		return err
	}
	if _, err := session.CallCluster(ctx, m.client, wire.StartEpoch, request); err != nil {
		return err
	}
	// This stores the new head, so that this client never accepts a keyring without the change.
	next, err := m.openKeyring(ctx, volume)
	if err == nil && !next.HasRecord(request.Record) {
		err = errcode.New(errcode.Corrupt, "the server confirmed the change, but its keyring of %d records does not contain it", next.Epoch())
	}
	if err != nil && !errors.Is(err, errcode.Corrupt) {
		err = errcode.NewOutcomeUnknown(err)
	}
	if err != nil {
		return fmt.Errorf("read the keyring after starting key epoch %d: %w", current.Epoch()+1, err)
	}
	return nil
}

func (m *Manager) stageGrants(ctx context.Context, current *keyring.Keyring, rotation keyring.Rotation, devices []keyring.Device, isRenewal bool) error {
	return sendInBatches(ctx, devices, func(ctx context.Context, batch []keyring.Device) error {
		request := &wire.StageGrantsRequest{Volume: current.VolumeID(), KeyEpoch: current.Epoch(), KeyCommitment: rotation.Commitment(), IsRenewal: isRenewal}
		for _, device := range batch {
			grant, err := current.BuildGrant(rotation, device)
			if err != nil {
				return err
			}
			request.Grants = append(request.Grants, &wire.StageGrantsRequest_Grant{DeviceKey: device.Key[:], Grant: grant})
		}
		_, err := session.CallCluster(ctx, m.client, wire.StageGrants, request)
		return err
	})
}
