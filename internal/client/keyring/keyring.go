// Package keyring creates and verifies the signed statements that hold the keys and members of a
// volume. Only client code may import it.
//
// All authority descends from the organization's root key, the signing key of the offline recovery
// identity. The root approves the devices that may create volumes, and a volume's administrators
// approve further members and administrators.
//
// The keyring is a hash chain with one record per key epoch. A record binds the volume's ID and name,
// a commitment to the epoch key, the changes to the administrators, and a hash of all members. It holds
// the previous epoch key sealed under its own. Grants and approvals lie outside the chain, so opening a
// volume takes one public-key decryption and no time per member.
//
// Invariants:
//   - Anyone can encrypt to an age recipient, so a decrypted key is used only if it matches its commitment.
//   - A key is wrapped only to a recipient whose approval is in the newest record's member hash, or was
//     signed by an administrator since. A server can neither add a recipient nor restore a revoked one.
//   - A renewal, which any holder of the previous key can sign, adds no authority and no recipient.
//   - The root key and the recovery recipient come from local configuration or an invitation alone.
//   - A client records the newest record that it has seen, and refuses a chain that lacks it.
//   - A client records the latest volume that it has seen under each name, and refuses an earlier one.
package keyring

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/blindfs/blindfs/internal/client/naming"
	"github.com/blindfs/blindfs/internal/client/seal"
	"github.com/blindfs/blindfs/internal/protocol/chain"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// The member names of a new organization.
const (
	AdministratorName = "admin"
	RecoveryName      = "recovery"
)

// firstDeviceName names the devices that were not enrolled by an invitation.
const firstDeviceName = "primary"

// Trust is what a client knows without asking a server.
type Trust struct {
	// Root is the verifying key of the recovery identity.
	Root VerifyingKey
	// Recovery is the recipient of the recovery identity. Only Create needs it.
	Recovery *Recipient
	// CreatorApproval is the root's approval of this client's identity. Only Create needs it.
	CreatorApproval []byte
	// HeadDirectory stores the newest verified record hash of each volume, and the latest volume of each
	// name. If it is empty, as for a simulated client without a disk, rollback is not detected.
	HeadDirectory string
	// Promotion is set only for the command by which a user accepts one.
	Promotion Promotion
}

// NewOrganization returns a random recovery identity, which belongs offline, and a random
// administrator with its Trust.
func NewOrganization() (administrator, recovery *Identity, trust Trust, err error) {
	if administrator, err = GenerateIdentity(); err != nil {
		return nil, nil, Trust{}, err
	}
	if recovery, err = GenerateIdentity(); err != nil {
		return nil, nil, Trust{}, err
	}
	trust, err = ApproveCreator(recovery, AdministratorName, administrator)
	return administrator, recovery, trust, err
}

// ApproveCreator returns the Trust with which administrator can create volumes, as the member called name.
func ApproveCreator(recovery *Identity, name string, administrator *Identity) (Trust, error) {
	signed, err := signApproval(chain.KindApproval, NewDevice(name, wire.Role_ADMIN, administrator).newApproval(), 0, 0, recovery)
	return Trust{Root: recovery.VerifyingKey(), Recovery: recovery.Recipient(), CreatorApproval: signed}, err
}

// createVolume takes the delegations, removals and name folding of the first record from authority. device is that of creator.
func createVolume(name string, creator *Identity, trust Trust, device Device, authority *wire.KeyringRecord) (*wire.Volume, error) {
	k := &Keyring{verifiedChain: &verifiedChain{}, identity: creator, volume: &wire.Volume{Name: name, BlockSize: format.BlockSize}, epochKeys: []seal.Key{seal.NewKey()}}
	for k.volume.Id == 0 {
		var id [8]byte
		rand.Read(id[:])
		k.volume.Id = binary.BigEndian.Uint64(id[:])
	}
	devices := []Device{
		device,
		{MemberName: RecoveryName, Name: firstDeviceName, Role: wire.Role_ADMIN, Key: trust.Root, recipient: trust.Recovery.String(), recipientHash: trust.Recovery.hash[:]},
	}
	for index := range devices {
		member, err := k.newMember(devices[index])
		if err != nil {
			return nil, err
		}
		k.volume.Members, devices[index].approval = append(k.volume.Members, member), member.Approval
	}
	previous, err := trust.loadBinding(name)
	if err != nil {
		return nil, fmt.Errorf("create volume %q: %w", name, err)
	}
	record := k.newRecord(k.epochKeys[0], devices)
	record.CreationUnixNanoseconds = max(time.Now().UnixNano(), previous.creationTime+1)
	record.Delegations, record.RemovedAdministrators = authority.Delegations, authority.RemovedAdministrators
	if record.NameFolding = authority.NameFolding; record.NameFolding != 0 {
		record.Version = chain.NameFoldingVersion
	}
	signed, err := chain.Sign(chain.KindRecord, record, creator.signingKey)
	k.volume.KeyEpoch, k.volume.KeyCommitment, k.volume.Keyring = 1, record.KeyCommitment, [][]byte{signed}
	k.volume.Grant = k.volume.Members[0].Grant
	return k.volume, err
}

