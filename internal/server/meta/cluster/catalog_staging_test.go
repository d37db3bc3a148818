package cluster

import (
	"fmt"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
)

// runWithTables gives test the empty tables of two clusters.
func runWithTables(t *testing.T, test func(primary, standby *auditWriter)) {
	var stores [2]*kv.Store
	for index := range stores {
		db, err := kv.Open(vfs.NewMem(), "db", kv.Options{})
		require.NoError(t, err)
		defer db.Close()
		stores[index] = db.Store(0)
	}
	require.NoError(t, stores[0].Update(1, 1, func(primary kv.Writer) {
		assert.NoError(t, stores[1].Update(1, 1, func(standby kv.Writer) { test(&auditWriter{Writer: primary}, &auditWriter{Writer: standby}) }))
	}))
}

func TestScanOfManyPagesChangesStandbyAtOnce(t *testing.T) {
	runWithTables(t, func(primary, standby *auditWriter) {
		const volume, snapshotCount = 7, 1000
		for _, tx := range []*auditWriter{primary, standby} {
			assert.NoError(t, applyCreateVolume(tx, &wire.Volume{Id: volume, Name: "legal", Keyring: [][]byte{{1}}}))
			for index, name := range []string{"absent", "deleted", "shared"} {
				if tx == standby || name == "shared" || name == "deleted" {
					storeSnapshot(tx, volume, &wire.SnapshotInfo{Id: uint64(1 + index), Name: name})
				}
			}
		}
		for index := range uint64(snapshotCount) {
			storeSnapshot(primary, volume, &wire.SnapshotInfo{Id: 10 + index, Name: fmt.Sprint("new", index), CreatedBy: strings.Repeat("x", 1000)})
		}
		site := &wire.Site{Role: wire.Site_STANDBY, Epoch: 1, FeatureLevel: format.FeatureLevel4, SnapshotFloor: 3, IsStaging: true, HasOwnCatalog: true}
		logged := logCatalog(primary, &wire.Site{PeerId: 1, FeatureLevel: format.FeatureLevel4})
		original, pageCount := listSnapshots(standby, volume), 0
		for ; !site.Catalog.IsConsistent() && pageCount < 100; pageCount++ {
			assert.Len(t, listSnapshots(standby, volume), len(original))
			assert.True(t, site.HasWholeCatalog())
			page := &wire.CatalogPage{From: site.Catalog, Deletions: &wire.LoggedDeletions{}}
			switch {
			case site.Catalog == nil:
				scanCatalog(primary, page, 0, mirroredPrefixes, mirroredPrefixes[:1])
				unpublishSnapshot(logged, volume, findSnapshot(primary, volume, "deleted"))
				unpublishSnapshot(logged, volume, findSnapshot(primary, volume, "new0"))
			case len(site.Catalog.ScanKey) > 0:
				scanCatalog(primary, page, 0, mirroredPrefixes, site.Catalog.ScanKey)
			default:
				readCatalogLog(primary, page, catalogPosition.get(primary))
			}
			assert.NoError(t, applyCatalogPage(standby, site, page))
		}
		infos := listSnapshots(standby, volume)
		assert.Greater(t, pageCount, 3)
		assert.Len(t, infos, 2+snapshotCount-1)
		assert.Equal(t, []string{"unmirrored-1-absent", "shared", "new1"}, []string{infos[0].Name, infos[1].Name, infos[2].Name})
		assert.True(t, findPendingSnapshot(standby, 2).GetDiscarded())
		assert.Empty(t, listKeys(standby, []byte{prefixStagedRecord}))
		assert.False(t, site.IsStaging)
	})
}

// A failback at feature level 3 has left a volume without a checkpoint.
func TestPromotionPurgesNoVolumeWithLocalSnapshot(t *testing.T) {
	runWithTables(t, func(_, standby *auditWriter) {
		const volume = 7
		session, err := applyOpenSession(standby, "operator")
		assert.NoError(t, err)
		assert.NoError(t, applyCreateVolume(standby, &wire.Volume{Id: volume, Name: "legal", Keyring: [][]byte{{1}}}))
		storeSnapshot(standby, volume, &wire.SnapshotInfo{Id: 1, Name: "unmirrored-1-monday", IsLocal: true, Hold: &wire.LegalHold{Id: 2}})
		storeMirrored(standby, volume, &wire.MirroredVolume{IsDiverged: true})
		site := &wire.Site{Role: wire.Site_STANDBY, Epoch: 1, FeatureLevel: format.FeatureLevel4, Catalog: &wire.CatalogCursor{}}
		assert.NoError(t, beginPromotion(standby, site, false, session))
		assert.EqualValues(t, 1, loadMirrored(standby, volume).Checkpoint.GetId())
		assert.NoError(t, finishPromotion(standby, site, site.Epoch, session))
		assert.Len(t, listSnapshots(standby, volume), 1)
	})
}
