package keyring

import (
	"bytes"
	"fmt"

	"github.com/blindfs/blindfs/internal/protocol/chain"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// administrators is the set of device keys that may sign for a volume.
type administrators map[string]bool

// verify returns an approval or offer if an administrator signed it for volume.
func (a administrators) verify(kind chain.Kind, signed []byte, volume uint64) (*wire.Approval, error) {
	approval, err := chain.DecodeApproval(signed)
	switch {
	case err != nil:
		return nil, err
	case !a[string(approval.Signer)] || !chain.IsSignedBy(kind, signed, approval.Signer):
		return nil, errcode.New(errcode.Corrupt, "the approval of member %q is not signed by an administrator under the configured root key", approval.MemberName)
	case approval.VolumeId != volume:
		return nil, errcode.New(errcode.Corrupt, "the approval of member %q is for volume %016x, expected %016x", approval.MemberName, approval.VolumeId, volume)
	}
	return approval, nil
}

// delegate adds the administrators that were approved during epoch, oldest first.
func (a administrators) delegate(delegations [][]byte, volume uint64, epoch uint32) error {
	if epoch == 0 {
		volume = 0 // The creator's approval is for the organization.
	}
	for _, signed := range delegations {
		approval, err := a.verify(chain.KindApproval, signed, volume)
		if err != nil {
			return err
		}
		if approval.Role != wire.Role_ADMIN || approval.Epoch != epoch {
			return errcode.New(errcode.Corrupt, "the delegation to member %q has role %s and epoch %d, expected admin and %d",
				approval.MemberName, chain.FormatRole(approval.Role), approval.Epoch, epoch)
		}
		a[string(approval.DeviceKey)] = true
	}
	return nil
}

// verifiedChain is all that the records of a keyring say without a key.
type verifiedChain struct {
	records []*wire.KeyringRecord
	// baseEpoch is that of the last record that an administrator has signed. Only renewals follow it.
	baseEpoch uint32
	// administrators are the current ones, and excludedAdministrators those that a renewal since the base has removed.
	administrators, excludedAdministrators administrators
	// exclusionEpochs maps a device key to the first renewal since the base that excludes it.
	exclusionEpochs map[string]uint32
}

// addRecord applies the removals of a record whose delegations are applied.
func (c *verifiedChain) addRecord(record *wire.KeyringRecord, root VerifyingKey) {
	c.records = append(c.records, record)
	if !record.IsRenewal {
		c.baseEpoch, c.excludedAdministrators, c.exclusionEpochs = record.Epoch, administrators{}, map[string]uint32{}
		for _, key := range record.RemovedAdministrators {
			if !bytes.Equal(key, root[:]) {
				delete(c.administrators, string(key))
			}
		}
		return
	}
	for _, key := range record.ExcludedDevices {
		if c.exclusionEpochs[string(key)] == 0 && !bytes.Equal(key, root[:]) {
			c.exclusionEpochs[string(key)], c.excludedAdministrators[string(key)] = record.Epoch, c.administrators[string(key)]
			delete(c.administrators, string(key))
		}
	}
}

// verifyChain returns the chain of volume, if it is the volume called name and all authority in it descends from root.
// The caller checks that the signers of the renewals after the base derive from the epoch keys.
//
// It checks the signatures of the base, of the later records, and of those that change the administrators. The hash
// chain covers the others, so a signature is not needed for each epoch.
func verifyChain(name string, volume *wire.Volume, root VerifyingKey) (*verifiedChain, error) {
	if count := len(volume.GetKeyring()); count == 0 || uint32(count) != volume.KeyEpoch {
		return nil, errcode.New(errcode.Corrupt, "keyring has %d records for key epoch %d", count, volume.GetKeyEpoch())
	}
	var previousHash []byte
	signers := administrators{string(root[:]): true}
	c := &verifiedChain{administrators: signers}
	for index, signed := range volume.Keyring {
		epoch := uint32(index) + 1
		record, err := chain.DecodeRecord(signed)
		if err == nil && epoch == 1 && len(record.Delegations) > 0 {
			if creator, _ := chain.DecodeApproval(record.Delegations[0]); creator != nil && !bytes.Equal(creator.Signer, root[:]) {
				return nil, &otherRootError{actual: VerifyingKey(creator.Signer), expected: root}
			}
		}
		if err == nil {
			err = signers.delegate(record.Delegations, volume.Id, epoch-1)
		}
		if err != nil {
			return nil, fmt.Errorf("keyring record %d: %w", epoch, err)
		}
		needsSignature := len(record.Delegations)+len(record.RemovedAdministrators) > 0
		switch {
		case record.IsRenewal && epoch == 1, !record.IsRenewal && !signers[string(record.Signer)], needsSignature && !chain.IsSignedBy(chain.KindRecord, signed, record.Signer):
			return nil, newSignatureError(epoch, root)
		case record.VolumeName != name || volume.Name != name || record.VolumeId != volume.Id || record.BlockSize != volume.BlockSize:
			return nil, errcode.New(errcode.Corrupt, "server returned name %q, ID %x and block size %d, but keyring record %d has %q, %x and %d",
				volume.Name, volume.Id, volume.BlockSize, epoch, record.VolumeName, record.VolumeId, record.BlockSize)
		case record.BlockSize != format.BlockSize:
			return nil, errcode.New(errcode.UnsupportedVersion, "block size is %d, expected %d", record.BlockSize, format.BlockSize)
		case record.Epoch != epoch || record.SealedKeyEpoch >= epoch || record.IsRenewal && record.SealedKeyEpoch != 0 || !bytes.Equal(record.PreviousHash, previousHash):
			return nil, errcode.New(errcode.Corrupt, "keyring record %d, of epoch %d, does not continue the hash chain", epoch, record.Epoch)
		}
		c.addRecord(record, root)
		previousHash = chain.Hash(signed)
	}
	for _, record := range c.records[c.baseEpoch-1:] {
		if !chain.IsSignedBy(chain.KindRecord, volume.Keyring[record.Epoch-1], record.Signer) {
			return nil, newSignatureError(record.Epoch, root)
		}
	}
	if chain.IsGroupName(name) {
		if err := verifyGroupChain(c); err != nil {
			return nil, err
		}
	}
	return c, signers.delegate(volume.Delegations, volume.Id, volume.KeyEpoch)
}

func newSignatureError(epoch uint32, root VerifyingKey) error {
	return errcode.New(errcode.Corrupt, "keyring record %d is not signed by an administrator under the configured root key %v", epoch, root)
}

// otherRootError refuses a keyring that descends from another root key. Its code is Corrupt, because a client cannot tell
// the volume of another cluster from a server's forgery.
type otherRootError struct{ actual, expected VerifyingKey }

func (e *otherRootError) Error() string {
	return fmt.Sprintf("its keyring is not signed by an administrator under the configured root key %v, but under root key %v; "+
		"if it was restored from another cluster, run 'blindfs recover' with that cluster's recovery identity", e.expected, e.actual)
}

func (*otherRootError) Unwrap() error {
	return errcode.New(errcode.Corrupt, "the keyring does not descend from the configured root key")
}
