// Package kv stores the state of a metadata server's Raft groups: one Store per group, all in one
// Pebble database.
//
// A Store is a stack of layers, and the highest layer that has a key determines its value:
//
//	active buffer   keys written since the last write-back began
//	frozen buffer   keys that the running write-back is copying to Pebble
//	cache           recently used values and absences, equal to Pebble's
//	Pebble
//
// Durability. Pebble runs without a write-ahead log, because the Raft log serves as one. A
// write-back is one Pebble batch that holds a frozen buffer and the applied index at which it was
// frozen, so a crash rolls each Store back to an Update boundary. The caller calls Persist before
// it truncates the Raft log.
//
// Concurrency. An Update excludes the Views of its Store. Write-backs run beside both, and take the
// Store's lock only to exchange two pointers. A View or Update holds the lock while it reads the disk, so
// callers Prefetch the keys that may not be cached. An executor uses TryView and TryUpdate, which never wait.
//
// Errors. The first I/O error fails the whole DB: nothing more is written, and every later call
// returns that error.
package kv

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/server/disk"
)

// Options configures a DB. A zero field selects its default.
type Options struct {
	// MemoryBytes is the memory budget; the default is 512 MiB. The cache gets 3/8 of it, Pebble's
	// block cache and memtables 1/4 each, and the write buffers 1/8. 1 MiB suits a simulation.
	MemoryBytes int64
	// WriteBackInterval is the time over which writes to a key are coalesced, unless the write
	// buffers fill up first. The default is 10 s.
	WriteBackInterval time.Duration
	// Logger receives Pebble's messages. The default discards them.
	Logger *slog.Logger
}

// DB is a set of Stores. It is safe for concurrent use.
type DB struct {
	fs            vfs.FS
	directory     string
	pebble        *pebble.DB
	pebbleOptions *pebble.Options
	cache         *cache
	prefetchQueue chan func()

	// alive is canceled, with the cause, by the first I/O error or by Close.
	alive context.Context
	fail  context.CancelCauseFunc

	maxDirtyBytes int64
	dirtyBytes    atomic.Int64
	// writeLock is a semaphore that serializes all changes to Pebble. It is taken before Store.mutex.
	writeLock          chan struct{}
	writeBackRequested chan struct{}
	background         sync.WaitGroup
	pebbleCalls        sync.WaitGroup // see callPebble
	lastID             atomic.Uint64  // numbers cache owners and restore files

	storesMutex sync.Mutex
	stores      map[uint32]*Store

	isOpen        atomic.Bool
	manifestGuard disk.ManifestGuard
	closeOnce     sync.Once
}

// Open opens the database in directory, and creates it if it does not exist.
func Open(fs vfs.FS, directory string, options Options) (*DB, error) {
	memoryBytes := cmp.Or(options.MemoryBytes, 512<<20)
	db := &DB{
		fs:                 fs,
		directory:          directory,
		cache:              newCache(int(memoryBytes / 8 * 3)),
		prefetchQueue:      make(chan func(), maxQueuedPrefetches),
		maxDirtyBytes:      memoryBytes / 8,
		writeLock:          make(chan struct{}, 1),
		writeBackRequested: make(chan struct{}, 1),
		manifestGuard:      disk.NewManifestGuard(),
		stores:             map[uint32]*Store{},
	}
	db.alive, db.fail = context.WithCancelCause(context.Background())
	logger := cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	db.pebbleOptions = newPebbleOptions(db.manifestGuard.WrapFS(fs, db.failOnFullManifest), memoryBytes/4, logger, db.fail)

	blockCache := newBlockCache(db.pebbleOptions.CacheSize)
	defer blockCache.Unref() // Pebble takes its own reference.
	db.pebbleOptions.Cache = blockCache

	var err error
	if db.pebble, err = disk.OpenPebble(directory, db.pebbleOptions); err != nil {
		return nil, fmt.Errorf("open metadata database %s: %w", directory, err)
	}
	if err := db.resetRestoreDirectory(); err != nil {
		return nil, errors.Join(err, db.pebble.Close())
	}
	db.isOpen.Store(true)
	db.background.Go(func() { db.runWriteBacks(cmp.Or(options.WriteBackInterval, 10*time.Second)) })
	for range prefetchWorkerCount {
		db.background.Go(db.runPrefetchWorker)
	}
	return db, nil
}

// Store returns the Store of a Raft group. Every call with the same group returns the same Store.
func (db *DB) Store(group uint32) *Store {
	db.storesMutex.Lock()
	defer db.storesMutex.Unlock()
	if db.stores[group] == nil {
		db.stores[group] = loadStore(db, group)
	}
	return db.stores[group]
}

// Persist makes every Update that returned before the call durable.
func (db *DB) Persist() error {
	var flushed <-chan struct{}
	err := db.runExclusively(func() (err error) {
		if err = db.writeBackStores(); err == nil {
			err = db.callPebble(func() (err error) {
				flushed, err = db.pebble.AsyncFlush()
				return err
			})
		}
		return err
	})
	if err != nil {
		return err
	}
	select {
	case <-flushed:
	case <-db.alive.Done():
	}
	return db.Err()
}

// Err returns the error that failed or closed the DB, or nil.
func (db *DB) Err() error {
	if db.alive.Err() == nil {
		return nil
	}
	return context.Cause(db.alive)
}

// Close persists the Stores and releases the DB. Snapshots must be closed first. If the disk keeps
// failing, the directory can stay locked until the process exits.
func (db *DB) Close() (err error) {
	db.closeOnce.Do(func() {
		err = db.Persist()
		db.fail(errcode.New(errcode.Closed, "metadata database %s", db.directory))
		db.background.Wait()

		// Calls that passed their check of Err finish before Pebble closes.
		db.writeLock <- struct{}{}
		for _, store := range db.listStores() {
			store.closeMutex.Lock()
			defer store.closeMutex.Unlock()
			store.mutex.Lock()
			defer store.mutex.Unlock()
		}
		err = errors.Join(err, db.closePebble())
	})
	return err
}

func (db *DB) listStores() []*Store {
	db.storesMutex.Lock()
	defer db.storesMutex.Unlock()
	return slices.SortedFunc(maps.Values(db.stores), func(a, b *Store) int { return cmp.Compare(a.group, b.group) })
}

// runExclusively runs write under writeLock. An error from write fails the DB.
func (db *DB) runExclusively(write func() error) error {
	select {
	case db.writeLock <- struct{}{}:
		defer func() { <-db.writeLock }()
	case <-db.alive.Done():
	}
	if db.Err() == nil {
		if err := write(); err != nil {
			db.fail(fmt.Errorf("write metadata database %s: %w", db.directory, err))
		}
	}
	return db.Err()
}
