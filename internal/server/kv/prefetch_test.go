package kv

import (
	"encoding/binary"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// openUncachedStore returns a Store in which uncachedKey is only on disk. The next read of an sstable calls beforeRead.
func openUncachedStore(t *testing.T, beforeRead func(*Store) error) (store *Store) {
	disk := vfs.NewMem()
	db := openTestDB(t, disk, smallOptions)
	require.NoError(t, writeRecords(db.Store(1), 1, 100))
	require.NoError(t, db.Close())

	var isArmed atomic.Bool
	store = openTestDB(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, ".sst") && isArmed.Swap(false) {
			return beforeRead(store)
		}
		return nil
	})), Options{MemoryBytes: 16 << 20}).Store(1)
	synctest.Wait() // Pebble reads the statistics of its tables.
	isArmed.Store(true)
	return store
}

var uncachedKey = encodeInteger(99)

func readUncachedKey(r Reader) { r.Get(uncachedKey) }

func requireUncachedKeyIndex(t *testing.T, store *Store, expected uint64) {
	require.NoError(t, store.View(func(r Reader) error {
		require.Equal(t, expected, binary.BigEndian.Uint64(r.Get(uncachedKey)))
		return nil
	}))
}

func TestPrefetchFillsCache(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := openUncachedStore(t, func(*Store) error { return nil })
		store.StartPrefetch(1, func(r Reader, _ int) { readUncachedKey(r) })()
		require.EqualValues(t, 1, store.GetMissCount())
		requireUncachedKeyIndex(t, store, 1)
		require.EqualValues(t, 1, store.GetMissCount())
	})
}

func TestPrefetchNeitherDelaysNorHidesConcurrentUpdate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := openUncachedStore(t, func(store *Store) error {
			require.NoError(t, writeRecords(store, 2, 100))
			return store.db.runExclusively(store.writeBack)
		})
		store.Prefetch(readUncachedKey)
		requireUncachedKeyIndex(t, store, 2)
	})
}

func TestPrefetchRunsBesideUpdate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := openUncachedStore(t, func(*Store) error { return nil })
		require.NoError(t, store.Update(2, 1, func(w Writer) {
			w.Set(uncachedKey, encodeInteger(2))
			store.Prefetch(func(r Reader) {
				r.Get(uncachedKey)
				r.Get(encodeInteger(98))
			})
			require.NotNil(t, w.Get(encodeInteger(98)))
		}))
		require.Zero(t, store.GetMissCount())
		requireUncachedKeyIndex(t, store, 2)
		require.NoError(t, store.db.runExclusively(store.writeBack))
		requireUncachedKeyIndex(t, store, 2)
	})
}

// The records exceed the cache, so most prefetches fill it.
func TestConcurrentPrefetchesCacheNoOutdatedValue(t *testing.T) {
	const recordCount, updateCount = 2000, 30
	store := openTestDB(t, vfs.NewMem(), smallOptions).Store(1)
	var prefetchers sync.WaitGroup
	var isStopped atomic.Bool
	defer prefetchers.Wait()
	defer isStopped.Store(true)
	for range 3 {
		prefetchers.Go(func() {
			for !isStopped.Load() {
				store.Prefetch(func(r Reader) { r.Get(encodeInteger(rand.Uint64N(recordCount))) })
			}
		})
	}
	for index := uint64(1); index <= updateCount; index++ {
		require.NoError(t, writeRecords(store, index, recordCount))
		require.NoError(t, store.db.runExclusively(store.writeBack))
		require.NoError(t, store.View(func(r Reader) error {
			for key := range uint64(recordCount) {
				require.Equal(t, index, binary.BigEndian.Uint64(r.Get(encodeInteger(recordCount-1-key))))
			}
			return nil
		}))
	}
}

func TestPrefetchErrorFailsDatabase(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := openUncachedStore(t, func(*Store) error { return syscall.EIO })
		store.StartPrefetch(2*maxQueuedPrefetches, func(r Reader, _ int) { readUncachedKey(r) })()
		require.ErrorIs(t, writeRecords(store, 2, 1), syscall.EIO)
	})
}
