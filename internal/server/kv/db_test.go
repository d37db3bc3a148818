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
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

func openTestDB(t testing.TB, fs vfs.FS, options Options) *DB {
	db, err := Open(fs, "state", options)
	require.NoError(t, err)
	t.Cleanup(func() { _ = db.Close() })
	return db
}

func encodeInteger(value uint64) []byte { return binary.BigEndian.AppendUint64(nil, value) }

// writeRecords sets the keys 0 to count-1 to values that start with index.
func writeRecords(store *Store, index, count uint64) error {
	return store.Update(index, 1, func(w Writer) {
		for key := range count {
			w.Set(encodeInteger(key), append(encodeInteger(index), make([]byte, 200)...))
		}
	})
}

func TestViewsAreAtomicDuringWriteBacks(t *testing.T) {
	const recordCount, updateCount = 64, 500
	store := openTestDB(t, vfs.NewMem(), smallOptions).Store(1)
	require.NoError(t, writeRecords(store, 1, recordCount))
	var readers sync.WaitGroup
	var acknowledged atomic.Uint64
	for range 3 {
		readers.Go(func() {
			for minimum := uint64(0); minimum < updateCount && !t.Failed(); {
				minimum = acknowledged.Load()
				assert.NoError(t, store.View(func(r Reader) error {
					expected, count := r.Get(encodeInteger(rand.Uint64N(recordCount))), 0
					assert.GreaterOrEqual(t, binary.BigEndian.Uint64(expected), minimum)
					r.Scan(nil, nil, func(_, value []byte) bool {
						count++
						return assert.Equal(t, expected, value)
					})
					assert.Equal(t, recordCount, count)
					return nil
				}))
			}
		})
	}
	for index := uint64(2); index <= updateCount; index++ {
		assert.NoError(t, writeRecords(store, index, recordCount))
		acknowledged.Store(index)
	}
	readers.Wait()
}

func TestRestoreIsAtomicAtEveryCrashPoint(t *testing.T) {
	const oldCount, newCount = 1500, 1000
	disk := vfs.NewCrashableMem()
	var mutex sync.Mutex
	var recording bool
	var crashes []*vfs.MemFS
	db := openTestDB(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		mutex.Lock()
		defer mutex.Unlock()
		if recording && op.Kind.ReadOrWrite() == errorfs.OpIsWrite && op.Kind != errorfs.OpFileWrite {
			crashes = append(crashes, disk.CrashClone(vfs.CrashCloneCfg{}))
		}
		return nil
	})), smallOptions)
	store := db.Store(1)
	require.NoError(t, writeRecords(store, 1, oldCount))
	require.NoError(t, db.Persist())

	mutex.Lock()
	recording = true
	mutex.Unlock()
	restorer, err := store.NewRestorer(2, 1)
	require.NoError(t, err)
	for key := range uint64(newCount) {
		require.NoError(t, restorer.Add(encodeInteger(key), append(encodeInteger(2), make([]byte, 200)...)))
	}
	require.Greater(t, len(restorer.paths), 1)
	require.NoError(t, restorer.Commit())
	afterCommit := disk.CrashClone(vfs.CrashCloneCfg{})
	require.NoError(t, db.Close())

	checkRecovery := func(crashed *vfs.MemFS) (index uint64) {
		recovered := openTestDB(t, crashed, smallOptions).Store(1)
		index, _ = recovered.Applied()
		records := readState(t, recovered)
		require.Len(t, records, map[uint64]int{1: oldCount, 2: newCount}[index])
		for _, value := range records {
			require.Equal(t, index, binary.BigEndian.Uint64(value))
		}
		return index
	}
	require.EqualValues(t, 1, checkRecovery(crashes[0]))
	for _, crashed := range crashes[1:] {
		require.NotZero(t, checkRecovery(crashed))
	}
	require.EqualValues(t, 2, checkRecovery(afterCommit))
}

