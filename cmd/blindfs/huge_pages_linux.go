//go:build !race

package main

import (
	"os"
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// enableHugePages lets the next size bytes of the heap use transparent huge pages, which saves page faults and misses of the TLB.
//
// Go has no such option, and the advice holds only for memory that is mapped already. So the heap first grows by one
// object that is never touched, and whose addresses it then reuses.
func enableHugePages(size int) {
	// In this mode, the untouched memory would count against the limit of the whole machine.
	if mode, _ := os.ReadFile("/proc/sys/vm/overcommit_memory"); string(mode) == "2\n" {
		return
	}
	// The runtime ends the process if the kernel refuses a mapping, as on a machine with little memory.
	probe, err := unix.Mmap(-1, 0, size+size/8, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANONYMOUS|unix.MAP_PRIVATE)
	if err != nil || unix.Munmap(probe) != nil {
		return
	}
	_ = unix.Madvise(make([]byte, size), unix.MADV_HUGEPAGE) // It fails on a kernel without huge pages.
	debug.FreeOSMemory()
}
