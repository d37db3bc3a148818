package keyring

// A group is a keyring whose members are devices. Each record publishes keys that derive from its epoch key, so a client
// outside the group can verify its renewals, and wrap a volume's key to it.

import (
	"bytes"
	"crypto/hpke"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/blindfs/blindfs/internal/client/seal"
	"github.com/blindfs/blindfs/internal/protocol/chain"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

const groupGrantLabel = "blindfs/v1/group-grant"

func deriveGroupKey(epochKey seal.Key) hpke.PrivateKey {
	seed := epochKey.Derive("blindfs/v1/group-key", nil)
	key, _ := hpke.MLKEM768X25519().NewPrivateKey(seed[:]) // Any 32 bytes are a key.
	return key
}

func publishGroupKeys(record *wire.KeyringRecord, epochKey seal.Key) {
	record.GroupPublicKey, record.GroupRenewalKey = deriveGroupKey(epochKey).PublicKey().Bytes(), getPublicKey(deriveRenewalKey(epochKey))
}

// checkPublishedKeys is for members, because nobody else can tell whether the keys of a group's record are false.
func checkPublishedKeys(record *wire.KeyringRecord, epochKey seal.Key) error {
	expected := &wire.KeyringRecord{}
	if publishGroupKeys(expected, epochKey); !bytes.Equal(record.GroupPublicKey, expected.GroupPublicKey) || !bytes.Equal(record.GroupRenewalKey, expected.GroupRenewalKey) {
		return errcode.New(errcode.Corrupt, "the public keys in keyring record %d do not derive from its epoch key", record.Epoch)
	}
	return nil
}

// verifyGroupChain adds what holds only for groups to verifyChain.
func verifyGroupChain(c *verifiedChain) error {
	if len(c.records[0].Delegations) != 1 {
		return errcode.New(errcode.Corrupt, "the root key has not approved the creator of the group")
	}
	for _, record := range c.records[c.baseEpoch:] {
		if !bytes.Equal(record.Signer, c.records[record.Epoch-2].GroupRenewalKey) {
			return errcode.New(errcode.Corrupt, "keyring record %d is not signed with the key of the previous epoch", record.Epoch)
		}
	}
	return nil
}

// Group is the verified chain of a group, without its keys. It is immutable.
type Group struct{ keyring *Keyring }

// VerifyGroup verifies that volume, as a server returned it, is the group whose keyring is called name.
func VerifyGroup(name string, volume *wire.Volume, trust Trust) (Group, error) {
	k := &Keyring{volume: volume, root: trust.Root}
	var err error
	if !chain.IsGroupName(name) {
		return Group{}, errcode.New(errcode.InvalidArgument, "%q does not start with %q", name, chain.GroupPrefix)
	}
	if trust.Root == (VerifyingKey{}) {
		return Group{}, errcode.New(errcode.InvalidArgument, "no root key is configured, so %q cannot be verified; an operator can run 'blindfs person show'", name)
	}
	if k.verifiedChain, err = verifyChain(name, volume, trust.Root); err == nil {
		err = k.storeHead(trust)
	}
	if err != nil {
		return Group{}, fmt.Errorf("%q: %w", name, err)
	}
	return Group{k}, nil
}

// Volume returns the servers' record, of which only the ID, name and epoch are authenticated.
func (g Group) Volume() *wire.Volume { return g.keyring.volume }

// Key returns the hash of the first record, by which volumes name the group.
func (g Group) Key() VerifyingKey { return VerifyingKey(chain.Hash(g.keyring.volume.Keyring[0])) }

// VerifyMembers is that of Keyring.
func (g Group) VerifyMembers(members []*wire.Member) ([]Device, error) {
	return g.keyring.VerifyMembers(members)
}

func (g Group) getHead() *wire.GroupHead {
	key, volume := g.Key(), g.keyring.volume
	return &wire.GroupHead{GroupKey: key[:], Epoch: volume.KeyEpoch, Hash: chain.Hash(volume.Keyring[volume.KeyEpoch-1])}
}

// wrapKey returns the group's epoch, followed by key encrypted to the public key of that epoch.
func (g Group) wrapKey(key seal.Key) ([]byte, error) {
	epoch := g.keyring.Epoch()
	publicKey, err := hpke.MLKEM768X25519().NewPublicKey(g.keyring.records[epoch-1].GroupPublicKey)
	if err != nil {
		return nil, errcode.New(errcode.Corrupt, "public key of %q: %v", g.keyring.volume.Name, err)
	}
	sealed, err := hpke.Seal(publicKey, hpke.HKDFSHA256(), hpke.ChaCha20Poly1305(), []byte(groupGrantLabel), key[:])
	return append(binary.BigEndian.AppendUint32(nil, epoch), sealed...), err
}

// unwrapGroupGrant decrypts a result of Group.wrapKey with the keyring of that group.
func (k *Keyring) unwrapGroupGrant(grant []byte) (seal.Key, error) {
	epoch := chain.GetGroupEpoch(grant)
	if epoch == 0 || epoch > k.Epoch() {
		return seal.Key{}, errcode.New(errcode.Corrupt, "the grant is for epoch %d of %q, which has %d", epoch, k.volume.Name, k.Epoch())
	}
	key, err := hpke.Open(deriveGroupKey(k.epochKeys[epoch-1]), hpke.HKDFSHA256(), hpke.ChaCha20Poly1305(), []byte(groupGrantLabel), grant[chain.GroupEpochSize:])
	if err != nil || len(key) != seal.KeySize {
		return seal.Key{}, errcode.New(errcode.Corrupt, "the grant does not decrypt with epoch %d of %q", epoch, k.volume.Name)
	}
	return seal.Key(key), nil
}

// DeniedNames returns the member names that get no key, in ascending order. The caller must not change it.
func (k *Keyring) DeniedNames() []string {
	if k.baseEpoch == 0 { // The volume is being created.
		return nil
	}
	return k.records[k.baseEpoch-1].DeniedNames
}

// findGroupHead returns the head that the newest record pins for a group, or nil.
func (k *Keyring) findGroupHead(groupKey VerifyingKey) *wire.GroupHead {
	heads := k.records[k.Epoch()-1].GroupHeads
	if index := slices.IndexFunc(heads, func(head *wire.GroupHead) bool { return bytes.Equal(head.GroupKey, groupKey[:]) }); index >= 0 {
		return heads[index]
	}
	return nil
}

// CheckGroupHead fails unless the chain of group contains the head that the newest record pins. After a restore or
// recovery, which can have lost that head, an administrator's next record replaces it.
func (k *Keyring) CheckGroupHead(group Group) error {
	head, records := k.findGroupHead(group.Key()), group.keyring.volume.Keyring
	if head.GetEpoch() == 0 || int(head.Epoch) <= len(records) && bytes.Equal(head.Hash, chain.Hash(records[head.Epoch-1])) ||
		k.IsKeyRetired() && !k.IsKeyRenewable() && k.CheckAdministrator() == nil {
		return nil
	}
	return errcode.New(errcode.Corrupt, "%q was rolled back or forked: it lacks its record %d, which volume %q has seen", group.keyring.volume.Name, head.Epoch, k.volume.Name)
}

// CheckGroupApproval fails unless signed, which is from a server, shows that the group with groupKey is a member.
func (k *Keyring) CheckGroupApproval(groupKey VerifyingKey, signed []byte) error {
	if k.findGroupHead(groupKey) != nil {
		return nil
	}
	approval, err := k.administrators.verify(chain.KindApproval, signed, k.volume.Id)
	if err != nil || !approval.IsGroup || approval.Epoch != k.Epoch() || !bytes.Equal(approval.DeviceKey, groupKey[:]) {
		return errcode.New(errcode.Corrupt, "the keyring of volume %q does not show that the group is a member", k.volume.Name)
	}
	return nil
}

// canWrapToGroup reports whether no device that must lack a volume's key is known to hold the newest key of group.
func (k *Keyring) canWrapToGroup(group Group, deniedNames []string) bool {
	return len(deniedNames) == 0 && !k.NeedsPrivateEpochs() && !group.keyring.IsKeyRetired()
}

// ApproveGroup signs the group's role. Its grant is withheld if the group must be expanded, which the next epoch does.
func (k *Keyring) ApproveGroup(group Group, role wire.Role) (*wire.Member, error) {
	if err := k.CheckAdministrator(); err != nil {
		return nil, err
	}
	if err := checkGroupRole(role); err != nil {
		return nil, err
	}
	device := Device{MemberName: group.keyring.volume.Name, Role: role, Key: group.Key(), IsGroup: true, recipientHash: chain.Hash(nil)}
	approval, err := signApproval(chain.KindApproval, device.newApproval(), k.volume.Id, k.Epoch(), k.identity)
	member := &wire.Member{Approval: approval, Grant: []byte(chain.WithheldGrant)}
	if err == nil && k.canWrapToGroup(group, k.DeniedNames()) {
		member.Grant, err = group.wrapKey(k.epochKeys[k.Epoch()-1])
	}
	return member, err
}

func checkGroupRole(role wire.Role) error {
	if role == wire.Role_ADMIN {
		return errcode.New(errcode.InvalidArgument, "a group can be a reader or a writer; grant the role admin to people")
	}
	return nil
}

// NeedsExpansion reports whether the devices of group, which is in rotation, need grants of their own.
func (k *Keyring) NeedsExpansion(rotation Rotation, group Group) bool {
	return !k.canWrapToGroup(group, k.GetNextDeniedNames(rotation)) && !k.NeedsPrivateEpochs() && !group.keyring.volume.IsSuspended
}

// GetNextDeniedNames returns the DeniedNames of the epoch that rotation starts.
func (k *Keyring) GetNextDeniedNames(rotation Rotation) []string {
	if rotation.DeniedNames != nil {
		return *rotation.DeniedNames
	}
	return k.DeniedNames()
}

// buildGroupGrant withholds the key from a group that is expanded, or that the cluster lacks.
func (k *Keyring) buildGroupGrant(rotation Rotation, groupKey VerifyingKey) ([]byte, error) {
	if group, isFound := rotation.Groups[groupKey]; isFound && k.canWrapToGroup(group, k.GetNextDeniedNames(rotation)) {
		return group.wrapKey(rotation.key)
	}
	return []byte(chain.WithheldGrant), nil
}

func (k *Keyring) listGroupHeads(rotation Rotation, devices []Device) (heads []*wire.GroupHead) {
	for _, device := range devices {
		if group, isFound := rotation.Groups[device.Key]; isFound {
			heads = append(heads, group.getHead())
		} else if device.IsGroup {
			previous := k.findGroupHead(device.Key)
			heads = append(heads, &wire.GroupHead{GroupKey: device.Key[:], Epoch: previous.GetEpoch(), Hash: previous.GetHash()})
		}
	}
	return heads
}
