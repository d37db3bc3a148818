package meta

import (
	"cmp"
	"context"
	"flag"
	"io"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/pki"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/consensus"
	"github.com/blindfs/blindfs/internal/server/kv"
	"github.com/blindfs/blindfs/internal/server/meta/cluster"
	"github.com/blindfs/blindfs/internal/server/meta/content"
)

var (
	coldMemoryBytes = flag.Int64("cold-memory", 128<<20, "BenchmarkColdMaps: the memory budget of the database")
	coldReadDelay   = flag.Duration("cold-read-delay", 0, "BenchmarkColdMaps: the latency that is added to each disk read")
)

const (
	// A file has four pages of eight extents.
	coldFileBlocks, coldExtentBlocks = 256, 8
	// coldSessionCount is the number of concurrent callers of each shard.
	coldSessionCount = 100
	// coldReaderCount is the number of lookups that run beside the commits to a cached file.
	coldReaderCount = 8
	sectorSize      = 4096
)

// directFS keeps the page cache from answering any read of an sstable.
type directFS struct {
	vfs.FS
	// The counters exclude the sequential reads of compactions.
	readCount, readBytes atomic.Int64
}

func (fs *directFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(name, options...)
	if err != nil || filepath.Ext(name) != ".sst" {
		return file, err
	}
	if slices.Contains(options, vfs.SequentialReadsOption) {
		return file, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)
	}
	_, err = unix.FcntlInt(file.Fd(), unix.F_SETFL, unix.O_DIRECT)
	return directFile{file, fs}, err
}

type directFile struct {
	vfs.File
	fs *directFS
}

// alignedBuffers relies on the allocator, which aligns large objects to pages.
var alignedBuffers = sync.Pool{New: func() any { return new([128 << 10]byte) }}

func (directFile) Prefetch(_, _ int64) error { return nil }

func (f directFile) ReadAt(data []byte, offset int64) (copiedBytes int, err error) {
	buffer := alignedBuffers.Get().(*[128 << 10]byte)
	defer alignedBuffers.Put(buffer)
	f.fs.readCount.Add(1)
	time.Sleep(*coldReadDelay)
	for copiedBytes < len(data) {
		skippedBytes := (int(offset) + copiedBytes) % sectorSize
		size := min(len(buffer), (skippedBytes+len(data)-copiedBytes+sectorSize-1)/sectorSize*sectorSize)
		readBytes, err := unix.Pread(int(f.Fd()), buffer[:size], offset+int64(copiedBytes-skippedBytes))
		if readBytes <= skippedBytes {
			return copiedBytes, cmp.Or(err, io.EOF)
		}
		f.fs.readBytes.Add(int64(readBytes))
		copiedBytes += copy(data[copiedBytes:], buffer[skippedBytes:readBytes])
	}
	return copiedBytes, nil
}

// coldSession is one caller of a shard.
type coldSession struct {
	*testing.B
	*shard
	id, sequence uint64
}

func (s *coldSession) sendCommit(request *wire.CommitRequest) {
	s.sequence++
	request.Operation = &wire.OperationID{Session: s.id, Sequence: s.sequence}
	if response, err := proposeCommand[wire.CommitResponse](s.Context(), s.shard, kindCommit, request); err != nil || response.Status != wire.CommitResponse_COMMITTED {
		s.Fatalf("commit: response %v, error %v", response, err)
	}
}

func (s *coldSession) overwriteBlock(file format.FileID, block uint64) {
	s.sendCommit(newCommit(file, nil, block, 1))
}

func (s *coldSession) lookUpBlock(file format.FileID, block uint64) {
	request := &wire.LookupRequest{Volume: testVolume, File: file[:], Ranges: []*wire.BlockRange{{FirstBlock: block, BlockCount: 1}}, AllowStale: true}
	s.startLookup(request, s, rpc.ResponseMemory{}, func(response *wire.LookupResponse, err error) {
		if len(response.GetExtents()) != 1 {
			s.Errorf("lookup: response %v, error %v", response, err)
		}
	})
}

func (*coldSession) RunStep(step func()) { step() }

// RunTask uses the session's own goroutine.
func (*coldSession) RunTask(task func()) { task() }

func (s *coldSession) createFiles(fileCount uint64) {
	for index := s.id - 1; index < fileCount; index += coldSessionCount {
		file := makeCapacityFileID(s.Index, "cold", index)
		request := newCreation(file, nil, coldFileBlocks)
		request.Extents = nil
		for block := range format.SplitRange(0, coldFileBlocks, coldExtentBlocks) {
			request.Extents = append(request.Extents, newCommit(file, nil, block, coldExtentBlocks).Extents...)
		}
		s.sendCommit(request)
	}
}

