package cluster

import (
	"bytes"

	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
)

// maxStandbyLag bounds the records of the catalog log that HasStandbyKeyEpoch reads.
const maxStandbyLag = 8192

// HasStandbyKeyEpoch reports whether a promotion of standby, the answer of the other site or nil, would keep a key epoch of a
// volume. It returns false if it cannot tell. reader may be behind its group.
func HasStandbyKeyEpoch(reader kv.Reader, clusterID uint64, standby *wire.Site, volumeID uint64, epoch uint32) bool {
	site, cursor := GetSite(reader), standby.GetCatalog()
	isFollowing := standby.GetRole() == wire.Site_STANDBY && standby.PeerId == clusterID && standby.ClusterId == site.PeerId &&
		standby.PairedPeerRecoveryNumber == getRecoveryNumber(reader)
	if !isFollowing || standby.IsStaging || !cursor.IsConsistent() || findVolume(reader, volumeID).GetKeyEpoch() < epoch {
		return false
	}
	end := catalogPosition.get(reader)
	if cursor.Position < site.TrimmedPosition || cursor.Position > end || end-cursor.Position > maxStandbyLag {
		return false
	}
	recordKey := encodeRecordKey(volumeID, epoch)
	for position := cursor.Position + 1; position <= end; position++ {
		if bytes.Equal(wire.DecodeStored[wire.CatalogRecord](reader.Get(encodeIDKey(prefixCatalogLog, position))).GetKey(), recordKey) {
			return false
		}
	}
	return true
}
