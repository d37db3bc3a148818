package chain

import "github.com/blindfs/blindfs/internal/protocol/wire"

// DecodeDelegations returns the approvals of a volume's present and former administrators. It verifies nothing, and skips
// malformed ones.
func DecodeDelegations(volume *wire.Volume, records []*wire.KeyringRecord) (delegations []*wire.Approval) {
	addAll := func(statements [][]byte) {
		for _, signed := range statements {
			if delegation, err := DecodeApproval(signed); err == nil {
				delegations = append(delegations, delegation)
			}
		}
	}
	for _, record := range records {
		addAll(record.GetDelegations())
	}
	addAll(volume.GetDelegations())
	return delegations
}

// FindDelegates returns the keys of the administrators that descend from a key of isSigner by delegations, even if they have
// lost that role since. A chain ends before a device for which isIndependent holds, because no signer can have chosen its key.
func FindDelegates(delegations []*wire.Approval, isSigner map[string]bool, isIndependent func(deviceKey []byte) bool) map[string]bool {
	isDelegate := map[string]bool{}
	for previousCount := -1; len(isDelegate) > previousCount; {
		previousCount = len(isDelegate)
		for _, delegation := range delegations {
			signer, key := delegation.Signer, string(delegation.DeviceKey)
			if (isSigner[string(signer)] || isDelegate[string(signer)]) && !isSigner[key] && !isDelegate[key] && !delegation.IsGroup && !isIndependent(delegation.DeviceKey) {
				isDelegate[key] = true
			}
		}
	}
	return isDelegate
}
