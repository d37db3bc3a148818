package cluster

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/blindfs/blindfs/internal/protocol/chain"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/access"
	"github.com/blindfs/blindfs/internal/server/kv"
)

// Limits on volumes.
const (
	MaxVolumes = 1_000_000
	// MaxNameSize is the size in bytes of the longest name of a volume, server or failure domain.
	MaxNameSize = 255
	// MaxVolumeSize is the size in bytes of the largest CreateVolume request, keyring record, and
	// list of one epoch's delegations.
	MaxVolumeSize = 1 << 20
	// maxPageSize is the size in bytes at which a page of a listing ends.
	maxPageSize = 2 << 20
	// maxPageVolumes is the length at which a page of volumes ends.
	maxPageVolumes = 1024
)

// validateName accepts printable UTF-8 of 1 to MaxNameSize bytes.
func validateName(field, name string) error {
	if len(name) == 0 || len(name) > MaxNameSize {
		return errcode.New(errcode.InvalidArgument, "%s has %d bytes, expected 1 to %d", field, len(name), MaxNameSize)
	}
	if !utf8.ValidString(name) || strings.ContainsFunc(name, unicode.IsControl) {
		return errcode.New(errcode.InvalidArgument, "%s %q contains a control character or invalid UTF-8", field, name)
	}
	return nil
}

func validateVolume(volume *wire.Volume) error {
	if err := validateName("volume name", volume.Name); err != nil {
		return err
	}
	switch {
	case strings.ContainsAny(strings.TrimPrefix(volume.Name, chain.GroupPrefix), ":/") || volume.Name == chain.GroupPrefix:
		return errcode.New(errcode.InvalidArgument, "volume name %q contains ':' or '/'", volume.Name)
	case volume.Id == 0:
		return errcode.New(errcode.InvalidArgument, "volume %q has ID 0", volume.Name)
	case volume.BlockSize != format.BlockSize:
		return errcode.New(errcode.InvalidArgument, "volume %q has block_size %d, expected %d", volume.Name, volume.BlockSize, format.BlockSize)
	case volume.SizeVT() > MaxVolumeSize:
		return errcode.New(errcode.TooLarge, "the record of volume %q has %d bytes, limit %d", volume.Name, volume.SizeVT(), MaxVolumeSize)
	}
	return validateToken("key_commitment", volume.KeyCommitment)
}

func encodeVolumeKey(name string) []byte {
	return append([]byte{prefixVolume}, name...)
}

func encodeRecordKey(volume uint64, epoch uint32) []byte {
	return binary.BigEndian.AppendUint32(encodeIDKey(prefixKeyringRecord, volume), epoch)
}

// findVolume returns a volume without its keyring, or nil if it does not exist.
func findVolume(reader kv.Reader, id uint64) *wire.Volume {
	name := reader.Get(encodeIDKey(prefixVolumeName, id))
	if len(name) == 0 {
		return nil
	}
	return findVolumeByName(reader, string(name))
}

func findVolumeByName(reader kv.Reader, name string) *wire.Volume {
	return wire.DecodeStored[wire.Volume](reader.Get(encodeVolumeKey(name)))
}

func loadVolume(reader kv.Reader, id uint64) (*wire.Volume, error) {
	return loadStoredVolume(reader, id, false)
}

// loadStoredVolume is loadVolume, but with includeDeleted it also finds a volume that is deleted and not yet purged.
func loadStoredVolume(reader kv.Reader, id uint64, includeDeleted bool) (*wire.Volume, error) {
	volume := findVolume(reader, id)
	switch {
	case volume == nil:
		return nil, errcode.New(errcode.NotFound, "volume %016x", id)
	case includeDeleted:
		return volume, nil
	}
	return volume, checkNotDeleted(reader, volume.Name, errcode.NotFound)
}

// loadVolumeAt fails with Conflict unless the volume is in the given key epoch.
func loadVolumeAt(reader kv.Reader, id uint64, epoch uint32, includeDeleted bool) (*wire.Volume, error) {
	volume, err := loadStoredVolume(reader, id, includeDeleted)
	if err == nil && volume.KeyEpoch != epoch {
		return nil, newEpochConflict(volume, epoch)
	}
	return volume, err
}

