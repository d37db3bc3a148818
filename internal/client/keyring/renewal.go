package keyring

// A renewal lets a writer replace a key that a disabled device holds. Its signing key derives from the previous epoch
// key, so a device that one epoch has left out cannot continue the chain.

import (
	"crypto/ed25519"
	"fmt"

	"github.com/blindfs/blindfs/internal/client/seal"
	"github.com/blindfs/blindfs/internal/protocol/chain"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

func deriveRenewalKey(epochKey seal.Key) ed25519.PrivateKey {
	seed := epochKey.Derive("blindfs/v1/renewal-key", nil)
	return ed25519.NewKeyFromSeed(seed[:])
}

func getPublicKey(key ed25519.PrivateKey) []byte { return key.Public().(ed25519.PublicKey) }

// Renew returns the request that starts the next epoch with the same members, and excludes the disabled ones.
// devices is a result of VerifyMembers, and each needs a result of BuildGrant.
func (k *Keyring) Renew(rotation Rotation, devices []Device) (*wire.StartEpochRequest, error) {
	signingKey := deriveRenewalKey(k.epochKeys[k.Epoch()-1])
	record := k.newNextRecord(rotation, devices)
	record.IsRenewal, record.Signer, record.Delegations = true, getPublicKey(signingKey), k.volume.Delegations
	for _, device := range devices {
		if device.IsDisabled && device.Key == k.identity.VerifyingKey() {
			return nil, errcode.New(errcode.PermissionDenied, "device %v is disabled", device.Fingerprint())
		}
		if device.IsDisabled && k.exclusionEpochs[string(device.Key[:])] == 0 {
			record.ExcludedDevices = append(record.ExcludedDevices, device.Key[:])
		}
	}
	signed, err := chain.Sign(chain.KindRecord, record, signingKey)
	return &wire.StartEpochRequest{Volume: k.volume.Id, Record: signed, RenewerProof: chain.SignRenewerProof(signed, k.identity.signingKey)}, err
}

// IsRenewed reports whether the newest record is a renewal, whose grants no administrator has made.
func (k *Keyring) IsRenewed() bool { return k.baseEpoch < k.Epoch() }

// OpenForRepair is Open for an administrator and a keyring whose last renewals are false. It uses the newest
// earlier epoch whose result of getGrant opens. Rotate on the result voids the epochs after that one.
func OpenForRepair(name string, volume *wire.Volume, identity *Identity, trust Trust, getGrant func(epoch uint32) ([]byte, error)) (*Keyring, error) {
	if err := checkCredentials(identity, trust); err != nil {
		return nil, err
	}
	verified, err := verifyChain(name, volume, trust.Root)
	if err != nil {
		return nil, fmt.Errorf("volume %q: %w", name, err)
	}
	k := &Keyring{verifiedChain: verified, volume: volume, identity: identity, root: trust.Root}
	if err := k.CheckAdministrator(); err != nil {
		return nil, err
	}
	if k.openGrant() == nil {
		return nil, errcode.New(errcode.InvalidArgument, "the keyring of volume %q is intact", name)
	}
	for k.intactEpoch = k.Epoch() - 1; k.intactEpoch >= k.baseEpoch; k.intactEpoch-- {
		grant, err := getGrant(k.intactEpoch)
		if err != nil {
			return nil, err
		}
		if key, err := unwrapKey(grant, k.intactEpoch, identity); err == nil && k.openEpochKeys(k.intactEpoch, key) == nil {
			return k, k.storeHead(trust)
		}
	}
	return nil, errcode.New(errcode.Corrupt, "volume %q has no grant for this identity that opens an epoch since %d", name, k.baseEpoch)
}
