// Package keyring creates and verifies the signed hash chain that holds the keys of a volume. Only
// client code may import it.
//
// The chain has one record per key epoch. The organization's root key signs each record, which binds
// the volume's ID, name and block size, the previous record, and a commitment to the epoch key.
// Anyone can encrypt a key to an age recipient, so a decrypted key is used only if it matches the
// commitment, and the root key and recovery recipient come from local configuration alone.
//
// Each record holds the previous epoch key sealed under its own. Opening a volume therefore takes one
// public-key decryption for any number of epochs, and a new member needs one grant.
//
// Servers store the chain without interpreting it. A client records the newest record that it has
// seen, and refuses a chain that lacks it.
package keyring

import (
	"crypto/rand"
	"encoding/binary"
	"slices"

	"github.com/blindfs/blindfs/internal/errcode"
	"github.com/blindfs/blindfs/internal/format"
	"github.com/blindfs/blindfs/internal/seal"
	"github.com/blindfs/blindfs/internal/wire"
)

// Trust is what a client knows without asking a server.
type Trust struct {
	// Root verifies every record. It is the verifying key of the administrator's identity.
	Root VerifyingKey
	// Recovery receives every epoch key. Only Create and Rotate need it.
	Recovery *Recipient
	// HeadDirectory stores the newest verified record hash of each volume. If it is empty, as for
	// a simulated client without a disk, rollback is not detected.
	HeadDirectory string
}

// NewOrganization returns a random administrator identity and the Trust that is rooted in it, with
// the recovery identity, which belongs offline.
func NewOrganization() (administrator, recovery *Identity, trust Trust, err error) {
	if administrator, err = GenerateIdentity(); err != nil {
		return nil, nil, Trust{}, err
	}
	if recovery, err = GenerateIdentity(); err != nil {
		return nil, nil, Trust{}, err
	}
	return administrator, recovery, Trust{Root: administrator.VerifyingKey(), Recovery: recovery.Recipient()}, nil
}

// Create returns a volume with a random ID and a random key for epoch 1, granted to administrator and
// to trust.Recovery.
func Create(name string, administrator *Identity, trust Trust) (*wire.Volume, error) {
	volume := &wire.Volume{Name: name, BlockSize: format.BlockSize}
	for volume.Id == 0 {
		var id [8]byte
		rand.Read(id[:])
		volume.Id = binary.BigEndian.Uint64(id[:])
	}
	return appendEpoch(volume, nil, administrator, trust)
}

// Rotate returns a copy of volume with one more epoch, granted to administrator and to trust.Recovery.
func Rotate(volume *wire.Volume, administrator *Identity, trust Trust) (*wire.Volume, error) {
	epochKeys, err := openEpochKeys(volume.GetName(), volume, administrator, trust)
	if err != nil {
		return nil, err
	}
	return appendEpoch(volume, epochKeys, administrator, trust)
}

// Open verifies that volume, as a server returned it, is the volume called name, and returns its keys.
func Open(name string, volume *wire.Volume, identity *Identity, trust Trust) (*seal.Keys, error) {
	epochKeys, err := openEpochKeys(name, volume, identity, trust)
	if err != nil {
		return nil, err
	}
	return newKeys(volume, epochKeys), nil
}

func newKeys(volume *wire.Volume, epochKeys []seal.Key) *seal.Keys {
	return seal.NewKeys(format.VolumeID(volume.Id), epochKeys[0].Derive("blindfs/v1/name-key", nil), epochKeys...)
}

// appendEpoch returns a copy of volume with a record for the epoch after epochKeys.
func appendEpoch(volume *wire.Volume, epochKeys []seal.Key, administrator *Identity, trust Trust) (*wire.Volume, error) {
	if err := checkCredentials(volume.Name, administrator, trust); err != nil {
		return nil, err
	}
	if key := administrator.VerifyingKey(); key != trust.Root {
		return nil, errcode.New(errcode.PermissionDenied, "volume %q: identity has verifying key %v, expected root key %v", volume.Name, key, trust.Root)
	}
	if trust.Recovery == nil {
		return nil, errcode.New(errcode.InvalidArgument, "volume %q: no recovery recipient is configured", volume.Name)
	}

	key := seal.NewKey()
	record := &wire.KeyringRecord{
		Version:       format.Version,
		VolumeId:      volume.Id,
		VolumeName:    volume.Name,
		BlockSize:     volume.BlockSize,
		Epoch:         uint32(len(epochKeys)) + 1,
		KeyCommitment: computeCommitment(key),
	}
	if last := len(epochKeys) - 1; last >= 0 {
		record.PreviousHash = hashRecord(volume.Keyring[last])
		record.SealedPreviousKey = sealPreviousKey(record, key, epochKeys[last])
	}
	for _, recipient := range []*Recipient{administrator.Recipient(), trust.Recovery} {
		grant, err := wrapKey(key, recipient)
		if err != nil {
			return nil, err
		}
		record.Grants = append(record.Grants, grant)
	}
	signed, err := signRecord(record, administrator)
	if err != nil {
		return nil, err
	}
	return &wire.Volume{
		Id:        volume.Id,
		Name:      volume.Name,
		BlockSize: volume.BlockSize,
		KeyEpoch:  record.Epoch,
		Keyring:   append(slices.Clone(volume.Keyring), signed),
	}, nil
}

// openEpochKeys verifies volume and returns its epoch keys, oldest first.
func openEpochKeys(name string, volume *wire.Volume, identity *Identity, trust Trust) ([]seal.Key, error) {
	if err := checkCredentials(name, identity, trust); err != nil {
		return nil, err
	}
	records, err := verifyChain(name, volume, trust.Root)
	if err != nil {
		return nil, err
	}
	if trust.HeadDirectory != "" {
		if err := advanceHead(trust.HeadDirectory, volume); err != nil {
			return nil, err
		}
	}

	epochKeys := make([]seal.Key, len(records))
	for index, record := range slices.Backward(records) {
		if index == len(records)-1 {
			epochKeys[index], err = unwrapKey(record, identity)
		} else {
			epochKeys[index], err = openPreviousKey(records[index+1], epochKeys[index+1])
		}
		if err != nil {
			return nil, err
		}
		if !slices.Equal(computeCommitment(epochKeys[index]), record.KeyCommitment) {
			return nil, errcode.New(errcode.Corrupt, "volume %q: key of epoch %d does not match its commitment", name, record.Epoch)
		}
	}
	return epochKeys, nil
}

func checkCredentials(name string, identity *Identity, trust Trust) error {
	if identity == nil {
		return errcode.New(errcode.InvalidArgument, "volume %q: no identity is configured", name)
	}
	if trust.Root == (VerifyingKey{}) {
		return errcode.New(errcode.InvalidArgument, "volume %q: no root key is configured", name)
	}
	return nil
}
