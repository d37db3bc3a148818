package main

import (
	"math"
	"os"
	"runtime/debug"
)

// Soft limits of the Go heap. Pebble's caches are part of it, because the build has no cgo.
const (
	metaMemoryLimit    = 6 << 30
	storageMemoryLimit = 1536 << 20
	mountMemoryLimit   = 768 << 20
	benchMemoryLimit   = 8 << 30
)

// defaultCacheBytes is what a server of either role takes without cache_bytes.
const defaultCacheBytes = 512 << 20

// maxHugeHeapSize bounds the runtime's tables for a heap that is still unused, which take 1 MiB per GiB.
const maxHugeHeapSize = min(16<<30, math.MaxInt/4)

// configureGarbageCollector trades memory for CPU time up to memoryLimit. The environment variables
// GOGC and GOMEMLIMIT take precedence.
func configureGarbageCollector(memoryLimit int64) {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(400)
	}
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(memoryLimit)
	}
}

// adviseHugeHeap follows configureGarbageCollector in a process that need not return memory when it is idle. It saves about a tenth
// of the CPU time, but the first use of each 2 MiB can wait for the kernel's compaction. A storage server, whose page cache is
// always full, gains too little for that (journal/bugs/heap2-huge-page-advice.md).
func adviseHugeHeap() { enableHugePages(int(min(debug.SetMemoryLimit(-1), maxHugeHeapSize))) }

// limitCacheBytes keeps the caches to 4/7 of memoryLimit. They take up to 1.3 times their budget, and near the limit the
// collector runs continuously (journal/bugs/heap1-cache-fills-memory-limit.md).
func limitCacheBytes(cacheBytes, memoryLimit int64) int64 { return min(cacheBytes, memoryLimit/7*4) }