func TestRestorerRejectsUnorderedKeys(t *testing.T) {
	store := openTestDB(t, vfs.NewMem(), smallOptions).Store(1)
	require.NoError(t, writeRecords(store, 1, 3))
	restorer, err := store.NewRestorer(2, 1)
	require.NoError(t, err)
	require.NoError(t, restorer.Add([]byte("b"), nil))
	require.ErrorIs(t, restorer.Add([]byte("b"), nil), errcode.InvalidArgument)
	require.ErrorIs(t, restorer.Commit(), errcode.Closed)
	require.Len(t, readState(t, store), 3)
}

// injectTableErrors fails the operations of one kind on sstables while enabled is set.
func injectTableErrors(fs vfs.FS, kind errorfs.OpKind, enabled *atomic.Bool) vfs.FS {
	return errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if enabled.Load() && op.Kind == kind && strings.HasSuffix(op.Path, ".sst") {
			return errorfs.ErrInjected
		}
		return nil
	}))
}

func TestReadErrorIsNotAnAbsentKey(t *testing.T) {
	disk := vfs.NewMem()
	db := openTestDB(t, disk, smallOptions)
	require.NoError(t, writeRecords(db.Store(1), 1, 500))
	require.NoError(t, db.Close())

	var failing atomic.Bool
	db = openTestDB(t, injectTableErrors(disk, errorfs.OpFileReadAt, &failing), smallOptions)
	store := db.Store(1)
	failing.Store(true)
	err := store.Update(2, 1, func(w Writer) {
		w.Set([]byte("partial"), nil)
		w.Get(encodeInteger(400))
		t.Error("Get returned despite a read error")
	})
	require.ErrorIs(t, err, errorfs.ErrInjected)
	failing.Store(false)
	require.ErrorIs(t, writeRecords(db.Store(2), 1, 1), errorfs.ErrInjected)
	require.ErrorIs(t, db.Close(), errorfs.ErrInjected)

	require.NotContains(t, readState(t, openTestDB(t, disk, smallOptions).Store(1)), "partial")
}

func TestPersistReportsSyncError(t *testing.T) {
	var failing atomic.Bool
	db := openTestDB(t, injectTableErrors(vfs.NewMem(), errorfs.OpFileSyncData, &failing), smallOptions)
	require.NoError(t, writeRecords(db.Store(1), 1, 10))
	failing.Store(true)
	require.ErrorIs(t, db.Persist(), errorfs.ErrInjected)
	require.ErrorIs(t, writeRecords(db.Store(1), 2, 1), errorfs.ErrInjected)
}

// Pebble repeats a failed flush forever, and the calls that wait for it have no timeout.
func TestFailedFlushEndsWaitingCalls(t *testing.T) {
	for name, call := range map[string]func(*Store) error{
		"ingestion": func(store *Store) error {
			restorer, err := store.NewRestorer(2, 1)
			if err != nil {
				return err
			}
			return restorer.Commit()
		},
		"write stall": func(store *Store) (err error) {
			for index := uint64(2); err == nil; index++ {
				err = writeRecords(store, index, 2000) // Each batch exceeds all memtables together.
			}
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var isRepaired atomic.Bool
			defer isRepaired.Store(true)
			db, err := Open(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
				if isRepaired.Load() || op.Kind != errorfs.OpFileSyncData || !strings.HasSuffix(op.Path, ".sst") || strings.Contains(op.Path, "restore") {
					return nil
				}
				time.Sleep(100 * time.Millisecond)
				return errorfs.ErrInjected
			})), "state", smallOptions)
			require.NoError(t, err)
			require.NoError(t, writeRecords(db.Store(1), 1, 10))
			require.NoError(t, db.runExclusively(db.writeBackStores))
			require.ErrorIs(t, call(db.Store(1)), errorfs.ErrInjected)
			require.ErrorIs(t, db.Close(), errorfs.ErrInjected)
		})
	}
}

