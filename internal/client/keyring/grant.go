package keyring

import (
	"bytes"
	"io"

	"filippo.io/age"

	"github.com/blindfs/blindfs/internal/client/seal"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

func computeCommitment(key seal.Key) []byte {
	commitment := key.Derive("blindfs/v1/key-commitment", nil)
	return commitment[:]
}

// wrapKey returns a grant: key, as an age file for recipient.
func wrapKey(key seal.Key, recipient *Recipient) ([]byte, error) {
	var wrapped bytes.Buffer
	writer, err := age.Encrypt(&wrapped, recipient.key)
	if err != nil {
		return nil, err
	}
	if _, err := writer.Write(key[:]); err != nil {
		return nil, err
	}
	err = writer.Close()
	return wrapped.Bytes(), err
}

func unwrapKey(grant []byte, epoch uint32, identity *Identity) (key seal.Key, err error) {
	if len(grant) == 0 {
		return key, errcode.New(errcode.PermissionDenied, "the key of epoch %d is not granted to device %v", epoch, identity.Fingerprint())
	}
	reader, err := age.Decrypt(bytes.NewReader(grant), identity.decryptionKey)
	if err == nil {
		_, err = io.ReadFull(reader, key[:])
	}
	if err != nil {
		return key, errcode.New(errcode.Corrupt, "decrypt key of epoch %d: %v", epoch, err)
	}
	return key, nil
}

// IsGrantOf reports whether identity, or else group unless it is nil, can decrypt grant to the key of record.
func IsGrantOf(record *wire.KeyringRecord, grant []byte, identity *Identity, group *Keyring) bool {
	key, err := unwrapKey(grant, record.Epoch, identity)
	if err != nil && group != nil {
		key, err = group.unwrapGroupGrant(grant)
	}
	return err == nil && bytes.Equal(computeCommitment(key), record.KeyCommitment)
}

// deriveRecordKeys returns the keys that seal the previous epoch key in record: those of the root
// directory, in a volume whose only epoch key is key.
func deriveRecordKeys(record *wire.KeyringRecord, key seal.Key) *seal.FileKeys {
	return seal.NewKeys(format.VolumeID(record.VolumeId), key).File(format.RootID)
}

func sealPreviousKey(record *wire.KeyringRecord, key, previousKey seal.Key) []byte {
	return deriveRecordKeys(record, key).SealMessage(seal.PurposePreviousKey, previousKey[:], record.PreviousHash)
}

func openPreviousKey(record *wire.KeyringRecord, key seal.Key) (seal.Key, error) {
	previousKey, err := deriveRecordKeys(record, key).OpenMessage(seal.PurposePreviousKey, record.SealedPreviousKey, record.PreviousHash)
	if err != nil || len(previousKey) != seal.KeySize {
		return seal.Key{}, errcode.New(errcode.Corrupt, "keyring record %d does not hold the previous epoch key", record.Epoch)
	}
	return seal.Key(previousKey), nil
}
