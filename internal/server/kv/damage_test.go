package kv

import (
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/server/disk"
)

// Pebble takes a damaged record for the end of the manifest.
func TestShortenedManifestOpensEarlierStateOrIsRefused(t *testing.T) {
	memory := vfs.NewCrashableMem()
	for group := range uint32(2) { // The second session has a manifest of its own.
		db := openTestDB(t, memory, smallOptions)
		require.NoError(t, errors.Join(writeRecords(db.Store(group), 1, 10), db.Close()))
	}
	names, err := memory.List("state")
	require.NoError(t, err)
	path := "state/" + slices.Max(slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, "MANIFEST-") }))
	file, err := memory.Open(path)
	require.NoError(t, err)
	manifest, err := io.ReadAll(file)
	require.NoError(t, errors.Join(err, file.Close()))
	for length := range manifest {
		damaged := memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))})
		require.NoError(t, disk.WriteFile(damaged, "state", damaged.PathBase(path), manifest[:length]))
		if db, err := Open(damaged, "state", smallOptions); err == nil {
			index, _ := db.Store(0).Applied()
			require.Equal(t, db.pebble.Metrics().Total().TablesCount > 0, index > 0, "%d bytes of the manifest", length)
			require.NoError(t, db.Close())
		}
	}
}

// fullForCompactionsFS has room only for flushes while isFull is set.
type fullForCompactionsFS struct {
	vfs.FS
	isFull atomic.Bool
}

func (f *fullForCompactionsFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category == "pebble-compaction" && f.isFull.Load() {
		return nil, syscall.ENOSPC
	}
	return f.FS.Create(name, category)
}

func TestCompactionWithoutSpaceNeitherWaitsNorFailsDatabase(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		full := &fullForCompactionsFS{FS: vfs.NewMem()}
		full.isFull.Store(true)
		var waitCount atomic.Int64
		db := openTestDB(t, disk.NewCompactionCancelingFS(full, func() bool { return waitCount.Add(1) < 0 }), smallOptions)
		for index := range uint64(6) {
			require.NoError(t, errors.Join(writeRecords(db.Store(1), index+1, 10), db.Persist()))
		}
		time.Sleep(10 * time.Second)
		require.Positive(t, db.pebble.Metrics().Compact.FailedCount)
		require.Zero(t, waitCount.Load())
		full.isFull.Store(false)
		require.NoError(t, db.ReclaimSpace(t.Context(), 0))
		require.Zero(t, db.pebble.Metrics().Levels[0].TablesCount)
	})
}
