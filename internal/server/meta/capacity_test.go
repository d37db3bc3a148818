package meta

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"flag"
	"fmt"
	mathrand "math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/consensus"
	"github.com/blindfs/blindfs/internal/server/kv"
	"github.com/blindfs/blindfs/internal/server/meta/content"
	"github.com/blindfs/blindfs/internal/server/meta/namespace"
)

var (
	capacityFileCount = flag.Uint64("capacity-files", 100_000, "BenchmarkCapacity: small files, each with ten more extents in large files")
	capacityDirectory = flag.String("capacity-directory", "", "BenchmarkCapacity: keep the database here, and reuse it if it exists")
)

const (
	capacityShardCount = 10
	largeFileExtents   = 1024
	// The sizes of a client's sealed records, for names below 64 bytes.
	sealedAttributesSize = 256 + format.SealOverhead
	sealedNameSize       = 64 + format.SealOverhead
)

// capacityShard drives one shard's state machine without Raft. Its files are in its own volume.
type capacityShard struct {
	*testing.B
	shardMachine
	store    *kv.Store
	sequence uint64
}

func openCapacityShards(b *testing.B, directory string) (*kv.DB, []*capacityShard) {
	db, err := kv.Open(vfs.Default, directory, kv.Options{})
	require.NoError(b, err)
	shards := make([]*capacityShard, capacityShardCount)
	for i := range shards {
		shard := content.Shard{Index: uint32(i + 1), ShardCount: capacityShardCount, PlacementGroupCount: 2048}
		shards[i] = &capacityShard{B: b, shardMachine: shardMachine{shard}, store: db.Store(shard.Index), sequence: uint64(time.Now().UnixNano())}
	}
	return db, shards
}

func runOnShards(shards []*capacityShard, function func(*capacityShard)) {
	var group sync.WaitGroup
	for _, s := range shards {
		group.Go(func() { function(s) })
	}
	group.Wait()
}

func generateBytes(size int) []byte {
	data := make([]byte, size)
	rand.Read(data)
	return data
}

func (s *capacityShard) getFileID(kind string, index uint64) format.FileID {
	return makeCapacityFileID(s.Index, kind, index)
}

// makeCapacityFileID returns a pseudorandom ID that belongs to a shard.
func makeCapacityFileID(shardIndex uint32, kind string, index uint64) format.FileID {
	hash := sha256.Sum256(fmt.Append(nil, kind, shardIndex, index))
	binary.BigEndian.PutUint64(hash[:], binary.BigEndian.Uint64(hash[:])>>4*capacityShardCount+uint64(shardIndex-1))
	return format.FileID(hash[:])
}

func (s *capacityShard) newOperation() *wire.OperationID {
	s.sequence++
	return &wire.OperationID{Session: 1, Sequence: s.sequence}
}

// applyEntry applies commands and then empties the change feed, whose size does not depend on the data.
func (s *capacityShard) applyEntry(commands [][]byte) {
	index, _ := s.store.Applied()
	results := make([]any, len(commands))
	err := s.store.Update(index+1, 1, func(tx kv.Writer) {
		first := content.GetFeedSequence(tx) + 1
		s.Apply(tx, consensus.Entry{Index: index + 1, Time: time.Now()}, commands, results)
		require.NoError(s, s.NewBatch(tx, time.Now()).TrimFeed(&wire.TrimFeedCommand{FirstSequence: first, RecordCount: content.MaxTrimRecords}))
	})
	require.NoError(s, err)
	for i, command := range commands {
		if response, _ := results[i].(*wire.CommitResponse); commandKind(command[0]) == kindCommit && response.GetStatus() != wire.CommitResponse_COMMITTED {
			s.Fatalf("commit: %v", results[i])
		}
	}
}

// createFiles creates linked files in which every block is an extent.
func (s *capacityShard) createFiles(kind string, fileCount, extentCount uint64) {
	for first, count := range format.SplitRange(0, fileCount, max(64/extentCount, 1)) {
		var commands [][]byte
		for index := first; index < first+count; index++ {
			file := s.getFileID(kind, index)
			commit := newCreation(file, s.newOperation(), uint32(extentCount))
			commit.Extents = nil
			for block := range extentCount {
				commit.Extents = append(commit.Extents, newCommit(file, nil, block, 1).Extents...)
			}
			create := &wire.ChangeNamespaceRequest_Create{
				File: file[:], Type: wire.Inode_FILE, SealedAttributes: generateBytes(sealedAttributesSize), SealedName: generateBytes(sealedNameSize),
				Key: &wire.EntryKey{Parent: format.RootID[:], NameHash: generateBytes(wire.NameHashSize)},
			}
			change := &wire.ChangeNamespaceRequest{Volume: testVolume, Operation: s.newOperation(), KeyEpoch: 1, Change: &wire.ChangeNamespaceRequest_Create_{Create: create}}
			commands = append(commands, mustEncodeCommand(s, kindCommit, commit),
				mustEncodeCommand(s, firstNamespaceKind, &wire.NamespaceCommand{Command: &wire.NamespaceCommand_Change{Change: change}}))
		}
		s.applyEntry(commands)
	}
	require.NoError(s, s.store.View(func(reader kv.Reader) error {
		require.True(s, namespace.HasInode(reader, testVolume, s.getFileID(kind, fileCount-1)))
		return nil
	}))
}

