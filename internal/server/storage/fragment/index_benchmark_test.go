//go:build unix

package fragment

import (
	"encoding/binary"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/server/segmentlog"
)

// generateKey returns the key of a fragment of a server with 128 groups, whose files have the given
// number of fragments, 16 to a window.
func generateKey(index, fragmentsPerFile int) Key {
	file, write := rand.NewPCG(1, uint64(index/fragmentsPerFile)), rand.NewPCG(2, uint64(index))
	key := Key{Volume: format.VolumeID(file.Uint64()%1000*0x9e3779b97f4a7c15 + 1), Window: uint64(index % fragmentsPerFile / 16)}
	for half := range 2 {
		binary.LittleEndian.PutUint64(key.File[8*half:], file.Uint64())
		binary.LittleEndian.PutUint64(key.WriteID[8*half:], write.Uint64())
	}
	key.Group = format.GetPlacementGroup(key.File, key.Window*format.FragmentBlocks, 128)
	return key
}

// BenchmarkLargeIndex fills the index, without blocks in the log, and then measures its size, a restart
// and lookups. Run it with a fixed count, such as -benchtime 30000000x.
func BenchmarkLargeIndex(b *testing.B) {
	b.Run("SmallFiles", func(b *testing.B) { benchmarkLargeIndex(b, 1) })
	b.Run("LargeFiles", func(b *testing.B) { benchmarkLargeIndex(b, 4096) })
}

func benchmarkLargeIndex(b *testing.B, fragmentsPerFile int) {
	directory := b.TempDir()
	configure := func(options *Options) { *options = Options{FS: vfs.Default, Directory: directory} }
	s := openStore(b, nil, configure)
	startCPU := getProcessCPUTime(b)
	for index := range b.N {
		// These are the positions of a 26 TB log. The segment counters omit them, so nothing is compacted.
		position := segmentlog.Position{Segment: 1 + rand.Uint64N(100_000), Offset: rand.Uint32N(256 << 20)}
		key, e := generateKey(index, fragmentsPerFile), entry{locations: []location{{position, NewBitmap(7, 1), NewBitmap(7, 1)}}}
		s.mutex.Lock()
		err := s.waitForCache()
		s.cache.setEntry(s.cache.addEntry(s.hashKey(key), &key, &entry{}), &e)
		group := s.counters.getGroup(key.Group)
		group.Add(GroupStats{FragmentCount: 1, LiveBytes: format.SealedBlockSize})
		group.isDirty = true
		s.mutex.Unlock()
		require.NoError(b, err)
	}
	require.NoError(b, s.Checkpoint())
	b.StopTimer()
	b.ReportMetric(float64((getProcessCPUTime(b)-startCPU).Microseconds())/float64(b.N), "cpu-µs/op")
	metrics := s.index.Metrics().Total()
	b.ReportMetric(float64(metrics.TablesSize)/float64(b.N), "index-B/op")
	b.ReportMetric(metrics.WriteAmp(), "index-write-amplification")
	require.NoError(b, s.Close())

	start := time.Now()
	s = openStore(b, nil, configure)
	b.ReportMetric(time.Since(start).Seconds()*1000, "restart-ms")
	for len(s.listStaleFilters()) > 0 {
		time.Sleep(time.Millisecond)
	}
	b.ReportMetric(time.Since(start).Seconds(), "filter-s")
	measureLookups := func(unit string, firstIndex int, isStored bool) {
		const lookupCount = 100_000
		start := getProcessCPUTime(b)
		for range lookupCount {
			info, err := s.GetInfo(generateKey(firstIndex+rand.IntN(b.N), fragmentsPerFile))
			if err != nil || info.Live.IsEmpty() == isStored {
				b.Fatal(info, err)
			}
		}
		b.ReportMetric(float64((getProcessCPUTime(b)-start).Microseconds())/lookupCount, unit)
	}
	measureLookups("hit-cpu-µs", 0, true)
	measureLookups("miss-cpu-µs", b.N, false)
	s.mutex.Lock()
	for _, filters := range s.filters {
		filters.current = nil
	}
	s.mutex.Unlock()
	measureLookups("unfiltered-miss-cpu-µs", 2*b.N, false)
	var memory runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&memory)
	b.ReportMetric(float64(memory.HeapAlloc>>20), "heap-MiB")
}