func newEpochConflict(volume *wire.Volume, expected uint32) error {
	return errcode.New(errcode.Conflict, "volume %q is in key epoch %d, expected %d", volume.Name, volume.KeyEpoch, expected)
}

func storeVolume(tx kv.Writer, volume *wire.Volume) {
	tx.Set(encodeVolumeKey(volume.Name), wire.MustMarshal(volume))
}

func applyCreateVolume(tx *auditWriter, request *wire.Volume) error {
	nameKey := encodeIDKey(prefixVolumeName, request.Id)
	switch existingName := tx.Get(nameKey); {
	case existingName != nil && string(existingName) == request.Name:
		return nil
	case existingName != nil || isRestoring(tx, request.Id):
		return errcode.New(errcode.Exists, "volume ID %016x", request.Id)
	case tx.Get(encodeVolumeKey(request.Name)) != nil:
		return cmp.Or[error](checkNotDeleted(tx, request.Name, errcode.Exists), errcode.New(errcode.Exists, "volume %q", request.Name))
	case volumeCount.get(tx) >= MaxVolumes:
		return errcode.New(errcode.TooLarge, "create volume %q: the limit of %d volumes is reached", request.Name, MaxVolumes)
	}
	devices, err := parseMembers(request.Id, request.Members)
	if len(devices) > 0 {
		err = checkNotDisabled(tx, devices[0].Signer) // The creator's only fellow member is the root.
	}
	if err != nil {
		return err
	}
	volume := &wire.Volume{Id: request.Id, Name: request.Name, BlockSize: request.BlockSize, KeyEpoch: uint32(len(request.Keyring)), KeyCommitment: request.KeyCommitment, Delegations: request.Delegations}
	if chain.IsGroupName(volume.Name) && len(request.Keyring) > 0 {
		volume.GroupKey = chain.Hash(request.Keyring[0])
	}
	storeVolume(tx, volume)
	tx.Set(nameKey, []byte(volume.Name))
	for index, record := range request.Keyring {
		setCopy(tx, encodeRecordKey(volume.Id, uint32(index)+1), record)
	}
	for _, d := range devices {
		d.store(tx, volume)
	}
	if volume.KeyEpoch > 1 {
		appendAccessChange(tx, &wire.AccessChange{Volume: volume.Id, KeyEpoch: volume.KeyEpoch})
	}
	volumeCount.add(tx, 1)
	inheritDefaultSchedule(tx, volume)
	return nil
}

// purgeVolume keeps the ID reserved, so that a delayed CreateVolume cannot revive the volume.
// The shards delete its files when they read the access log.
func purgeVolume(tx kv.Writer, volume *wire.Volume) {
	id := volume.Id
	deleteAllSnapshots(tx, id)
	for _, stored := range listApprovals(tx, id) {
		tx.Delete(encodeRoleKey(stored.deviceKey, volume.Name))
	}
	tx.Delete(encodeVolumeKey(volume.Name))
	tx.Delete(encodeSuspensionKey(volume.Name))
	if needsReview(tx, volume.Name) {
		tx.Delete(encodeReviewKey(volume.Name))
	}
	volumeCount.add(tx, -1)
	retireVolumeID(tx, id)
}

func deleteVolumeTables(tx kv.Writer, id uint64) {
	for _, prefix := range []byte{prefixBackupTime, prefixKeyringRecord, prefixApproval, prefixGrant, prefixQuota, prefixQuotaShares, prefixRetiredEpoch, prefixExposedEpoch, prefixRetainedGrant} {
		for _, key := range listKeys(tx, encodeIDKey(prefix, id)) {
			tx.Delete(key)
		}
	}
}

func retireVolumeID(tx kv.Writer, id uint64) {
	deleteVolumeTables(tx, id)
	storeMirrored(tx, id, &wire.MirroredVolume{})
	tx.Set(encodeIDKey(prefixVolumeName, id), nil)
	appendAccessChange(tx, &wire.AccessChange{Volume: id, Deleted: true})
}

