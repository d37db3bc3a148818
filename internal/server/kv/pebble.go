package kv

import (
	"encoding/binary"
	"fmt"
	"log/slog"
	"runtime"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/server/disk"
)

// A Pebble key is the group (4 bytes, big-endian), a section and, in sectionData, the caller's key.
const (
	sectionApplied = iota
	sectionData
	sectionEnd
	prefixSize = 5
)

func appendKey(destination []byte, group uint32, section byte, key []byte) []byte {
	return append(append(binary.BigEndian.AppendUint32(destination, group), section), key...)
}

// getBounds converts the bounds of a Scan to Pebble keys.
func getBounds(group uint32, lower, upper []byte) (pebbleLower, pebbleUpper []byte) {
	pebbleLower = appendKey(nil, group, sectionData, lower)
	if upper == nil {
		return pebbleLower, appendKey(nil, group, sectionEnd, nil)
	}
	return pebbleLower, appendKey(nil, group, sectionData, upper)
}

// position identifies a Raft entry. It is stored as the format version, the index and the term.
type position struct{ index, term uint64 }

func (p position) encode() []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte{format.Version}, p.index), p.term)
}

func decodePosition(record []byte) (position, error) {
	if len(record) > 0 && record[0] != format.Version {
		return position{}, errcode.New(errcode.UnsupportedVersion, "applied index record has version %d, expected %d", record[0], format.Version)
	}
	if len(record) != 17 {
		return position{}, errcode.New(errcode.Corrupt, "applied index record has %d bytes, expected 17", len(record))
	}
	return position{binary.BigEndian.Uint64(record[1:]), binary.BigEndian.Uint64(record[9:])}, nil
}

// abandonedCallTimeout is how long Close waits for the calls that callPebble has abandoned.
const abandonedCallTimeout = time.Second

// callPebble runs a call that can wait for a flush, and abandons it when the DB fails. Pebble repeats a
// failed flush forever, and neither a stalled write nor an ingestion can be canceled.
func (db *DB) callPebble(call func() error) error {
	result := make(chan error, 1)
	db.pebbleCalls.Go(func() { result <- call() })
	select {
	case err := <-result:
		return err
	case <-db.alive.Done():
		return db.Err()
	}
}

// closePebble closes Pebble after the abandoned calls, in the background if they do not return in time.
func (db *DB) closePebble() error {
	idle, closed := make(chan struct{}), make(chan error, 1)
	go func() {
		db.pebbleCalls.Wait()
		close(idle)
		closed <- db.manifestGuard.RunClose(db.pebble.Close)
	}()
	select {
	case <-idle:
		return <-closed
	case <-time.After(abandonedCallTimeout):
		return errcode.New(errcode.Unavailable, "metadata database %s is still waiting for its disk", db.directory)
	}
}

// failOnFullManifest fails an open DB instead of the write to Pebble's manifest, and reports whether that write
// must be repeated. While it opens, Pebble returns the error.
func (db *DB) failOnFullManifest() (shouldRetry bool) {
	if !db.isOpen.Load() {
		return false
	}
	db.fail(fmt.Errorf("write the manifest of metadata database %s: %w", db.directory, syscall.ENOSPC))
	return true
}

// newBlockCache returns a cache of size bytes, of which the memtables take half. Pebble makes 4 shards per processor only if each
// gets 4 MiB, and otherwise 4 in all, on whose locks the reads of cold maps would wait (journal/cold-maps.md). So it gets a
// larger size, of which the excess stays reserved and is never allocated.
func newBlockCache(size int64) *pebble.Cache {
	const shardsPerProcessor, pebbleMinShardSize, minShardSize = 4, 4 << 20, 256 << 10
	shardCount := int64(shardsPerProcessor * runtime.GOMAXPROCS(0))
	if shardSize := size / shardCount; shardSize < minShardSize || shardSize >= pebbleMinShardSize {
		return pebble.NewCache(size)
	}
	cache := pebble.NewCache(shardCount * pebbleMinShardSize)
	cache.Reserve(int(cache.MaxSize() - size))
	return cache
}

func newPebbleOptions(fs vfs.FS, memoryBytes int64, logger *slog.Logger, fail func(error)) *pebble.Options {
	const memTableCount, maxOpenTables = 4, 1 << 16
	options := disk.NewPebbleOptions(fs, logger, "pebble", fail)
	options.CacheSize = 2 * memoryBytes // Pebble charges its memtables to the cache.
	options.MemTableSize = uint64(min(max(memoryBytes/memTableCount, 64<<10), 1<<30))
	options.MemTableStopWritesThreshold = memTableCount
	options.L0StopWritesThreshold = 36
	options.CompactionConcurrencyRange = func() (int, int) { return 1, 3 }
	// A read of a table that is not open costs three times as much. The default of 1,000 is too few for large maps.
	options.MaxOpenFiles = int(min(rpc.GetReservedDescriptorCount()/2, maxOpenTables))
	// A flushable ingestion is durable only through the write-ahead log.
	options.Experimental.DisableIngestAsFlushable = func() bool { return true }
	options.EnsureDefaults()
	return options
}
