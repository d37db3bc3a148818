package cluster

// A failback replaces the catalog at once, but a volume's files only when its first round ends. Until then, a checkpoint that is
// a cut of the former primary's own state keeps the records of the volume at that cut, so that a promotion returns to both.

import (
	"bytes"
	"slices"

	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
)

// listCheckpointKeys returns the keys whose values depend on the history of a volume's keyring.
func listCheckpointKeys(reader kv.Reader, volume *wire.Volume) [][]byte {
	return slices.Concat(listOwnKeyringKeys(reader, volume), listKeys(reader, encodeIDKey(prefixRetainedGrant, volume.Id)), [][]byte{encodeIDKey(prefixExposedEpoch, volume.Id)})
}

func storeCheckpointKeyring(tx kv.Writer, volume *wire.Volume) {
	deleteCheckpointKeyring(tx, volume.Id)
	copyRecords(tx, encodeIDKey(prefixCheckpointKeyring, volume.Id), listCheckpointKeys(tx, volume))
}

func deleteCheckpointKeyring(tx kv.Writer, volume uint64) {
	for _, key := range listKeys(tx, encodeIDKey(prefixCheckpointKeyring, volume)) {
		tx.Delete(key)
	}
}

// restoreCheckpointKeyring returns the volume as it is stored afterwards. A live keyring that continues the checkpoint's stays,
// with its later revocations. The groups always stay, as in the restore of a backup.
func restoreCheckpointKeyring(tx kv.Writer, live *wire.Volume) *wire.Volume {
	kept := snapshotKeyringReader{tx, encodeIDKey(prefixCheckpointKeyring, live.Id)}
	own := findVolumeByName(kept, live.Name)
	if own == nil {
		return live
	}
	if newestKey := encodeRecordKey(own.Id, own.KeyEpoch); bytes.Equal(tx.Get(newestKey), kept.Get(newestKey)) {
		live.HasLostNames = own.HasLostNames
		storeVolume(tx, live)
		return live
	}
	for _, key := range slices.Concat(listCheckpointKeys(tx, live), listCheckpointKeys(kept, own)) {
		if value := kept.Get(key); value != nil || key[0] != prefixRecipient { // Volumes share the recipients.
			importCatalogRecord(tx, &wire.CatalogRecord{Key: key, Value: value, IsDeleted: value == nil})
		}
	}
	return own
}
