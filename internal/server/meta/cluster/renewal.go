package cluster

// Any writer may replace an exposed key with a renewal. Clients would refuse a keyring with a malformed one, so all of
// it that needs no key is checked here. The rest can be false, so the administrators' earlier grants are retained.

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"slices"

	"github.com/blindfs/blindfs/internal/protocol/chain"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
)

func isKeyRenewable(reader kv.Reader, volume *wire.Volume) bool {
	return getStoredEpoch(reader, prefixExposedEpoch, volume.Id) >= volume.KeyEpoch &&
		getStoredEpoch(reader, prefixRetiredEpoch, volume.Id) < volume.KeyEpoch && checkMembersConfirmed(reader, volume.Name) == nil
}

func checkRenewable(reader kv.Reader, volume *wire.Volume) error {
	if !isKeyRenewable(reader, volume) {
		return errcode.New(errcode.Conflict, "key epoch %d of volume %q does not await a renewal", volume.KeyEpoch, volume.Name)
	}
	return nil
}

// checkRenewal replaces the check that an administrator has signed record.
func checkRenewal(reader kv.Reader, volume *wire.Volume, request *wire.StartEpochRequest, record *wire.KeyringRecord) error {
	if renewer := chain.GetRenewer(request.RenewerProof); getRole(reader, renewer, volume.Name) < wire.Role_WRITER {
		return errcode.New(errcode.PermissionDenied, "device %x is not a writer of volume %q", renewer, volume.Name)
	}
	if err := checkRenewable(reader, volume); err != nil {
		return err
	}
	changeCount := len(request.RemovedDevices) + len(request.Approvals) + len(record.RemovedAdministrators)
	if !record.IsRenewal || changeCount > 0 || record.SealedKeyEpoch != 0 || record.VolumeName != volume.Name || record.BlockSize != volume.BlockSize {
		return errcode.New(errcode.InvalidArgument, "keyring record %d is not a renewal of volume %q", record.Epoch, volume.Name)
	}
	if previous, _ := chain.DecodeRecord(reader.Get(encodeRecordKey(volume.Id, volume.KeyEpoch))); len(volume.GroupKey) > 0 && !bytes.Equal(record.Signer, previous.GetGroupRenewalKey()) {
		return errcode.New(errcode.InvalidArgument, "keyring record %d is not signed with the renewal key of %q", record.Epoch, volume.Name)
	}
	var disabledKeys [][]byte
	for _, stored := range listApprovals(reader, volume.Id) {
		if stored.decode().IsGroup {
			continue
		}
		isWithheld := func(commitment []byte) bool {
			return string(reader.Get(encodeGrantKey(volume.Id, commitment, stored.deviceKey))) == chain.WithheldGrant
		}
		if isWithheld(record.KeyCommitment) != isDisabledIn(reader, stored.deviceKey, volume.Name) {
			return errcode.New(errcode.Conflict, "the renewal of volume %q must withhold its key from exactly the disabled devices", volume.Name)
		}
		if isWithheld(record.KeyCommitment) && !isWithheld(volume.KeyCommitment) {
			disabledKeys = append(disabledKeys, stored.deviceKey)
		}
	}
	if !slices.EqualFunc(record.ExcludedDevices, disabledKeys, bytes.Equal) || !slices.EqualFunc(record.Delegations, volume.Delegations, bytes.Equal) {
		return errcode.New(errcode.Conflict, "the administrators or disabled devices of volume %q have changed", volume.Name)
	}
	return nil
}

// getRootKey returns the key that has approved the creator of a volume, or nil.
func getRootKey(reader kv.Reader, volume uint64) []byte {
	if first, _ := chain.DecodeRecord(reader.Get(encodeRecordKey(volume, 1))); len(first.GetDelegations()) > 0 {
		creator, _ := chain.DecodeApproval(first.Delegations[0])
		return creator.GetSigner()
	}
	return nil
}

// needsFeatureLevel3 reports whether a client of an earlier release would misread a signed record.
func needsFeatureLevel3(signed []byte) bool {
	record, _ := chain.DecodeRecord(signed)
	return record.GetIsRenewal() || len(record.GetGroupHeads())+len(record.GetDeniedNames())+len(record.GetGroupPublicKey()) > 0
}

func encodeRetainedGrantKey(volume uint64, epoch uint32, deviceKey []byte) []byte {
	return append(binary.BigEndian.AppendUint32(encodeIDKey(prefixRetainedGrant, volume), epoch), deviceKey...)
}

// retainGrants precedes the end of the current epoch. An administrator's record that voids no epoch shows that all
// earlier keys were readable.
func retainGrants(tx kv.Writer, volume *wire.Volume, next *wire.KeyringRecord, isRenewal bool) {
	if !isRenewal && next.SealedKeyEpoch == 0 {
		for _, key := range listKeys(tx, encodeIDKey(prefixRetainedGrant, volume.Id)) {
			tx.Delete(key)
		}
	}
	if !isRenewal {
		return
	}
	for _, stored := range listApprovals(tx, volume.Id) {
		if getRole(tx, stored.deviceKey, volume.Name) == wire.Role_ADMIN {
			setCopy(tx, encodeRetainedGrantKey(volume.Id, volume.KeyEpoch, stored.deviceKey), tx.Get(encodeGrantKey(volume.Id, volume.KeyCommitment, stored.deviceKey)))
		}
	}
}

// proposeRenewal waits for no gate or shard, because a renewal withdraws nothing that the exposure has not.
func (s *service) proposeRenewal(ctx context.Context, origin *rpc.Mutation, peer rpc.Peer, request *wire.StartEpochRequest) error {
	if err := cmp.Or(chain.VerifyRenewerProof(request.Record, request.RenewerProof), s.features.RequireLevel(ctx, format.FeatureLevel3)); err != nil {
		return err
	}
	return s.proposeAccessChange(ctx, origin, peer, &wire.MemberCommand{StartEpoch: request})
}
