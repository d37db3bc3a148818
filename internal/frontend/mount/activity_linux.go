package mount

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"slices"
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

// trimDelay lets the kernel forget the pruned nodes, and the shards take the released leases.
const trimDelay = 2 * time.Second

// nodesPerPrune is the number of node IDs in one FUSE_NOTIFY_PRUNE.
const nodesPerPrune = 4096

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

// releaseMemoryWhenIdle runs for the lifetime of the mount. The Go runtime alone would take minutes to shrink the heap.
func (s *Server) releaseMemoryWhenIdle(buffers *bufferPool) {
	var previousCount, allocatedAtRelease uint64
	for range periodic.Ticks(s.lifetime, idleInterval) {
		count := s.activity.requestCount.Load()
		if count == previousCount && getAllocatedBytes() >= allocatedAtRelease+minReleasedBytes {
			for _, f := range s.tree.listFileSystems() {
				f.pruneNodes()
				f.volume.TrimCaches()
				f.prefetcher.ClearHistory()
				f.entries.Purge()
			}
			_ = periodic.Sleep(s.lifetime, trimDelay)
			buffers.releasePages()
			runtime.GC() // A sync.Pool keeps its items through one collection.
			debug.FreeOSMemory()
			allocatedAtRelease = getAllocatedBytes()
		}
		previousCount = count
	}
}

// pruneNodes asks the kernel to forget the inodes that no process uses. It revalidates each on every use, so they save
// nothing. Before FUSE 7.45 this fails, and the kernel forgets them only under memory pressure.
func (f *fileSystem) pruneNodes() {
	for nodeIDs := range slices.Chunk(f.nodes.listPrunableNodeIDs(), nodesPerPrune) {
		f.kernel.PruneNotify(nodeIDs)
	}
}

// getAllocatedBytes returns the sum of all heap allocations since the process started.
func getAllocatedBytes() uint64 {
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}}
	metrics.Read(samples)
	return samples[0].Value.Uint64()
}
