package cluster

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"slices"
	"time"

	"github.com/blindfs/blindfs/internal/protocol/chain"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
)

const (
	maxInvitations = 1_000_000
	// expiryBatchSize is the number of expired invitations that each new one removes.
	expiryBatchSize = 8
)

// encodeInvitationKey returns the key of an invitation, or without invitationKey the prefix of a member's.
func encodeInvitationKey(volume uint64, memberName string, invitationKey []byte) []byte {
	return slices.Concat(encodeIDKey(prefixInvitation, volume), chain.Hash([]byte(memberName)), invitationKey)
}

func applyCreateInvitation(tx kv.Writer, now time.Time, request *wire.Invitation) error {
	volume, err := loadVolume(tx, request.Volume)
	if err != nil {
		return err
	}
	offer, err := parseApproval(volume.Id, request.Offer)
	if err != nil {
		return err
	}
	return storeInvitation(tx, now, request, offer, checkSigner(tx, volume, offer.Signer))
}

// storeInvitation stores an invitation to a volume, or with volume 0 to a person, unless signerErr is set.
func storeInvitation(tx kv.Writer, now time.Time, request *wire.Invitation, offer *wire.Approval, signerErr error) error {
	removeExpiredInvitations(tx, now)
	key := encodeInvitationKey(request.Volume, offer.MemberName, offer.DeviceKey)
	switch {
	case signerErr != nil || tx.Get(key) != nil:
		return signerErr
	case offer.ExpiryUnixSeconds < now.Unix():
		return errcode.New(errcode.InvalidArgument, "the invitation expires at %s, before the server's time %s", formatTime(offer.ExpiryUnixSeconds), formatTime(now.Unix()))
	case invitationCount.get(tx) >= maxInvitations:
		return errcode.New(errcode.TooLarge, "the limit of %d unexpired invitations is reached", maxInvitations)
	}
	tx.Set(key, wire.MustMarshal(&wire.Invitation{Volume: request.Volume, Offer: request.Offer}))
	tx.Set(append(encodeIDKey(prefixInvitationExpiry, uint64(offer.ExpiryUnixSeconds)), key...), nil)
	invitationCount.add(tx, 1)
	return nil
}

func formatTime(unixSeconds int64) string {
	return time.Unix(unixSeconds, 0).UTC().Format(time.RFC3339)
}

func removeExpiredInvitations(tx kv.Writer, now time.Time) {
	var expiryKeys [][]byte
	end := encodeIDKey(prefixInvitationExpiry, uint64(now.Unix()))
	tx.Scan([]byte{prefixInvitationExpiry}, end, func(key, _ []byte) bool {
		expiryKeys = append(expiryKeys, key)
		return len(expiryKeys) < expiryBatchSize
	})
	for _, key := range expiryKeys {
		tx.Delete(key)
		tx.Delete(key[len(end):])
		invitationCount.add(tx, -1)
	}
}

func applyRedeemInvitation(tx kv.Writer, now time.Time, request *wire.RedeemInvitationRequest) error {
	key := encodeInvitationKey(request.Volume, request.MemberName, request.InvitationKey)
	invitation := wire.DecodeStored[wire.Invitation](tx.Get(key))
	offer, _ := chain.DecodeApproval(invitation.GetOffer())
	switch {
	case offer == nil || request.Volume != 0 && findVolume(tx, request.Volume) == nil:
		return errcode.New(errcode.PermissionDenied, "the invitation has expired, or its volume was deleted")
	case offer.ExpiryUnixSeconds < now.Unix():
		return errcode.New(errcode.PermissionDenied, "the invitation expired at %s", formatTime(offer.ExpiryUnixSeconds))
	case invitation.Device != nil && !bytes.Equal(invitation.Device.Key, request.Device.GetKey()):
		return errcode.New(errcode.PermissionDenied, "the invitation was already used by another device")
	case invitation.Closed:
		return errcode.New(errcode.PermissionDenied, "the invitation was already used, or was cancelled")
	case isDisabled(tx, request.Device.GetKey()):
		return checkNotDisabled(tx, request.Device.Key)
	case invitation.Device == nil:
		invitation.Device = request.Device
		tx.Set(key, wire.MustMarshal(invitation))
	}
	return nil
}

// closeInvitations closes the invitations of a member that deviceKey redeemed, or all if it is empty.
// They stay until they expire, so that a delayed CreateInvitation cannot reopen one.
func closeInvitations(tx kv.Writer, volume uint64, memberName string, deviceKey []byte) {
	for _, key := range listKeys(tx, encodeInvitationKey(volume, memberName, nil)) {
		if invitation := wire.DecodeStored[wire.Invitation](tx.Get(key)); len(deviceKey) == 0 || bytes.Equal(invitation.Device.GetKey(), deviceKey) {
			invitation.Closed, invitation.Device = true, nil
			tx.Set(key, wire.MustMarshal(invitation))
		}
	}
}