// startColdShards starts a metadata server's Raft groups, with one replica each and without its services.
func startColdShards(b *testing.B, fs vfs.FS, directory string) (shards []*shard, isNew bool) {
	members := []consensus.Member{{Name: "meta"}}
	_, err := os.Stat(directory)
	if isNew = err != nil; isNew {
		require.NoError(b, consensus.Initialize(fs, directory, members, 0))
	}
	authority, err := pki.NewAuthority()
	require.NoError(b, err)
	credentials, err := authority.Issue(rpc.Peer{Role: rpc.RoleMeta, Name: "meta"})
	require.NoError(b, err)
	getLayout := func(index uint32) content.Shard {
		return content.Shard{Index: index, ShardCount: capacityShardCount, PlacementGroupCount: 2048}
	}
	node, err := consensus.Start(consensus.Config{
		Name: "meta", Members: members, FS: fs, Directory: directory, Database: kv.Options{MemoryBytes: *coldMemoryBytes},
		Pool: rpc.NewPool(rpc.NewTLSNetwork(credentials.TLSConfig())), Server: rpc.NewServer(nil), GroupCount: 1 + capacityShardCount,
		NewStateMachine: func(group uint32) consensus.StateMachine { return shardMachine{Shard: getLayout(group)} },
	})
	require.NoError(b, err)
	b.Cleanup(func() { assert.NoError(b, node.Close()) })
	// The change feed has no retention, so that the database consists of maps.
	server := &Server{config: Config{PollInterval: time.Second, Logger: slog.Default()}, features: cluster.NewFeatureGate(node)}
	for index := uint32(1); index <= capacityShardCount; index++ {
		group := node.Group(index)
		require.Eventually(b, func() bool { return group.CheckLeader() == nil }, time.Minute, 10*time.Millisecond)
		leader := &shardLeader{shard: &shard{Shard: getLayout(index), node: node, group: group}, server: server}
		group.RunAsLeader(func(ctx context.Context) { server.runSteps(ctx, index, "trim feed", leader.trimFeed) })
		shards = append(shards, leader.shard)
	}
	return shards, isNew
}

func runColdSessions(b *testing.B, shards []*shard, run func(*coldSession)) {
	var sessions sync.WaitGroup
	for _, target := range shards {
		for id := range uint64(coldSessionCount) {
			sessions.Go(func() { run(&coldSession{b, target, id + 1, uint64(time.Now().UnixNano())}) })
		}
	}
	sessions.Wait()
}

// getTotals returns the counters that are reported per operation, by unit.
func (fs *directFS) getTotals(b *testing.B) map[string]int64 {
	var usage unix.Rusage
	require.NoError(b, unix.Getrusage(unix.RUSAGE_SELF, &usage))
	return map[string]int64{
		"cpu-µs/op": (usage.Utime.Nano() + usage.Stime.Nano()) / 1000, "written-B/op": usage.Oublock * 512,
		"reads/op": fs.readCount.Load(), "read-B/op": fs.readBytes.Load(),
	}
}

// BenchmarkColdMaps calls uniformly chosen files through Raft, with no page cache. Each 100,000 files
// take about as much disk space as the default of -cold-memory. Run it with -benchtime=200000x.
func BenchmarkColdMaps(b *testing.B) {
	directory, fs := cmp.Or(*capacityDirectory, filepath.Join(b.TempDir(), "data")), &directFS{FS: vfs.Default}
	fileCount := *capacityFileCount / capacityShardCount
	shards, isNew := startColdShards(b, fs, directory)
	if isNew {
		runColdSessions(b, shards, func(s *coldSession) { s.createFiles(fileCount) })
	}
	measure := func(name string, shards []*shard, calls ...func(*coldSession, format.FileID, uint64)) {
		b.Run(name, func(b *testing.B) {
			var startedCount atomic.Int64
			durations, before := make([]time.Duration, b.N), fs.getTotals(b)
			runColdSessions(b, shards, func(s *coldSession) {
				for index := int(startedCount.Add(1)) - 1; index < b.N; index = int(startedCount.Add(1)) - 1 {
					start, file, block := time.Now(), makeCapacityFileID(s.Index, "cold", rand.N(fileCount)), rand.Uint64N(coldFileBlocks-1)
					for _, call := range calls {
						call(s, file, block)
					}
					durations[index] = time.Since(start)
				}
			})
			for unit, total := range fs.getTotals(b) {
				b.ReportMetric(float64(total-before[unit])/float64(b.N), unit)
			}
			slices.Sort(durations)
			b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "op/s")
			b.ReportMetric(durations[b.N*99/100].Seconds()*1000, "p99-ms")
			b.ReportMetric(getDirectorySize(b, filepath.Join(directory, "state"))/float64(*coldMemoryBytes), "disk/memory")
		})
	}
	measure("lookup", shards, (*coldSession).lookUpBlock)
	measure("commit", shards, (*coldSession).overwriteBlock) // as a follower applies it
	measure("both", shards, (*coldSession).lookUpBlock, (*coldSession).overwriteBlock)

	cachedFile := makeCapacityFileID(1, "cold", 0)
	overwriteCachedFile := func(s *coldSession, _ format.FileID, block uint64) { s.overwriteBlock(cachedFile, block) }
	measure("cached", shards[:1], overwriteCachedFile)
	var readers sync.WaitGroup
	var isDone atomic.Bool
	for range coldReaderCount {
		readers.Go(func() {
			for reader := (coldSession{B: b, shard: shards[0]}); !isDone.Load(); {
				reader.lookUpBlock(makeCapacityFileID(1, "cold", rand.N(fileCount)), rand.Uint64N(coldFileBlocks))
			}
		})
	}
	measure("cached-beside-readers", shards[:1], overwriteCachedFile)
	isDone.Store(true)
	readers.Wait()
}
