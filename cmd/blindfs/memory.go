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

// configureBusyHeap is configureGarbageCollector for a process that need not return memory to the system when it is idle.
func configureBusyHeap(memoryLimit int64) {
	configureGarbageCollector(memoryLimit)
	enableHugePages(int(min(memoryLimit, debug.SetMemoryLimit(-1), maxHugeHeapSize)))
}
