package mirror_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/admin/mirror"
	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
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

func TestTrashIsEvictedBesideMirror(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	const fileCount = 12
	options := simcluster.Options{StorageCount: 3, ConfigureStorage: func(config *storage.Config) { config.CapacityBytes = 64 << 20 }}
	simcluster.Run(t, options, func(t *testing.T, east *simcluster.Cluster) {
		p := &pair{t: t, east: east, west: simcluster.Start(t, simcluster.Options{Primary: east})}
		ctx, volume, data := t.Context(), p.openDefault(east), make([]byte, 3<<20)
		_, _ = rand.NewChaCha8([32]byte{}).Read(data)
		putFile := func(prefix string, index int) error {
			_, err := volume.Put(ctx, fmt.Sprint(prefix, index), bytes.NewReader(data), vfs.PutOptions{})
			time.Sleep(5 * time.Second)
			return err
		}
		countEntries := func() int {
			entries, err := volume.ListTrash(ctx)
			require.NoError(t, err)
			return len(entries)
		}
		m := p.startMirror(east, p.west, mirror.Options{})
		for index := range fileCount {
			require.NoError(t, putFile("/old", index))
		}
		p.waitUntilMirrored(p.west)
		for index := range fileCount {
			require.NoError(t, volume.Remove(ctx, fmt.Sprint("/old", index)))
		}
		time.Sleep(time.Minute)
		require.NoError(t, m.stop())

		index := 0
		err := putFile("/new", index)
		for ; err == nil; err = putFile("/new", index) {
			index++
		}
		require.ErrorIs(t, err, errcode.NoSpace)
		time.Sleep(2 * time.Minute)
		require.Less(t, index, fileCount)
		require.GreaterOrEqual(t, countEntries(), fileCount-3, "no eviction frees space while the mirror is down")

		m = p.startMirror(east, p.west, mirror.Options{})
		time.Sleep(time.Minute)
		for ; index < fileCount; index++ {
			require.NoError(t, putFile("/new", index))
		}
		require.NoError(t, m.stop())
	})
}

func TestEvictionBesideMirrorKeepsWhatVisibleSnapshotRetains(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	const retainedCount, evictableCount = 4, 8
	options := simcluster.Options{StorageCount: 3, ConfigureStorage: func(config *storage.Config) { config.CapacityBytes = 64 << 20 }}
	simcluster.Run(t, options, func(t *testing.T, east *simcluster.Cluster) {
		p := &pair{t: t, east: east, west: simcluster.Start(t, simcluster.Options{Primary: east})}
		ctx, volume, data := t.Context(), p.openDefault(east), make([]byte, 3<<20)
		putFiles := func(prefix string, fileCount int) error {
			for index := range fileCount {
				if _, err := volume.Put(ctx, fmt.Sprint(prefix, index), bytes.NewReader(data), vfs.PutOptions{}); err != nil {
					return err
				}
			}
			return nil
		}
		removeFiles := func(prefix string, fileCount int) {
			for index := range fileCount {
				require.NoError(t, volume.Remove(ctx, fmt.Sprint(prefix, index)))
			}
		}
		m := p.startMirror(east, p.west, mirror.Options{})
		require.NoError(t, putFiles("/retained", retainedCount))
		require.NoError(t, volume.CreateSnapshot(ctx, "visible"))
		require.NoError(t, putFiles("/evictable", evictableCount))
		p.waitUntilMirrored(p.west)
		removeFiles("/retained", retainedCount)
		removeFiles("/evictable", evictableCount)
		time.Sleep(time.Minute)

		// The writer does not pause, so it has to wait for each eviction and the mirror's next round.
		require.NoError(t, putFiles("/new", evictableCount))
		require.ErrorIs(t, putFiles("/excess", 3*evictableCount), errcode.NoSpace)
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
	options := simcluster.Options{StorageCount: 3, ConfigureStorage: func(config *storage.Config) { config.CapacityBytes = 64 << 20 }}
	simcluster.Run(t, options, func(t *testing.T, east *simcluster.Cluster) {
		p := &pair{t: t, east: east, west: simcluster.Start(t, simcluster.Options{Primary: east}), isFailback: true}
		ctx, data := t.Context(), make([]byte, 3<<20)
		putFiles := func(volume *vfs.Volume) {
			for index := range fileCount {
				_, err := volume.Put(ctx, fmt.Sprint("/file", index), bytes.NewReader(data), vfs.PutOptions{})
				require.NoError(t, err)
			}
		}
		volume := p.openDefault(east)
		putFiles(volume)
		for index := range fileCount {
			require.NoError(t, volume.Remove(ctx, fmt.Sprint("/file", index)))
		}
		time.Sleep(15 * time.Second) // The grace period of the removed files ends.
		p.switchSites(east, p.west)
		p.mirrorOnce(p.west, east)
		putFiles(p.openDefault(p.west))

		writeTime, m := time.Now(), p.startMirror(p.west, east, mirror.Options{})
		time.Sleep(time.Minute)
		require.NoError(t, m.stop())
		volumes, err := mirror.ListVolumes(ctx, p.dialOperator(east))
		require.NoError(t, err)
		require.Len(t, volumes, 1)
		knownbug.ExpectFailure(t, "site34", func(t require.TestingT) { require.Greater(t, volumes[0].InstantNs, writeTime.UnixNano()) })
	})
}