// Pebble panics if a write to its manifest fails, so the write must outlast Close.
func TestCloseWhileManifestWriteLacksSpace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isFull atomic.Bool
		disk := vfs.NewMem()
		db := openTestDB(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if isFull.Load() && op.Kind == errorfs.OpFileWrite && strings.Contains(op.Path, "MANIFEST") {
				return syscall.ENOSPC
			}
			return nil
		})), smallOptions)
		require.NoError(t, writeRecords(db.Store(1), 1, 10))
		isFull.Store(true)
		require.ErrorIs(t, db.Close(), syscall.ENOSPC)

		isFull.Store(false)
		time.Sleep(time.Second) // The shutdown releases the directory's lock.
		require.Len(t, readState(t, openTestDB(t, disk, smallOptions).Store(1)), 10)
	})
}

func TestNewerVersionIsRefused(t *testing.T) {
	db := openTestDB(t, vfs.NewMem(), smallOptions)
	require.NoError(t, db.pebble.Set(appendKey(nil, 1, sectionApplied, nil), []byte{format.Version + 1}, pebble.NoSync))
	err := writeRecords(db.Store(1), 1, 1)
	require.ErrorIs(t, err, errcode.UnsupportedVersion)
	require.ErrorContains(t, err, "version 2, expected 1")
}

func TestUpdateBlocksWhileBuffersAreFull(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		db := openTestDB(t, vfs.NewMem(), smallOptions)
		store := db.Store(1)
		db.writeLock <- struct{}{} // stands for a stalled disk
		var updateCount atomic.Uint64
		go func() {
			for index := range uint64(100) {
				assert.NoError(t, store.Update(index+1, 1, func(w Writer) { w.Set(encodeInteger(index), make([]byte, 1000)) }))
				updateCount.Add(1)
			}
		}()
		synctest.Wait()
		assert.InDelta(t, db.maxDirtyBytes/1100, updateCount.Load(), 2)
		assert.Len(t, readState(t, store), int(updateCount.Load()))

		<-db.writeLock
		time.Sleep(time.Minute)
		require.EqualValues(t, 100, updateCount.Load())
		require.Zero(t, db.dirtyBytes.Load())
	})
}

func TestCacheStaysWithinCapacity(t *testing.T) {
	const capacityBytes = 1 << 20
	c := newCache(capacityBytes)
	hotKey := []byte("hot")
	c.put(1, hotKey, nil)
	for key := range uint64(50_000) {
		c.put(1, encodeInteger(key), make([]byte, key%300))
		value, ok := c.get(1, hashKey(hotKey), hotKey)
		require.True(t, ok)
		require.Nil(t, value)
	}
	totalBytes := 0
	for i := range c.partitions {
		totalBytes += c.partitions[i].young.size + c.partitions[i].old.size
	}
	require.Less(t, totalBytes, capacityBytes*9/8)
}

func TestCallsAfterCloseFail(t *testing.T) {
	db := openTestDB(t, vfs.NewMem(), smallOptions)
	store := db.Store(1)
	require.NoError(t, db.Close())
	_, err := store.NewSnapshot()
	require.ErrorIs(t, err, errcode.Closed)
	require.ErrorIs(t, writeRecords(store, 1, 1), errcode.Closed)
	require.ErrorIs(t, db.Store(2).View(func(Reader) error { return nil }), errcode.Closed)
	require.ErrorIs(t, db.Persist(), errcode.Closed)
}

func TestOnlyPanicInUpdateFailsDB(t *testing.T) {
	db := openTestDB(t, vfs.NewMem(), smallOptions)
	require.Panics(t, func() { _ = db.Store(1).View(func(Reader) error { panic("defect") }) })
	require.NoError(t, writeRecords(db.Store(1), 1, 1))
	require.Panics(t, func() { _ = db.Store(1).Update(2, 1, func(Writer) { panic("defect") }) })
	require.ErrorContains(t, db.Persist(), "defect")
}

func FuzzDecodePosition(f *testing.F) {
	f.Add(position{index: 1, term: 2}.encode())
	f.Fuzz(func(t *testing.T, record []byte) {
		if decoded, err := decodePosition(record); err == nil {
			require.Equal(t, record, decoded.encode())
		}
	})
}
