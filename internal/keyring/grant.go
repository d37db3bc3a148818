package keyring

import (
	"bytes"
	"io"
	"slices"

	"filippo.io/age"

	"github.com/blindfs/blindfs/internal/errcode"
	"github.com/blindfs/blindfs/internal/format"
	"github.com/blindfs/blindfs/internal/seal"
	"github.com/blindfs/blindfs/internal/wire"
)

func computeCommitment(key seal.Key) []byte {
	commitment := key.Derive("blindfs/v1/key-commitment", nil)
	return commitment[:]
}

func wrapKey(key seal.Key, recipient *Recipient) (*wire.KeyGrant, error) {
	var wrapped bytes.Buffer
	writer, err := age.Encrypt(&wrapped, recipient.key)
	if err != nil {
		return nil, err
	}
	if _, err := writer.Write(key[:]); err != nil {
		return nil, err
	}
	if err := writer.Close(); err != nil {
		return nil, err
	}
	return &wire.KeyGrant{RecipientHash: recipient.hash[:], WrappedKey: wrapped.Bytes()}, nil
}

// unwrapKey decrypts the key that record grants to identity.
func unwrapKey(record *wire.KeyringRecord, identity *Identity) (key seal.Key, err error) {
	index := slices.IndexFunc(record.Grants, func(grant *wire.KeyGrant) bool {
		return bytes.Equal(grant.RecipientHash, identity.recipient.hash[:])
	})
	if index < 0 {
		return key, errcode.New(errcode.PermissionDenied, "volume %q: key of epoch %d is not granted to identity %v", record.VolumeName, record.Epoch, identity.VerifyingKey())
	}
	reader, err := age.Decrypt(bytes.NewReader(record.Grants[index].WrappedKey), identity.decryptionKey)
	if err == nil {
		_, err = io.ReadFull(reader, key[:])
	}
	if err != nil {
		return key, errcode.New(errcode.Corrupt, "volume %q: decrypt key of epoch %d: %v", record.VolumeName, record.Epoch, err)
	}
	return key, nil
}

// deriveRecordKeys returns the keys that seal the previous epoch key in record: those of the root
// directory, in a volume whose only epoch key is key.
func deriveRecordKeys(record *wire.KeyringRecord, key seal.Key) *seal.FileKeys {
	return seal.NewKeys(format.VolumeID(record.VolumeId), seal.Key{}, key).File(format.RootID)
}

func sealPreviousKey(record *wire.KeyringRecord, key, previousKey seal.Key) []byte {
	return deriveRecordKeys(record, key).SealMessage(seal.PurposePreviousKey, previousKey[:], record.PreviousHash)
}

func openPreviousKey(record *wire.KeyringRecord, key seal.Key) (seal.Key, error) {
	previousKey, err := deriveRecordKeys(record, key).OpenMessage(seal.PurposePreviousKey, record.SealedPreviousKey, record.PreviousHash)
	if err != nil || len(previousKey) != seal.KeySize {
		return seal.Key{}, errcode.New(errcode.Corrupt, "volume %q: keyring record %d does not hold the previous epoch key", record.VolumeName, record.Epoch)
	}
	return seal.Key(previousKey), nil
}
