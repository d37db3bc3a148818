package mount

import (
	"context"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"
	"time"

	"github.com/blindfs/blindfs/internal/base/periodic"
)

// idleInterval is the time without requests after which a mount trims its caches and returns its free
// memory. It outlasts the chunks of read-ahead and the batches of write-back.
const idleInterval = 10 * time.Second

// minReleasedBytes is how much an idle mount allocates between two releases of memory. Background
// defragmentation allocates long after the last request.
const minReleasedBytes = 4 << 20

// The opcodes in linux/fuse.h of frequent requests that change nothing.
const (
	opcodeLookup   = 1
	opcodeGetAttr  = 3
	opcodeRead     = 15
	opcodeGetXAttr = 22
	opcodeReadDir  = 28
	opcodeAccess   = 34
)

// activityMonitor counts the requests that have been handled.
type activityMonitor struct {
	requestCount atomic.Uint64
}

func (m *activityMonitor) recordRequest(opcode uint32, target *node) {
	m.requestCount.Add(1)
	switch opcode {
	case opcodeLookup, opcodeGetAttr, opcodeRead, opcodeGetXAttr, opcodeReadDir, opcodeAccess:
	default:
		target.changes.recordLocalChange()
	}
}

// releaseMemoryWhenIdle runs until ctx ends. The Go runtime alone would take minutes to shrink the heap.
func (m *activityMonitor) releaseMemoryWhenIdle(ctx context.Context, trimCaches func()) {
	var previousCount, allocatedAtRelease uint64
	for range periodic.Ticks(ctx, idleInterval) {
		count := m.requestCount.Load()
		if count == previousCount && getAllocatedBytes() >= allocatedAtRelease+minReleasedBytes {
			trimCaches()
			runtime.GC() // A sync.Pool keeps its items through one collection.
			debug.FreeOSMemory()
			allocatedAtRelease = getAllocatedBytes()
		}
		previousCount = count
	}
}

// getAllocatedBytes returns the sum of all heap allocations since the process started.
func getAllocatedBytes() uint64 {
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}}
	metrics.Read(samples)
	return samples[0].Value.Uint64()
}
