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
		for putFile("/new", index) == nil {
			index++
		}
		time.Sleep(2 * time.Minute)
		require.Less(t, index, fileCount)
		require.GreaterOrEqual(t, countEntries(), fileCount-3, "no eviction frees space while the mirror is down")

		m = p.startMirror(east, p.west, mirror.Options{})
		time.Sleep(time.Minute)
		var err error
		for ; index < fileCount && err == nil; index++ {
			err = putFile("/new", index)
		}
		knownbug.ExpectFailure(t, "site4", func(t require.TestingT) { require.NoError(t, err) })
		require.NoError(t, m.stop())
	})
}
