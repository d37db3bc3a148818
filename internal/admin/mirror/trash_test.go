package mirror_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/admin/mirror"
	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/storage"
	"github.com/blindfs/blindfs/internal/verify/knownbug"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

func TestMirrorIsNoReaderInFileAudit(t *testing.T) {
	t.Parallel()
	runPair(t, 1, func(t *testing.T, p *pair) {
		volume := p.openDefault(p.east)
		require.NoError(t, volume.WriteFile(t.Context(), "/brief", []byte("text"), 0o644))
		time.Sleep(10 * time.Second) // The storage servers report their feature level.
		m := p.startMirror(p.east, p.west, mirror.Options{})
		p.waitUntilMirrored(p.west)
		require.NoError(t, m.stop())
		records, err := volume.ReadFileAudit(t.Context(), vfs.FileAuditFilter{Path: "/brief"})
		require.NoError(t, err)
		var actions []string
		for _, record := range records {
			actions = append(actions, fmt.Sprint(record.Action, " ", record.SnapshotID))
		}
		require.ElementsMatch(t, []string{"create 0", "mirror 0"}, actions)
	})
}

// runWithTreeRemovedInOtherSite reads two files below /cases in east, and removes /cases/open/draft there. West removes the rest.
func runWithTreeRemovedInOtherSite(t *testing.T, test func(t *testing.T, volume *vfs.Volume)) {
	runSmallPair(t, simcluster.Options{}, func(t *testing.T, p *pair) {
		ctx, volume := t.Context(), p.openDefault(p.east)
		require.NoError(t, volume.MkdirAll(ctx, "/cases/open", 0o755))
		for _, name := range []string{"/cases/open/brief", "/cases/open/draft"} {
			require.NoError(t, volume.WriteFile(ctx, name, []byte("text"), 0o644))
			_, err := p.openDefault(p.east).ReadFile(ctx, name)
			require.NoError(t, err)
		}
		require.NoError(t, volume.Remove(ctx, "/cases/open/draft"))
		p.switchSites(p.east, p.west)
		require.NoError(t, p.openDefault(p.west).RemoveAll(ctx, "/cases"))
		p.switchSites(p.west, p.east)
		test(t, p.openDefault(p.east))
	})
}

func TestFileAuditKeepsPathsThatOtherSiteHasRemoved(t *testing.T) {
	t.Parallel()
	runWithTreeRemovedInOtherSite(t, func(t *testing.T, volume *vfs.Volume) {
		records, err := volume.ReadFileAudit(t.Context(), vfs.FileAuditFilter{Path: "/cases"})
		require.NoError(t, err)
		readPaths := map[string]bool{}
		for _, record := range records {
			if record.Action == "read" {
				readPaths[record.Path] = true
			}
		}
		require.Equal(t, map[string]bool{"/cases/open/brief": true, "/cases/open/draft": true}, readPaths)
	})
}

func TestTrashKeepsPathsThatOtherSiteHasRemoved(t *testing.T) {
	t.Parallel()
	runWithTreeRemovedInOtherSite(t, func(t *testing.T, volume *vfs.Volume) {
		entries, err := volume.ListTrash(t.Context())
		require.NoError(t, err)
		require.Len(t, entries, 1)
		_, err = volume.RestoreTrash(t.Context(), entries[0].ID, "/restored")
		require.NoError(t, err)
		knownbug.ExpectFailure(t, "audit5-trash", func(t require.TestingT) { require.Equal(t, "/cases/open/draft", entries[0].Path) })
	})
}

// trashFileSize is such that 12 files take over half of a cluster of smallStorageOptions.
const trashFileSize = 3 << 20

var smallStorageOptions = simcluster.Options{StorageCount: 3, ConfigureStorage: func(config *storage.Config) { config.CapacityBytes = 64 << 20 }}

func putFiles(t *testing.T, volume *vfs.Volume, prefix string, fileCount int) error {
	for index := range fileCount {
		if _, err := volume.Put(t.Context(), fmt.Sprint(prefix, index), bytes.NewReader(make([]byte, trashFileSize)), vfs.PutOptions{}); err != nil {
			return err
		}
	}
	return nil
}

// trashFiles returns once the grace period of the files has ended.
func trashFiles(t *testing.T, volume *vfs.Volume, prefix string, fileCount int) {
	for index := range fileCount {
		require.NoError(t, volume.Remove(t.Context(), fmt.Sprint(prefix, index)))
	}
	time.Sleep(time.Minute)
}

func countTrashEntries(t *testing.T, volume *vfs.Volume) int {
	entries, err := volume.ListTrash(t.Context())
	require.NoError(t, err)
	return len(entries)
}

