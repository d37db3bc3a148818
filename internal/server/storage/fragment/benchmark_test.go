//go:build unix

package fragment

import (
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/server/segmentlog"
)

func openBenchmarkStore(b *testing.B) *Store {
	return openStore(b, nil, func(options *Options) { *options = Options{FS: vfs.Default, Directory: b.TempDir()} })
}

func getProcessCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkSequentialPuts puts whole fragments, 16 at a time.
func BenchmarkSequentialPuts(b *testing.B) {
	s, data := openBenchmarkStore(b), generateBlocks(newRange(0, 0, format.FragmentBlocks))
	inFlight := make(semaphore, 16)
	b.SetBytes(int64(len(data)))
	b.ResetTimer()
	for id := range b.N {
		inFlight.acquire()
		s.Put(newRange(id, 0, format.FragmentBlocks), testOperation, data, false, func(err error) {
			if err != nil {
				b.Error(err)
			}
			inFlight.release()
		})
	}
	require.NoError(b, s.log.Sync())
}

// BenchmarkOverwrites offers a replica's share of 20,000 small writes per second to a 256 MiB file,
// with 80% of them in a fifth of its blocks. An operation reads a block and puts its new version. As
// in the change feed, the put is confirmed 0.1 s later and the old version is deleted 5 s later. It
// reaches a steady state with -benchtime 1000000x.
func BenchmarkOverwrites(b *testing.B) {
	const rate, fragmentCount, stepSize = 20_000, 256, 20
	const confirmDelay, deleteDelay = rate / 10, 5 * rate
	s, random := openBenchmarkStore(b), rand.New(rand.NewPCG(1, 1))
	var versions []Range // by block
	for id := range fragmentCount {
		mustPut(b, s, newRange(id, 0, format.FragmentBlocks))
		mustApply(b, s, Confirm, newRange(id, 0, format.FragmentBlocks))
		for index := range format.FragmentBlocks {
			versions = append(versions, newRange(id, index, 1))
		}
	}
	// The follower applies the changes, and so makes new versions readable, off the putting goroutine.
	type write struct {
		id, block int
	}
	var versionsLock sync.Mutex
	feed := make(chan write, b.N)
	var follower sync.WaitGroup
	follower.Go(func() {
		var writes []write
		var deletions []Change
		for w := range feed {
			if writes = append(writes, w); len(writes) < confirmDelay {
				continue
			}
			var changes []Change
			versionsLock.Lock()
			for _, w := range writes {
				r, old := newRange(w.id, 0, 1), versions[w.block]
				versions[w.block] = r
				changes = append(changes, Change{Kind: Confirm, Key: r.Key(), Blocks: r.Blocks()})
				deletions = append(deletions, Change{Kind: Delete, Key: old.Key(), Blocks: old.Blocks()})
			}
			versionsLock.Unlock()
			dueCount := max(len(deletions)-deleteDelay, 0)
			if missing, err := s.Apply(append(changes, deletions[:dueCount]...)); err != nil || len(missing) > 0 {
				b.Error(err, missing)
			}
			writes, deletions = writes[:0], deletions[dueCount:]
		}
	})

	latencies, block := make([]time.Duration, b.N), make([]byte, format.SealedBlockSize)
	var maxDiskBytes int64
	b.ReportAllocs()
	b.ResetTimer()
	start, startCPU, startSpace := time.Now(), getProcessCPUTime(b), s.getSpace()
	for index := range b.N {
		due := start.Add(time.Duration(index/stepSize*stepSize) * time.Second / rate)
		if index%stepSize == 0 {
			time.Sleep(time.Until(due))
			maxDiskBytes = max(maxDiskBytes, s.GetStats().DiskBytes)
		}
		w := write{id: fragmentCount + index, block: random.IntN(len(versions))}
		if random.IntN(4) > 0 {
			w.block -= w.block % 5
		}
		versionsLock.Lock()
		old := versions[w.block]
		versionsLock.Unlock()
		if err := s.Read(old, block); err != nil {
			b.Fatal(err)
		}
		s.Put(newRange(w.id, 0, 1), testOperation, block, false, func(err error) {
			if err != nil {
				b.Error(err)
			}
			latencies[index] = time.Since(due)
			feed <- w
		})
	}
	require.NoError(b, s.log.Sync())
	close(feed)
	follower.Wait()
	b.StopTimer()

	space := s.getSpace()
	slices.Sort(latencies)
	b.ReportMetric(float64((getProcessCPUTime(b)-startCPU).Microseconds())/float64(b.N), "cpu-µs/op")
	b.ReportMetric(float64(latencies[b.N/2].Microseconds()), "p50-µs")
	b.ReportMetric(float64(latencies[b.N*99/100].Microseconds()), "p99-µs")
	b.ReportMetric(float64(space.chargedBytes-startSpace.chargedBytes)/float64(space.putBytes-startSpace.putBytes), "write-amplification")
	b.ReportMetric(float64(maxDiskBytes>>20), "max-disk-MiB")
}

// BenchmarkIndexChanges measures the life of a fragment in the index alone: its put, confirmation, inspection and deletion.
func BenchmarkIndexChanges(b *testing.B) {
	const pageSize, pageCount = 4096, 32
	s := openStore(b, vfs.NewMem(), func(options *Options) { options.CacheBytes = DefaultCacheBytes })
	changes := make([]Change, pageSize)
	applyPage := func(kind ChangeKind, firstID int) {
		for index := range changes {
			r := newRange(firstID+index, 3, 2)
			changes[index] = Change{Kind: kind, Key: r.Key(), Blocks: r.Blocks()}
		}
		_, err := s.Apply(changes)
		require.NoError(b, err)
	}
	for firstID := 0; firstID < b.N; firstID += pageSize {
		for id := firstID; id < firstID+pageSize; id++ {
			p := s.newPut(newRange(id, 3, 2), testOperation, func(error) {})
			if err := s.admitPut(p, false, true); err != nil {
				b.Fatal(err)
			}
			p.finishRecord(segmentlog.Position{Segment: 100 + uint64(id/2000), Offset: uint32(id % 2000 * 8500)}, nil)
		}
		applyPage(Confirm, firstID)
		applyPage(Inspect, max(firstID-pageSize, 0))
		if firstID >= pageCount*pageSize {
			applyPage(Delete, firstID-pageCount*pageSize)
		}
	}
}