// Keyring is the verified keyring of a volume in one epoch, with its keys. It is immutable.
type Keyring struct {
	*verifiedChain
	volume    *wire.Volume
	identity  *Identity
	root      VerifyingKey
	epochKeys []seal.Key
	// grantGroup is the keyring of the group to which the grant is wrapped, or nil.
	grantGroup *Keyring
	// intactEpoch is 0 unless the keyring is from OpenForRepair. The keys of later epochs are unknown.
	intactEpoch uint32
	// siteEpoch goes into the next record that an administrator signs.
	siteEpoch uint32
}

// Open verifies that volume, as a server returned it, is the volume called name, and decrypts its keys.
func Open(name string, volume *wire.Volume, identity *Identity, trust Trust) (*Keyring, error) {
	return OpenThroughGroup(name, volume, identity, trust, nil)
}

// OpenThroughGroup is Open for a grant that is wrapped to group, unless that is nil.
func OpenThroughGroup(name string, volume *wire.Volume, identity *Identity, trust Trust, group *Keyring) (*Keyring, error) {
	k := &Keyring{volume: volume, identity: identity, root: trust.Root, grantGroup: group}
	if err := k.open(name, trust); err != nil {
		return nil, fmt.Errorf("volume %q: %w", name, err)
	}
	return k, nil
}

func (k *Keyring) open(name string, trust Trust) (err error) {
	if err := checkCredentials(k.identity, trust); err != nil {
		return err
	}
	if k.verifiedChain, err = verifyChain(name, k.volume, trust.Root); err != nil {
		return err
	}
	k.siteEpoch = k.getNextSiteEpoch(trust.Promotion)
	if err := k.getNameFolding().Validate(); err != nil {
		return err
	}
	// Only the keys authenticate the renewals, so their head is stored afterwards.
	keyErr := k.openGrant()
	if keyErr != nil && k.IsRenewed() {
		return keyErr
	}
	return cmp.Or(k.storeHead(trust), keyErr)
}

// storeHead fails if the keyring precedes one that this client has seen.
func (k *Keyring) storeHead(trust Trust) error {
	if err := trust.bindName(k.volume.Name, binding{k.volume.Id, k.records[0].CreationUnixNanoseconds}); err != nil || trust.HeadDirectory == "" {
		return err
	}
	return k.advanceHead(trust)
}

func (k *Keyring) openGrant() error {
	switch {
	case k.exclusionEpochs[string(k.identity.getDeviceKey())] != 0:
		return errcode.New(errcode.PermissionDenied, "device %v is disabled", k.identity.Fingerprint())
	case string(k.volume.Grant) == chain.WithheldGrant:
		return errcode.New(errcode.PermissionDenied, "the key of epoch %d was started after force-rejoin, and only that administrator's device and the recovery identity have it; "+
			"run 'blindfs backup confirm' on that device", k.Epoch())
	}
	key, err := k.unwrapGrant(k.volume.Grant)
	if err != nil && k.grantGroup != nil && k.IsKeyRetired() && !k.IsKeyRenewable() {
		return errcode.New(errcode.PermissionDenied, "its key is wrapped to epoch %d of %q, which the restored group lacks; an administrator of the volume must run 'blindfs volume rekey --rotate'",
			chain.GetGroupEpoch(k.volume.Grant), k.grantGroup.volume.Name)
	}
	if err == nil {
		err = k.openEpochKeys(k.Epoch(), key)
	}
	if errors.Is(err, errcode.Corrupt) && k.IsRenewed() {
		return fmt.Errorf("%w; a renewal may be false, see 'blindfs volume repair-keyring --help'", err)
	}
	return err
}

func (k *Keyring) unwrapGrant(grant []byte) (seal.Key, error) {
	if k.grantGroup != nil {
		return k.grantGroup.unwrapGroupGrant(grant)
	}
	return unwrapKey(grant, k.Epoch(), k.identity)
}

