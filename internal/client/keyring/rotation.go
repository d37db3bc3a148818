package keyring

import (
	"cmp"
	"maps"
	"slices"

	"github.com/blindfs/blindfs/internal/client/seal"
	"github.com/blindfs/blindfs/internal/protocol/chain"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// Rotation is the random key of a coming epoch. It must be passed to Rotate only once. A server can
// commit any record that it has received, even one that it refused, and keeps every grant. So if two
// records shared a key, a device that only one of them lists could hold the key of the other.
type Rotation struct {
	key seal.Key
	// Groups has the member groups that the cluster has, by key. Each has passed CheckGroupHead.
	Groups map[VerifyingKey]Group
	// DeniedNames, unless it is nil, replaces those of the keyring. It is in ascending order.
	DeniedNames *[]string
	// PersonKeys has the enrolled devices whose approvals must let them approve the other devices of their person.
	PersonKeys []VerifyingKey
}

// NewRotation returns a Rotation with a new key.
func NewRotation() Rotation { return Rotation{key: seal.NewKey(), Groups: map[VerifyingKey]Group{}} }

// Commitment returns the public commitment to the key.
func (r Rotation) Commitment() []byte { return computeCommitment(r.key) }

// Wrap returns the grant of the key to device.
func (r Rotation) Wrap(device Device) ([]byte, error) {
	recipient, err := device.parseRecipient()
	if err != nil {
		return nil, err
	}
	return wrapKey(r.key, recipient)
}

// BuildGrant is rotation.Wrap, but withholds the key from a disabled device, and that of a private epoch from the other devices.
func (k *Keyring) BuildGrant(rotation Rotation, device Device) ([]byte, error) {
	if device.IsGroup {
		return k.buildGroupGrant(rotation, device.Key)
	}
	if device.IsDisabled || k.NeedsPrivateEpochs() && device.Key != k.root && device.Key != k.identity.VerifyingKey() {
		return []byte(chain.WithheldGrant), nil
	}
	return rotation.Wrap(device)
}

// Rotate returns the request that starts the next epoch, and the devices that need a grant in it.
// devices is a result of VerifyMembers. getRole returns each one's new role, or NONE to revoke it. It also revokes
// the disabled and denied devices.
func (k *Keyring) Rotate(rotation Rotation, devices []Device, getRole func(Device) wire.Role) (*wire.StartEpochRequest, []Device, error) {
	if err := k.CheckAdministrator(); err != nil {
		return nil, nil, err
	}
	request := &wire.StartEpochRequest{Volume: k.volume.Id, IsPrivate: k.NeedsPrivateEpochs(), ChangesWalls: rotation.DeniedNames != nil}
	delegations, removed := slices.Clone(k.volume.Delegations), maps.Clone(k.administrators)
	var remaining []Device
	for _, device := range devices {
		role := getRole(device)
		if device.IsDisabled || slices.Contains(k.GetNextDeniedNames(rotation), device.MemberName) {
			role = wire.Role_NONE
		}
		becomesPerson := !device.IsPerson && slices.Contains(rotation.PersonKeys, device.Key)
		switch {
		case role == device.Role && !becomesPerson:
		case device.Key == k.root:
			return nil, nil, errcode.New(errcode.InvalidArgument, "the recovery identity stays an administrator of every volume")
		case device.Key == k.identity.VerifyingKey() && role != device.Role:
			return nil, nil, errcode.New(errcode.InvalidArgument, "a device cannot change its own role, because it chooses the new key; ask another administrator")
		case device.IsGroup && checkGroupRole(role) != nil:
			return nil, nil, checkGroupRole(role)
		case role == wire.Role_NONE:
			request.RemovedDevices = append(request.RemovedDevices, device.Key[:])
			continue
		default:
			var err error
			device.Role, device.IsPerson = role, device.IsPerson || becomesPerson
			if device.approval, err = signApproval(chain.KindApproval, device.newApproval(), k.volume.Id, k.Epoch(), k.identity); err != nil {
				return nil, nil, err
			}
			if request.Approvals = append(request.Approvals, device.approval); role == wire.Role_ADMIN {
				delegations = append(delegations, device.approval)
			}
		}
		if remaining = append(remaining, device); device.Role == wire.Role_ADMIN {
			delete(removed, string(device.Key[:]))
		}
	}

	record := k.newNextRecord(rotation, remaining)
	record.Delegations, record.DeniedNames, record.SiteEpoch = delegations, k.GetNextDeniedNames(rotation), k.siteEpoch
	// This also removes an administrator that a server has hidden from the list.
	for _, key := range slices.Sorted(maps.Keys(removed)) {
		record.RemovedAdministrators = append(record.RemovedAdministrators, []byte(key))
	}
	var err error
	request.Record, err = chain.Sign(chain.KindRecord, record, k.identity.signingKey)
	return request, remaining, err
}

// newNextRecord is newRecord with the fields that link it to this epoch.
func (k *Keyring) newNextRecord(rotation Rotation, devices []Device) *wire.KeyringRecord {
	record := k.newRecord(rotation.key, devices)
	record.PreviousHash, record.SealedKeyEpoch = chain.Hash(k.volume.Keyring[k.Epoch()-1]), k.intactEpoch
	record.GroupHeads = k.listGroupHeads(rotation, devices)
	record.SealedPreviousKey = sealPreviousKey(record, rotation.key, k.epochKeys[cmp.Or(k.intactEpoch, k.Epoch())-1])
	return record
}
