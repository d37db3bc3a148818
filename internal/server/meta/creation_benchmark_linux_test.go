package meta

import (
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/server/kv"
)

func measureCPUTime(t testing.TB) time.Duration {
	var usage syscall.Rusage
	require.NoError(t, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkApplyCreation prefetches and applies a backlog of creations as a replica does. locked-ns/op is the time for which
// it excludes the shard's other work. From -benchtime=1048576x on, the file audit evicts records.
func BenchmarkApplyCreation(b *testing.B) {
	const clientCount, entrySize, prefetchedEntryCount, backlogEntryCount = 2400, 64, 4, 256
	db, err := kv.Open(vfs.Default, b.TempDir(), kv.Options{})
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, db.Close()) })
	load := newCreationLoad(db.Store(1), clientCount)
	var lockedTime, cpuTime time.Duration
	b.ReportAllocs()
	b.ResetTimer()
	for _, count := range format.SplitRange(0, uint64(b.N), entrySize*backlogEntryCount) {
		b.StopTimer()
		var entries [][][]byte
		var lastFile format.FileID
		for _, size := range format.SplitRange(0, count, entrySize) {
			commands, file := load.encodeEntry(int(size))
			entries, lastFile = append(entries, commands), file
		}
		cpuTime -= measureCPUTime(b)
		b.StartTimer()
		var waits []func()
		for index, commands := range entries {
			for len(waits) < min(index+1+prefetchedEntryCount, len(entries)) {
				waits = append(waits, load.startPrefetch(entries[len(waits)]))
			}
			waits[index]()
			start := time.Now()
			load.applyEntry(commands)
			lockedTime += time.Since(start)
		}
		cpuTime += measureCPUTime(b)
		load.requireInode(b, lastFile)
	}
	b.ReportMetric(float64(lockedTime)/float64(b.N), "locked-ns/op")
	b.ReportMetric(float64(cpuTime)/float64(b.N), "cpu-ns/op")
}