func (s *service) issueCertificate(key []byte) (*wire.CertificateChain, error) {
	if s.config.IssueCertificate == nil {
		return &wire.CertificateChain{}, nil
	}
	certificates, err := s.config.IssueCertificate(key)
	return &wire.CertificateChain{Certificates: certificates}, err
}

func (s *service) handleCreateInvitation(ctx context.Context, origin *rpc.Mutation, peer rpc.Peer, request *wire.Invitation) (*wire.CertificateChain, error) {
	if err := verifySignature(chain.KindOffer, request.Volume, request.Offer); err != nil {
		return nil, err
	}
	command := &wire.MemberCommand{CreateInvitation: &wire.Invitation{Volume: request.Volume, Offer: request.Offer}}
	if err := s.proposeMemberCommand(ctx, origin, peer, command); err != nil {
		return nil, err
	}
	offer, _ := chain.DecodeApproval(request.Offer)
	s.config.Logger.Info("member invited", "caller", peer.Name, "volume_id", request.Volume, "member", offer.MemberName, "role", chain.FormatRole(offer.Role))
	return s.issueCertificate(offer.DeviceKey)
}

func (s *service) handleRedeemInvitation(ctx context.Context, origin *rpc.Mutation, peer rpc.Peer, request *wire.RedeemInvitationRequest) (*wire.CertificateChain, error) {
	joining := request.Device
	if err := cmp.Or(chain.ValidateName("member name", request.MemberName), chain.ValidateName("device name", joining.GetName())); err != nil {
		return nil, err
	}
	if len(joining.Key) != ed25519.PublicKeySize || len(joining.Recipient) > maxKeyTextSize {
		return nil, errcode.New(errcode.InvalidArgument, "device has a key of %d bytes and a recipient of %d, expected %d and at most %d",
			len(joining.Key), len(joining.Recipient), ed25519.PublicKeySize, maxKeyTextSize)
	}
	redemption := &wire.RedeemInvitationRequest{
		Volume:        request.Volume,
		MemberName:    request.MemberName,
		Device:        &wire.Device{Key: joining.Key, Name: joining.Name, Recipient: joining.Recipient},
		InvitationKey: decodePrincipal(peer.Name),
	}
	// Any certificate can make this call, so only the holder of an invitation may add to the log.
	err := s.group.Read(ctx, func(reader kv.Reader) error {
		if reader.Get(encodeInvitationKey(request.Volume, request.MemberName, redemption.InvitationKey)) == nil {
			return errcode.New(errcode.PermissionDenied, "the invitation is unknown or has expired")
		}
		return nil
	})
	if err == nil {
		err = s.proposeMemberCommand(ctx, origin, peer, &wire.MemberCommand{RedeemInvitation: redemption})
	}
	if err != nil {
		return nil, err
	}
	return s.issueCertificate(joining.Key)
}

func (s *service) handleCancelInvitations(ctx context.Context, origin *rpc.Mutation, peer rpc.Peer, query *wire.InvitationQuery) (*wire.Empty, error) {
	if err := chain.ValidateName("member name", query.MemberName); err != nil {
		return nil, err
	}
	if len(query.DeviceKey) > 0 {
		if err := validateToken("device_key", query.DeviceKey); err != nil {
			return nil, err
		}
	}
	cancellation := &wire.InvitationQuery{Volume: query.Volume, MemberName: query.MemberName, DeviceKey: query.DeviceKey}
	return &wire.Empty{}, s.proposeMemberCommand(ctx, origin, peer, &wire.MemberCommand{CancelInvitations: cancellation})
}

func (s *service) handleListInvitations(ctx context.Context, _ rpc.Peer, query *wire.InvitationQuery) (*wire.ListInvitationsResponse, error) {
	if err := validateToken("page_token", query.PageToken); err != nil {
		return nil, err
	}
	prefix := encodeIDKey(prefixInvitation, query.Volume)
	if query.MemberName != "" {
		prefix = encodeInvitationKey(query.Volume, query.MemberName, nil)
	}
	response := &wire.ListInvitationsResponse{}
	return response, s.group.Read(ctx, func(reader kv.Reader) error {
		size := 0
		scanPrefix(reader, prefix, query.PageToken, func(suffix, value []byte) bool {
			if size >= maxPageSize {
				response.NextPageToken = suffix
				return false
			}
			size += len(value)
			invitation := wire.DecodeStored[wire.Invitation](value)
			if offer, _ := chain.DecodeApproval(invitation.Offer); !invitation.Closed && offer.GetExpiryUnixSeconds() >= time.Now().Unix() {
				response.Invitations = append(response.Invitations, invitation)
			}
			return true
		})
		return nil
	})
}