func TestTrashThatCheckpointNeedsIsEvictedOnlyAfterNextRound(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	const fileCount = 12
	simcluster.Run(t, smallStorageOptions, func(t *testing.T, east *simcluster.Cluster) {
		p := &pair{t: t, east: east, west: simcluster.Start(t, simcluster.Options{Primary: east})}
		volume := p.openDefault(east)
		require.NoError(t, putFiles(t, volume, "/old", fileCount))
		p.mirrorOnce(east, p.west)
		trashFiles(t, volume, "/old", fileCount)
		require.ErrorIs(t, putFiles(t, volume, "/new", fileCount), errcode.NoSpace)
		east.CrashAll() // Each group gets a new leader.
		startAll(east)
		time.Sleep(2 * time.Minute)
		require.Equal(t, fileCount, countTrashEntries(t, volume), "no eviction frees space while the mirror is down")

		m := p.startMirror(east, p.west, mirror.Options{})
		time.Sleep(time.Minute)
		require.NoError(t, putFiles(t, volume, "/new", fileCount))
		require.NoError(t, m.stop())
	})
}

func TestTrashFromBeforeCheckpointIsEvictedWhileMirrorIsDown(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	const namedCount, unnamedCount = 4, 8
	simcluster.Run(t, smallStorageOptions, func(t *testing.T, east *simcluster.Cluster) {
		p := &pair{t: t, east: east, west: simcluster.Start(t, simcluster.Options{Primary: east})}
		ctx, volume := t.Context(), p.openDefault(east)
		require.NoError(t, putFiles(t, volume, "/named", namedCount))
		require.NoError(t, putFiles(t, volume, "/unnamed", unnamedCount))
		trashFiles(t, volume, "/unnamed", unnamedCount)
		p.mirrorOnce(east, p.west)
		trashFiles(t, volume, "/named", namedCount)

		require.NoError(t, putFiles(t, volume, "/new", unnamedCount))
		require.ErrorIs(t, putFiles(t, volume, "/excess", 3*unnamedCount), errcode.NoSpace)
		entries, err := volume.ListTrash(ctx)
		require.NoError(t, err)
		require.Len(t, entries, namedCount)
		for _, entry := range entries {
			require.Contains(t, entry.Path, "/named")
		}
	})
}

func TestVolumeWithoutRoundsPreventsNoEvictionFromOthers(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	const stoppedCount, runningCount = 8, 6
	simcluster.Run(t, smallStorageOptions, func(t *testing.T, east *simcluster.Cluster) {
		p := &pair{t: t, east: east, west: simcluster.Start(t, simcluster.Options{Primary: east})}
		administrator := p.dial(east)
		require.NoError(t, administrator.CreateVolume(t.Context(), "stopped"))
		running, stopped := p.openDefault(east), p.openVolume(administrator, "stopped")
		require.NoError(t, putFiles(t, stopped, "/old", stoppedCount))
		require.NoError(t, putFiles(t, running, "/old", runningCount))
		p.mirrorOnce(east, p.west)
		m := p.startMirror(east, p.west, mirror.Options{Volumes: []string{simcluster.VolumeName}})
		trashFiles(t, stopped, "/old", stoppedCount)
		trashFiles(t, running, "/old", runningCount)

		require.NoError(t, putFiles(t, running, "/new", runningCount))
		require.Equal(t, stoppedCount, countTrashEntries(t, stopped))
		require.Less(t, countTrashEntries(t, running), runningCount)
		require.NoError(t, m.stop())
	})
}

// The former primary erases the entry of a file that its checkpoint has under a name, and is then promoted to that checkpoint.
func TestCheckpointKeepsPurgedFileThatHasNameInIt(t *testing.T) {
	t.Parallel()
	runSmallPair(t, simcluster.Options{}, func(t *testing.T, p *pair) {
		ctx, volume := t.Context(), p.openDefault(p.east)
		for _, name := range []string{"/named0", "/unnamed0", "/restored0"} {
			require.NoError(t, volume.WriteFile(ctx, name, []byte(name), 0o644))
		}
		trashFiles(t, volume, "/unnamed", 1)
		trashFiles(t, volume, "/restored", 1)
		p.mirrorOnce(p.east, p.west)
		entries, err := volume.ListTrash(ctx)
		require.NoError(t, err)
		_, err = volume.RestoreTrash(ctx, entries[slices.IndexFunc(entries, func(entry vfs.TrashEntry) bool { return entry.Path == "/restored0" })].ID, "")
		require.NoError(t, err)
		p.mirrorOnce(p.east, p.west)
		expected := readTree(t, volume)
		trashFiles(t, volume, "/named", 1)
		trashFiles(t, volume, "/restored", 1)
		entries, err = volume.ListTrash(ctx)
		require.NoError(t, err)
		require.Len(t, entries, 3)
		for _, entry := range entries {
			require.NoError(t, volume.PurgeTrash(ctx, entry.ID))
		}
		time.Sleep(2 * time.Minute) // Storage servers delete the blocks without a reference.

		status, err := session.CallCluster(ctx, p.dialOperator(p.east).Client, wire.GetStatus, &wire.Empty{})
		require.NoError(t, err)
		require.EqualValues(t, 2, status.SnapshotBlocks)
		p.promote(p.west)
		p.startFailback(p.west, p.east, "")
		p.promote(p.east)
		require.Equal(t, expected, readTree(t, p.openDefault(p.east)))
		p.checkBlocks(p.east)
	})
}

