package keyring

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"

	"github.com/blindfs/blindfs/internal/errcode"
	"github.com/blindfs/blindfs/internal/format"
	"github.com/blindfs/blindfs/internal/wire"
)

// signatureOptions selects Ed25519ctx, which separates records from anything else that a key signs.
var signatureOptions = &ed25519.Options{Context: "blindfs/keyring-record"}

func hashRecord(signed []byte) []byte {
	hash := sha256.Sum256(signed)
	return hash[:]
}

// signRecord returns the encoding of record followed by its signature.
func signRecord(record *wire.KeyringRecord, signer *Identity) ([]byte, error) {
	body, err := record.MarshalVT()
	if err != nil {
		return nil, err
	}
	signature, err := signer.signingKey.Sign(nil, body, signatureOptions)
	if err != nil {
		return nil, err
	}
	return append(body, signature...), nil
}

// verifyChain returns the records of volume if root signed each of them for the volume called name,
// and the unsigned fields of volume agree with them. It decodes no record before verifying it.
func verifyChain(name string, volume *wire.Volume, root VerifyingKey) ([]*wire.KeyringRecord, error) {
	if count := len(volume.GetKeyring()); count == 0 || uint32(count) != volume.KeyEpoch {
		return nil, errcode.New(errcode.Corrupt, "volume %q: keyring has %d records for key epoch %d", name, count, volume.GetKeyEpoch())
	}
	var records []*wire.KeyringRecord
	var previousHash []byte
	for index, signed := range volume.Keyring {
		epoch := uint32(index) + 1
		bodySize := max(0, len(signed)-ed25519.SignatureSize)
		if ed25519.VerifyWithOptions(root[:], signed[:bodySize], signed[bodySize:], signatureOptions) != nil {
			return nil, errcode.New(errcode.PermissionDenied, "volume %q: keyring record %d is not signed by the configured root key %v", name, epoch, root)
		}
		record := new(wire.KeyringRecord)
		switch err := record.UnmarshalVTUnsafe(signed[:bodySize]); {
		case err != nil:
			return nil, errcode.New(errcode.Corrupt, "volume %q: decode keyring record %d: %v", name, epoch, err)
		case record.Version != format.Version:
			return nil, errcode.New(errcode.UnsupportedVersion, "volume %q: keyring record %d has version %d, expected %d", name, epoch, record.Version, format.Version)
		case record.VolumeName != name || volume.Name != name || record.VolumeId != volume.Id || record.BlockSize != volume.BlockSize:
			return nil, errcode.New(errcode.Corrupt, "volume %q: server returned name %q, ID %x and block size %d, but keyring record %d has %q, %x and %d",
				name, volume.Name, volume.Id, volume.BlockSize, epoch, record.VolumeName, record.VolumeId, record.BlockSize)
		case record.BlockSize != format.BlockSize:
			return nil, errcode.New(errcode.UnsupportedVersion, "volume %q: block size is %d, expected %d", name, record.BlockSize, format.BlockSize)
		case record.Epoch != epoch || !bytes.Equal(record.PreviousHash, previousHash):
			return nil, errcode.New(errcode.Corrupt, "volume %q: keyring record %d, of epoch %d, does not continue the hash chain", name, epoch, record.Epoch)
		}
		records = append(records, record)
		previousHash = hashRecord(signed)
	}
	return records, nil
}