// openEpochKeys derives the earlier keys from that of epoch. A void epoch gets a random key, which authenticates nothing.
func (k *Keyring) openEpochKeys(epoch uint32, key seal.Key) (err error) {
	if chain.IsGroupName(k.volume.Name) {
		if err := checkPublishedKeys(k.records[epoch-1], key); err != nil {
			return err
		}
	}
	k.epochKeys = make([]seal.Key, len(k.records))
	for _, record := range slices.Backward(k.records) {
		if record.Epoch > epoch {
			k.epochKeys[record.Epoch-1] = seal.NewKey()
			continue
		}
		if !bytes.Equal(computeCommitment(key), record.KeyCommitment) {
			return errcode.New(errcode.Corrupt, "key of epoch %d does not match its commitment", record.Epoch)
		}
		if k.epochKeys[epoch-1] = key; epoch == 1 {
			break
		}
		if key, err = openPreviousKey(record, key); err != nil {
			return err
		}
		if epoch > k.baseEpoch && !bytes.Equal(record.Signer, getPublicKey(deriveRenewalKey(key))) {
			return errcode.New(errcode.Corrupt, "keyring record %d is not signed with the key of the previous epoch", record.Epoch)
		}
		epoch = cmp.Or(record.SealedKeyEpoch, epoch-1)
	}
	return nil
}

// VolumeID returns the ID of the volume.
func (k *Keyring) VolumeID() uint64 { return k.volume.Id }

// AllowsCreation reports whether the keyring is a group's with a creator grant. It is not authenticated.
func (k *Keyring) AllowsCreation() bool { return k.volume.CreatorGrant != nil }

// GroupKey is Group.Key for the keyring of a group.
func (k *Keyring) GroupKey() VerifyingKey { return Group{k}.Key() }

// IsReadOnly reports whether the servers refuse changes by the keyring's identity. It is not authenticated.
func (k *Keyring) IsReadOnly() bool { return k.volume.IsReadOnly }

// NeedsDeviceKey reports whether the servers enforce the identity's role only in requests that name it. It is not authenticated.
func (k *Keyring) NeedsDeviceKey() bool { return k.volume.NeedsDeviceKey }

// IsKeyRetired reports whether the servers refuse ciphertext until another epoch starts. It is not authenticated.
func (k *Keyring) IsKeyRetired() bool { return k.volume.IsKeyRetired }

// IsKeyRenewable reports whether the key is retired, and any writer may replace it. It is not authenticated.
func (k *Keyring) IsKeyRenewable() bool { return k.volume.IsKeyRenewable }

// NeedsPrivateEpochs reports whether a recovery may have lost revocations, so that a new key goes only to the identity
// that chooses it and to the recovery identity. It is not authenticated.
func (k *Keyring) NeedsPrivateEpochs() bool { return k.volume.NeedsPrivateEpochs }

// Epoch returns the newest key epoch.
func (k *Keyring) Epoch() uint32 { return k.volume.KeyEpoch }

// HasRecord reports whether the chain contains a signed record.
func (k *Keyring) HasRecord(signed []byte) bool {
	return slices.ContainsFunc(k.volume.Keyring, func(record []byte) bool { return bytes.Equal(record, signed) })
}

// GetLastRecord returns the signed record of the newest epoch, which identifies the whole chain.
func (k *Keyring) GetLastRecord() []byte { return k.volume.Keyring[len(k.volume.Keyring)-1] }

// Keys returns the keys of all epochs.
func (k *Keyring) Keys() *seal.Keys {
	return seal.NewKeys(format.VolumeID(k.volume.Id), k.epochKeys...).WithNameFolding(k.getNameFolding())
}

// getNameFolding reads the first record, which the hash chain binds to every later one.
func (c *verifiedChain) getNameFolding() naming.Folding {
	return naming.Folding(c.records[0].NameFolding)
}

// CheckAdministrator fails unless the keyring's identity may change the members.
func (k *Keyring) CheckAdministrator() error {
	if !k.administrators[string(k.identity.getDeviceKey())] {
		return errcode.New(errcode.PermissionDenied, "this device is not an administrator of volume %q", k.volume.Name)
	}
	return nil
}

// newRecord returns the record of the next epoch, without the fields that link it to this one.
func (k *Keyring) newRecord(key seal.Key, devices []Device) *wire.KeyringRecord {
	record := &wire.KeyringRecord{
		Version:       format.Version,
		VolumeId:      k.volume.Id,
		VolumeName:    k.volume.Name,
		BlockSize:     k.volume.BlockSize,
		Epoch:         k.Epoch() + 1,
		KeyCommitment: computeCommitment(key),
		Signer:        k.identity.getDeviceKey(),
		MemberHash:    hashDevices(devices),
	}
	if chain.IsGroupName(k.volume.Name) {
		publishGroupKeys(record, key)
	}
	return record
}

func checkCredentials(identity *Identity, trust Trust) error {
	if identity == nil {
		return errcode.New(errcode.InvalidArgument, "no identity is configured")
	}
	if trust.Root == (VerifyingKey{}) {
		return errcode.New(errcode.InvalidArgument, "no root key is configured")
	}
	return nil
}
