package keyring

import (
	"bytes"
	"crypto/ed25519"
	"encoding/base32"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode"

	"github.com/blindfs/blindfs/internal/protocol/chain"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// The text of an invitation is the prefix, base32 of an InvitationSecret and its checksum, and the suffix.
// It has no character that a shell, a mail program or a chat program interprets.
const (
	invitationPrefix = "blindfs:invitation:"
	invitationSuffix = ":end"
	checksumSize     = 8
)

var invitationEncoding = base32.NewEncoding("abcdefghijklmnopqrstuvwxyz234567").WithPadding(base32.NoPadding)

// Invite returns the servers' record of a new invitation, and its secret without the fields that
// describe the cluster.
func (k *Keyring) Invite(memberName string, role wire.Role, expiry time.Time) (*wire.Invitation, *wire.InvitationSecret, error) {
	if err := k.CheckAdministrator(); err != nil {
		return nil, nil, err
	}
	if slices.Contains(k.DeniedNames(), memberName) || chain.IsGroupName(k.volume.Name) {
		return nil, nil, errcode.New(errcode.PermissionDenied, "%q is denied in %q, or that is a group", memberName, k.volume.Name)
	}
	if memberName == RecoveryName {
		return nil, nil, errcode.New(errcode.InvalidArgument, "member name %q is reserved for the recovery identity", memberName)
	}
	offer := &wire.Approval{MemberName: memberName, Role: role, ExpiryUnixSeconds: expiry.Unix(), VolumeId: k.volume.Id, Epoch: k.Epoch()}
	invitation, secret, err := newInvitation(offer, k.identity, k.root)
	if err != nil {
		return nil, nil, err
	}
	secret.VolumeName, secret.CreationUnixNanoseconds = k.volume.Name, k.records[0].CreationUnixNanoseconds
	secret.HeadEpoch, secret.HeadHash = k.Epoch(), chain.Hash(k.volume.Keyring[k.Epoch()-1])
	return invitation, secret, nil
}

// newInvitation generates the key of offer.
func newInvitation(offer *wire.Approval, signer *Identity, root VerifyingKey) (*wire.Invitation, *wire.InvitationSecret, error) {
	publicKey, key, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, nil, err
	}
	offer.DeviceKey = publicKey
	signed, err := signApproval(chain.KindOffer, offer, offer.VolumeId, offer.Epoch, signer)
	return &wire.Invitation{Volume: offer.VolumeId, Offer: signed}, &wire.InvitationSecret{
		Version: format.Version, Seed: key.Seed(), RootKey: root[:], VolumeId: offer.VolumeId, MemberName: offer.MemberName, ExpiryUnixSeconds: offer.ExpiryUnixSeconds,
	}, err
}

// Applicant is an open invitation.
type Applicant struct {
	// Device has only a member name and a role until HasJoined is set. Its other fields come from a
	// server, so only a comparison of fingerprints authenticates them.
	Device
	HasJoined bool
	Expiry    time.Time
}

// VerifyInvitation authenticates the member name and role of an invitation. It fails if the inviter is
// no longer an administrator.
func (k *Keyring) VerifyInvitation(invitation *wire.Invitation) (Applicant, error) {
	offer, err := k.administrators.verify(chain.KindOffer, invitation.Offer, k.volume.Id)
	if err != nil {
		return Applicant{}, fmt.Errorf("invitation to volume %q: %w", k.volume.Name, err)
	}
	applicant := Applicant{Expiry: time.Unix(offer.ExpiryUnixSeconds, 0)}
	applicant.Device, applicant.HasJoined = DescribeJoinedDevice(offer.MemberName, invitation)
	applicant.Role = offer.Role
	return applicant, nil
}

// DescribeJoinedDevice returns the device that has redeemed an invitation for memberName. It verifies nothing.
func DescribeJoinedDevice(memberName string, invitation *wire.Invitation) (device Device, hasJoined bool) {
	joined := invitation.Device
	if len(joined.GetKey()) != ed25519.PublicKeySize || chain.ValidateName("device name", joined.Name) != nil {
		return Device{MemberName: memberName}, false
	}
	return Device{
		MemberName: memberName, Name: joined.Name, Key: VerifyingKey(joined.Key),
		recipient: joined.Recipient, recipientHash: chain.Hash([]byte(joined.Recipient)),
	}, true
}

// FormatInvitation returns an invitation as one word.
func FormatInvitation(secret *wire.InvitationSecret) (string, error) {
	body, err := secret.MarshalVT()
	return invitationPrefix + invitationEncoding.EncodeToString(append(body, chain.Hash(body)[:checksumSize]...)) + invitationSuffix, err
}

// ParseInvitation finds the invitation in UTF-8 text. It ignores surrounding text, case, white space,
// invisible characters and the quotation marks of mail replies. Its errors never quote text.
func ParseInvitation(text []byte) (*wire.InvitationSecret, error) {
	compact := strings.Map(func(r rune) rune {
		if unicode.IsSpace(r) || unicode.Is(unicode.Cf, r) || r == '>' {
			return -1
		}
		return unicode.ToLower(r)
	}, string(text))
	_, rest, hasPrefix := strings.Cut(compact, invitationPrefix)
	encoded, rest, hasSuffix := strings.Cut(rest, invitationSuffix)
	switch {
	case !hasPrefix:
		return nil, errcode.New(errcode.InvalidArgument, "the input has no invitation, expected text that starts with %q", invitationPrefix)
	case !hasSuffix:
		return nil, errcode.New(errcode.InvalidArgument, "the invitation is truncated, expected it to end with %q", invitationSuffix)
	case strings.Count(rest, invitationPrefix) != strings.Count(rest, invitationPrefix+encoded+invitationSuffix):
		return nil, errcode.New(errcode.InvalidArgument, "the input has several different invitations, expected one")
	}
	decoded, err := invitationEncoding.DecodeString(encoded)
	body := decoded[:max(0, len(decoded)-checksumSize)]
	secret := new(wire.InvitationSecret)
	switch {
	case err != nil || !bytes.Equal(decoded[len(body):], chain.Hash(body)[:checksumSize]) || secret.UnmarshalVTUnsafe(body) != nil:
		return nil, errcode.New(errcode.InvalidArgument, "the invitation is damaged: its checksum does not match")
	case secret.Version != format.Version:
		return nil, errcode.New(errcode.UnsupportedVersion, "the invitation has version %d, expected %d", secret.Version, format.Version)
	case len(secret.Seed) != ed25519.SeedSize || len(secret.RootKey) != ed25519.PublicKeySize:
		return nil, errcode.New(errcode.InvalidArgument, "the invitation has a seed of %d bytes and a root key of %d, expected %d each", len(secret.Seed), len(secret.RootKey), ed25519.SeedSize)
	}
	return secret, nil
}
