package chain

// A renewal is signed by a key that every member can derive. Servers therefore also require a writer's device to sign it.

import (
	"crypto/ed25519"
	"slices"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
)

const kindRenewerProof Kind = "blindfs/renewer-proof"

// SignRenewerProof returns the public half of key, followed by its signature of a signed record.
func SignRenewerProof(record []byte, key ed25519.PrivateKey) []byte {
	signature, _ := key.Sign(nil, record, &ed25519.Options{Context: string(kindRenewerProof)}) // The options are valid.
	return slices.Concat([]byte(key.Public().(ed25519.PublicKey)), signature)
}

// GetRenewer returns the device key in proof, without verifying it.
func GetRenewer(proof []byte) []byte { return proof[:min(len(proof), ed25519.PublicKeySize)] }

// VerifyRenewerProof fails unless the device in proof has signed record.
func VerifyRenewerProof(record, proof []byte) error {
	if len(proof) != ed25519.PublicKeySize+ed25519.SignatureSize || !IsSignedBy(kindRenewerProof, slices.Concat(record, proof[ed25519.PublicKeySize:]), GetRenewer(proof)) {
		return errcode.New(errcode.InvalidArgument, "renewer_proof is not a device's signature of the record")
	}
	return nil
}
