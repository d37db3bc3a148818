package chain

// The certificate of a cluster administrator names no device, and an operator has none. A request that erases what
// could otherwise be restored therefore carries a device proof: a device's key and its signature of the volume's ID.

import (
	"crypto/ed25519"
	"encoding/binary"
	"slices"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
)

const kindDeviceProof Kind = "blindfs/device-proof"

// SignDeviceProof returns the proof that the sender of a request for volume holds key.
func SignDeviceProof(volume uint64, key ed25519.PrivateKey) []byte {
	signature, _ := key.Sign(nil, binary.BigEndian.AppendUint64(nil, volume), &ed25519.Options{Context: string(kindDeviceProof)}) // The options are valid.
	return slices.Concat([]byte(key.Public().(ed25519.PublicKey)), signature)
}

// VerifyDeviceProof returns the key of the device that has signed proof for volume, or fails with PermissionDenied.
func VerifyDeviceProof(volume uint64, proof []byte) (deviceKey []byte, err error) {
	if len(proof) == ed25519.PublicKeySize+ed25519.SignatureSize {
		deviceKey, signature := proof[:ed25519.PublicKeySize], proof[ed25519.PublicKeySize:]
		if IsSignedBy(kindDeviceProof, append(binary.BigEndian.AppendUint64(nil, volume), signature...), deviceKey) {
			return deviceKey, nil
		}
	}
	return nil, errcode.New(errcode.PermissionDenied, "the request needs the identity of an administrator of volume %016x, which an operator lacks and an older blindfs command does not present", volume)
}