func (s *capacityShard) lookUpBlock(file format.FileID, block uint64) {
	request := &wire.LookupRequest{Volume: testVolume, File: file[:], Ranges: []*wire.BlockRange{{FirstBlock: block, BlockCount: 1}}}
	require.NoError(s, s.store.View(func(reader kv.Reader) error {
		response, err := s.Lookup(reader, request)
		require.Len(s, response.GetExtents(), 1)
		return err
	}))
}

func (s *capacityShard) getRecordBytes() (size uint64) {
	require.NoError(s, s.store.View(func(reader kv.Reader) error {
		reader.Scan(nil, nil, func(key, value []byte) bool {
			size += uint64(len(key) + len(value))
			return true
		})
		return nil
	}))
	return size
}

func getDirectorySize(b *testing.B, directory string) (size float64) {
	tables, err := filepath.Glob(filepath.Join(directory, "*.sst"))
	require.NoError(b, err)
	for _, table := range tables {
		if info, err := os.Stat(table); err == nil { // A compaction can have deleted it.
			size += float64(info.Size())
		}
	}
	return size
}

// measureLatency calls function on all shards at once, and logs the distribution of its duration.
func measureLatency(b *testing.B, name string, shards []*capacityShard, callCount int, function func(*capacityShard)) {
	durations := make([]time.Duration, len(shards)*callCount)
	start := time.Now()
	runOnShards(shards, func(s *capacityShard) {
		for i := range callCount {
			callStart := time.Now()
			function(s)
			durations[int(s.Index-1)*callCount+i] = time.Since(callStart)
		}
	})
	rate, count := float64(len(durations))/time.Since(start).Seconds(), len(durations)
	slices.Sort(durations)
	fmt.Fprintf(b.Output(), "%s: %.0f/s, p50 %v, p99 %v, p99.9 %v, max %v\n",
		name, rate, durations[count/2], durations[count*99/100], durations[count*999/1000], durations[count-1])
}

// BenchmarkCapacity loads a metadata server's database through the state machines, and reports its size,
// its restart time and the latency of cached and uncached keys. Run it with -v -benchtime=1x.
func BenchmarkCapacity(b *testing.B) {
	directory := cmp.Or(*capacityDirectory, filepath.Join(b.TempDir(), "db"))
	smallCount := *capacityFileCount / capacityShardCount
	largeCount := smallCount*10/largeFileExtents + 1
	if getDirectorySize(b, directory) == 0 {
		db, shards := openCapacityShards(b, directory)
		load := func(kind string, fileCount, extentCount uint64) {
			start, sizeBefore := time.Now(), shards[0].getRecordBytes()
			runOnShards(shards, func(s *capacityShard) { s.createFiles(kind, fileCount, extentCount) })
			require.NoError(b, db.Persist())
			total := fileCount * capacityShardCount
			fmt.Fprintf(b.Output(), "%d files of %d extents: %v, %d bytes of records each, %.0f bytes on disk in all\n",
				total, extentCount, time.Since(start), (shards[0].getRecordBytes()-sizeBefore)/fileCount, getDirectorySize(b, directory))
		}
		load("small", smallCount, 1)
		load("large", largeCount, largeFileExtents)
		require.NoError(b, db.Close())
	}

	start := time.Now()
	db, shards := openCapacityShards(b, directory)
	defer func() { require.NoError(b, db.Close()) }()
	runOnShards(shards, func(s *capacityShard) { s.lookUpBlock(s.getFileID("small", 0), 0) })
	fmt.Fprintf(b.Output(), "restart with %.0f bytes: %v\n", getDirectorySize(b, directory), time.Since(start))

	for _, limit := range []uint64{10, smallCount} {
		chooseLargeFile := func(s *capacityShard) format.FileID {
			return s.getFileID("large", mathrand.Uint64N(min(limit, largeCount)))
		}
		suffix := fmt.Sprintf(", at most %d files per shard", limit)
		measureLatency(b, "small file lookup"+suffix, shards, 10_000, func(s *capacityShard) { s.lookUpBlock(s.getFileID("small", mathrand.Uint64N(limit)), 0) })
		measureLatency(b, "large file lookup"+suffix, shards, 10_000, func(s *capacityShard) { s.lookUpBlock(chooseLargeFile(s), mathrand.Uint64N(largeFileExtents)) })
		newOverwrite := func(s *capacityShard) []byte {
			return mustEncodeCommand(s, kindCommit, newCommit(chooseLargeFile(s), s.newOperation(), mathrand.Uint64N(largeFileExtents-1), 1))
		}
		measureLatency(b, "large file commit"+suffix, shards, 10_000, func(s *capacityShard) { s.applyEntry([][]byte{newOverwrite(s)}) })
	}
}
