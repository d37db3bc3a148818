package cluster

// A failback replaces a volume's keyring with the successor's. If that lacks a key, each held snapshot of the unmirrored
// changes keeps a copy of the replaced keyring and of its groups, under the keys that the live tables had.

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
)

func storeSnapshotKeyring(tx kv.Writer, snapshotID uint64, volume *wire.Volume) {
	prefix := encodeIDKey(prefixSnapshotKeyring, snapshotID)
	tx.Set(prefix, binary.BigEndian.AppendUint64(nil, volume.Id))
	copyRecords(tx, prefix, listKeyringKeys(tx, volume))
}

// copyRecords stores the present ones of keys again under prefix.
func copyRecords(tx kv.Writer, prefix []byte, keys [][]byte) {
	for _, key := range keys {
		if value := tx.Get(key); value != nil {
			setCopy(tx, slices.Concat(prefix, key), value)
		}
	}
}

// listKeyringKeys returns the keys that GetVolume and ListMembers read for a volume and its groups.
func listKeyringKeys(reader kv.Reader, volume *wire.Volume) [][]byte {
	keys := listOwnKeyringKeys(reader, volume)
	for _, stored := range listApprovals(reader, volume.Id) {
		if approval := stored.decode(); len(volume.GroupKey) == 0 && approval.GetIsGroup() && findGroup(reader, approval) != nil {
			keys = append(keys, listOwnKeyringKeys(reader, findGroup(reader, approval))...)
		}
	}
	return keys
}

// listOwnKeyringKeys is listKeyringKeys without the groups.
func listOwnKeyringKeys(reader kv.Reader, volume *wire.Volume) [][]byte {
	keys := slices.Concat([][]byte{encodeVolumeKey(volume.Name), encodeIDKey(prefixVolumeName, volume.Id)},
		listKeys(reader, encodeIDKey(prefixKeyringRecord, volume.Id)), listKeys(reader, encodeGrantKey(volume.Id, volume.KeyCommitment, nil)))
	for _, stored := range listApprovals(reader, volume.Id) {
		keys = append(keys, encodeApprovalKey(volume.Id, stored.deviceKey), encodeRoleKey(stored.deviceKey, volume.Name), encodeRecipientKey(stored.decode().GetRecipientHash()))
	}
	return keys
}

func deleteSnapshotKeyring(tx kv.Writer, snapshotID uint64) {
	for _, key := range listKeys(tx, encodeIDKey(prefixSnapshotKeyring, snapshotID)) {
		tx.Delete(key)
	}
}

// snapshotKeyringReader reads the copies of copyRecords by their original keys.
type snapshotKeyringReader struct {
	live   kv.Reader
	prefix []byte
}

// Get implements kv.Reader.
func (r snapshotKeyringReader) Get(key []byte) []byte {
	return r.live.Get(slices.Concat(r.prefix, key))
}

// Scan implements kv.Reader for an upper bound that is not nil.
func (r snapshotKeyringReader) Scan(lower, upper []byte, visit func(key, value []byte) bool) {
	r.live.Scan(slices.Concat(r.prefix, lower), slices.Concat(r.prefix, upper), func(key, value []byte) bool { return visit(key[len(r.prefix):], value) })
}

// openKeyringTables returns live if snapshotID is 0. Otherwise peer must be a current member of the snapshot's volume.
func openKeyringTables(live kv.Reader, peer rpc.Peer, snapshotID uint64) (kv.Reader, error) {
	if snapshotID == 0 {
		return live, nil
	}
	volume := findSnapshotKeyringVolume(live, snapshotID)
	if volume == nil || peer.IsMember && getEffectiveRole(live, decodePrincipal(peer.Name), volume.Name) == wire.Role_NONE {
		return nil, errcode.New(errcode.NotFound, "keyring of snapshot %d", snapshotID)
	}
	return snapshotKeyringReader{live, encodeIDKey(prefixSnapshotKeyring, snapshotID)}, nil
}

// findSnapshotKeyringVolume returns the live volume of a snapshot that has its own keyring, or nil.
func findSnapshotKeyringVolume(live kv.Reader, snapshotID uint64) *wire.Volume {
	if value := live.Get(encodeIDKey(prefixSnapshotKeyring, snapshotID)); value != nil {
		return findVolume(live, binary.BigEndian.Uint64(value))
	}
	return nil
}

// getSnapshotKeyring answers a GetVolumeRequest that names a snapshot.
func getSnapshotKeyring(live kv.Reader, peer rpc.Peer, request *wire.GetVolumeRequest) (*wire.Volume, error) {
	tables, err := openKeyringTables(live, peer, request.Snapshot)
	if err != nil {
		return nil, err
	}
	volume := findVolumeByName(tables, request.Name)
	if volume == nil {
		return nil, errcode.New(errcode.NotFound, "volume %q in the keyring of snapshot %d", request.Name, request.Snapshot)
	}
	if bytes.Equal(request.DeviceKey, getCallerDevice(peer, request.DeviceKey)) && getRole(live, request.DeviceKey, findSnapshotKeyringVolume(live, request.Snapshot).Name) != wire.Role_NONE {
		volume.Grant, volume.GrantGroup = findGrant(tables, volume, request.DeviceKey)
	}
	return volume, addKeyringPage(tables, volume, request)
}