func TestEvictionBesideMirrorKeepsWhatVisibleSnapshotRetains(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	const retainedCount, evictableCount = 4, 8
	simcluster.Run(t, smallStorageOptions, func(t *testing.T, east *simcluster.Cluster) {
		p := &pair{t: t, east: east, west: simcluster.Start(t, simcluster.Options{Primary: east})}
		ctx, volume := t.Context(), p.openDefault(east)
		m := p.startMirror(east, p.west, mirror.Options{})
		require.NoError(t, putFiles(t, volume, "/retained", retainedCount))
		require.NoError(t, volume.CreateSnapshot(ctx, "visible"))
		require.NoError(t, putFiles(t, volume, "/evictable", evictableCount))
		p.waitUntilMirrored(p.west)
		trashFiles(t, volume, "/retained", retainedCount)
		trashFiles(t, volume, "/evictable", evictableCount)

		// The writer does not pause, so it has to wait for each eviction.
		require.NoError(t, putFiles(t, volume, "/new", evictableCount))
		require.ErrorIs(t, putFiles(t, volume, "/excess", 3*evictableCount), errcode.NoSpace)
		entries, err := volume.ListTrash(ctx)
		require.NoError(t, err)
		require.Len(t, entries, retainedCount)
		for _, entry := range entries {
			require.Contains(t, entry.Path, "/retained")
		}
		require.NoError(t, m.stop())
	})
}

func TestRoundEvictsTrashOfFormerPrimary(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	const fileCount = 12
	simcluster.Run(t, smallStorageOptions, func(t *testing.T, east *simcluster.Cluster) {
		p := &pair{t: t, east: east, west: simcluster.Start(t, simcluster.Options{Primary: east}), isFailback: true}
		ctx, volume := t.Context(), p.openDefault(east)
		require.NoError(t, putFiles(t, volume, "/old", fileCount))
		trashFiles(t, volume, "/old", fileCount)
		p.switchSites(east, p.west)
		p.mirrorOnce(p.west, east)
		require.NoError(t, putFiles(t, p.openDefault(p.west), "/new", fileCount))

		writeTime, m := time.Now(), p.startMirror(p.west, east, mirror.Options{})
		time.Sleep(time.Minute)
		require.NoError(t, m.stop())
		volumes, err := mirror.ListVolumes(ctx, p.dialOperator(east))
		require.NoError(t, err)
		require.Len(t, volumes, 1)
		require.Greater(t, volumes[0].InstantNs, writeTime.UnixNano())

		expected := readTree(t, p.openDefault(p.west))
		p.switchSites(p.west, east)
		volume = p.openDefault(east)
		require.Equal(t, expected, readTree(t, volume))
		require.NotZero(t, countTrashEntries(t, volume), "the round needs only a part of the trash")
		t.Log(countTrashEntries(t, volume))
		p.checkBlocks(east)
	})
}

func TestRoundEvictsTrashOfFormerPrimaryBesideMirroredSnapshot(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	const fileCount = 12
	simcluster.Run(t, smallStorageOptions, func(t *testing.T, east *simcluster.Cluster) {
		p := &pair{t: t, east: east, west: simcluster.Start(t, simcluster.Options{Primary: east}), isFailback: true}
		ctx, volume := t.Context(), p.openDefault(east)
		require.NoError(t, putFiles(t, volume, "/old", fileCount))
		trashFiles(t, volume, "/old", fileCount)
		p.switchSites(east, p.west)
		require.NoError(t, p.openDefault(p.west).CreateSnapshot(ctx, "monday"))
		p.mirrorOnce(p.west, east)
		require.NoError(t, putFiles(t, p.openDefault(p.west), "/new", fileCount))

		writeTime, m := time.Now(), p.startMirror(p.west, east, mirror.Options{})
		time.Sleep(time.Minute)
		require.NoError(t, m.stop())
		volumes, err := mirror.ListVolumes(ctx, p.dialOperator(east))
		require.NoError(t, err)
		require.Len(t, volumes, 1)
		knownbug.ExpectFailure(t, "site40", func(t require.TestingT) { require.Greater(t, volumes[0].InstantNs, writeTime.UnixNano()) })
	})
}