func (s *service) handleCreateVolume(ctx context.Context, origin *rpc.Mutation, peer rpc.Peer, volume *wire.Volume) (*wire.Empty, error) {
	if peer.IsMember {
		if err := s.group.Read(ctx, func(reader kv.Reader) error { return checkCreator(reader, decodePrincipal(peer.Name), volume) }); err != nil {
			return nil, err
		}
	}
	if err := validateVolume(volume); err != nil {
		return nil, err
	}
	if err := s.checkLossReported(ctx, format.GetVolumeShard(format.VolumeID(volume.Id), s.config.ShardCount)); err != nil {
		return nil, err
	}
	if devices, _ := parseMembers(volume.Id, volume.Members); chain.IsGroupName(volume.Name) || chain.HasNameFolding(volume.Keyring) || slices.ContainsFunc(devices, device.needsFeatureLevel3) {
		if err := s.requireLevelEverywhere(ctx); err != nil {
			return nil, err
		}
	}
	return &wire.Empty{}, s.proposeCommand(ctx, origin, &wire.ClusterCommand{CreateVolume: volume, Caller: peer.Name}).err
}

// authorizeDeletion replaces the gate's check of the role, because a resent request finds the volume deleted.
func (s *service) authorizeDeletion(ctx context.Context, peer rpc.Peer, volume uint64) (isPurged bool, err error) {
	err = s.group.Read(ctx, func(reader kv.Reader) error {
		name := reader.Get(encodeIDKey(prefixVolumeName, volume))
		isPurged = name != nil && len(name) == 0
		if role := getEffectiveRole(reader, decodePrincipal(peer.Name), string(name)); peer.IsMember && !isPurged && role != wire.Role_ADMIN {
			return access.NewRoleError(fmt.Sprintf("%016x", volume), role, wire.Role_ADMIN)
		}
		return nil
	})
	return isPurged, err
}

func (s *service) handleDeleteVolume(ctx context.Context, origin *rpc.Mutation, peer rpc.Peer, request *wire.DeleteVolumeRequest) (*wire.Empty, error) {
	if isPurged, err := s.authorizeDeletion(ctx, peer, request.Volume); err != nil || isPurged && peer.IsMember {
		return &wire.Empty{}, err
	}
	// A replica below this level would purge the volume at once.
	if err := s.features.RequireLevel(ctx, format.FeatureLevel3); err != nil {
		return nil, err
	}
	return s.proposeAndEnforce(ctx, origin, peer, &wire.MemberCommand{DeleteVolume: request, AlwaysDeferPurge: true})
}

// handleGetVolume does not tell a device whether a volume exists unless it is a member. Any device gets a group's
// records, because it may have to wrap a volume's key to that group. A cluster administrator gets any volume's records, but
// a grant only by the role of its device.
func (s *service) handleGetVolume(ctx context.Context, peer rpc.Peer, request *wire.GetVolumeRequest, memory rpc.ResponseMemory) (volume *wire.Volume, err error) {
	if err := cmp.Or(validateName("volume name", request.Name), validateToken("device_key", request.DeviceKey)); err != nil {
		return nil, err
	}
	needsDeviceKey := !peer.IsMember && len(request.DeviceKey) > 0 && s.features.HasLevel(format.FeatureLevel4)
	err = s.group.ReadResponse(ctx, memory, func(reader kv.Reader) (err error) {
		if request.Snapshot != 0 {
			volume, err = getSnapshotKeyring(reader, peer, request)
			return err
		}
		role, isGroup := getRole(reader, getCallerDevice(peer, request.DeviceKey), request.Name), chain.IsGroupName(request.Name)
		if peer.IsMember && role == wire.Role_NONE && !isGroup {
			return access.NewRoleError(strconv.Quote(request.Name), wire.Role_NONE, wire.Role_READER)
		}
		suspensionErr := checkMembersConfirmed(reader, request.Name)
		if peer.IsMember && !isGroup {
			if err := cmp.Or(suspensionErr, checkRoleReviewed(reader, decodePrincipal(peer.Name), request.Name)); err != nil {
				return err
			}
		}
		if err := checkNotDeleted(reader, request.Name, errcode.NotFound); err != nil && !request.IncludeDeleted {
			return err
		}
		if volume = wire.DecodeStored[wire.Volume](reader.Get(encodeVolumeKey(request.Name))); volume == nil {
			return errcode.New(errcode.NotFound, "volume %q", request.Name)
		}
		volume.IsSuspended = isGroup && suspensionErr != nil
		if role != wire.Role_NONE && (!peer.IsMember || suspensionErr == nil) {
			volume.Grant, volume.GrantGroup = findGrant(reader, volume, request.DeviceKey)
		}
		volume.IsKeyRetired = getLowestKeyEpoch(reader, volume) > volume.KeyEpoch
		if request.RetainedGrantEpoch != 0 && role == wire.Role_ADMIN {
			volume.Grant = reader.Get(encodeRetainedGrantKey(volume.Id, request.RetainedGrantEpoch, request.DeviceKey))
		}
		volume.IsKeyRenewable = isKeyRenewable(reader, volume)
		volume.NeedsPrivateEpochs = needsPrivateEpochs(reader, volume.Name)
		volume.NeedsReview = needsReview(reader, volume.Name)
		volume.IsReadOnly, volume.NeedsDeviceKey = role == wire.Role_READER, needsDeviceKey
		return addKeyringPage(reader, volume, request)
	})
	return volume, err
}

func addKeyringPage(reader kv.Reader, volume *wire.Volume, request *wire.GetVolumeRequest) error {
	for epoch, size := request.AfterEpoch, 0; epoch < volume.KeyEpoch && size < maxPageSize; epoch++ {
		record := reader.Get(encodeRecordKey(volume.Id, epoch+1))
		if len(request.DeviceKey) > 0 && !request.SupportsRenewals && needsFeatureLevel3(record) {
			// A client repeats a GetVolume that fails with UnsupportedVersion.
			return errcode.New(errcode.InvalidArgument, "the keyring of volume %q has records of feature level %d; upgrade this client", volume.Name, format.FeatureLevel3)
		}
		volume.Keyring, size = append(volume.Keyring, record), size+len(record)
	}
	return nil
}

func (s *service) handleListVolumes(ctx context.Context, peer rpc.Peer, request *wire.ListVolumesRequest, memory rpc.ResponseMemory) (*wire.ListVolumesResponse, error) {
	if len(request.After) > MaxNameSize {
		return nil, errcode.New(errcode.InvalidArgument, "after has %d bytes, limit %d", len(request.After), MaxNameSize)
	}
	deviceKey := request.DeviceKey
	if len(deviceKey) == 0 && peer.IsMember {
		deviceKey = decodePrincipal(peer.Name)
	} else if len(deviceKey) != 0 && len(deviceKey) != ed25519.PublicKeySize {
		return nil, errcode.New(errcode.InvalidArgument, "device_key has %d bytes, expected %d", len(deviceKey), ed25519.PublicKeySize)
	}
	response, after := &wire.ListVolumesResponse{}, request.After
	if request.OnlyGroups {
		after = max(after, chain.GroupPrefix)
	}
	return response, s.group.ReadResponse(ctx, memory, func(reader kv.Reader) error {
		addVolume := func(name string) bool {
			if isGroup := chain.IsGroupName(name); isGroup && !request.IncludeGroups && !request.OnlyGroups || !isGroup && request.OnlyGroups {
				return isGroup
			}
			volume := findVolumeByName(reader, name)
			volume.Delegations, volume.DeniedNames, volume.CreatorGrant, volume.PurgeTime = nil, nil, nil, getPurgeTime(reader, name)
			if len(deviceKey) > 0 {
				volume.Role = getRole(reader, deviceKey, name)
			}
			if (len(deviceKey) == 0 || volume.Role != wire.Role_NONE) && (request.IncludeDeleted || request.Deleted == (volume.PurgeTime != 0)) {
				response.Volumes = append(response.Volumes, volume)
			}
			return len(response.Volumes) < maxPageVolumes
		}
		if len(deviceKey) == 0 {
			prefix := encodeVolumeKey("")
			if request.Deleted {
				prefix = encodeDeletionKey("")
			}
			scanPrefix(reader, prefix, []byte(after+"\x00"), func(name, _ []byte) bool { return addVolume(string(name)) })
			return nil
		}
		if err := checkOwnPerson(reader, peer, getPersonName(reader, deviceKey)); err != nil && !bytes.Equal(deviceKey, decodePrincipal(peer.Name)) {
			return err
		}
		visitRoleNames(reader, append(listGroupKeys(listDeviceGroups(reader, deviceKey)), deviceKey), after, acceptAnyRole, addVolume)
		return nil
	})
}
