package mount

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// sendfile and splice pass on references to cached pages without a lock, so a change of the file's size can make
// them return zeros. This file fills the page cache only for mappings (journal/kernel-inode.md).

// mapsTimeout ends a deadlock: reading a process's mappings can need a lock that its page fault holds.
const mapsTimeout = 5 * time.Second

// checkCachedRead fails with EINVAL, on which programs fall back to read(2), if a READ into the page cache is known
// not to be for a mapping.
func checkCachedRead(file *node, opened *openHandle, threadID uint32) error {
	// An open empties the page cache. If it has been filled since, the call may have copied some pages already, and
	// programs fall back only before the first byte.
	if opened.isMapped.Load() || file.pageReadTime.Load() > uint64(opened.openTime) {
		return nil
	}
	if call, ok := readSystemCall(threadID); ok {
		switch call.number {
		case unix.SYS_SENDFILE, unix.SYS_SPLICE, unix.SYS_COPY_FILE_RANGE:
			return errnoError(syscall.EINVAL)
		case unix.SYS_PTRACE, unix.SYS_PROCESS_VM_READV, unix.SYS_PROCESS_VM_WRITEV, unix.SYS_PREAD64, unix.SYS_PWRITE64:
			return nil // The mapping can be another process's. Debuggers use the last two on /proc/PID/mem.
		}
	}
	maps, isKnown := readMaps(threadID)
	if !isKnown {
		return nil
	}
	if !hasMapping(maps, getInodeNumber(file.id)) {
		return errnoError(syscall.EINVAL)
	}
	opened.isMapped.Store(true)
	return nil
}

// readMaps returns /proc/THREAD/maps. Unlike tracing, Yama allows that for the threads of the same user.
func readMaps(threadID uint32) (maps string, ok bool) {
	var contents []byte
	result := make(chan error, 1)
	go func() {
		var err error
		contents, err = os.ReadFile(fmt.Sprintf("/proc/%d/maps", threadID))
		result <- err
	}()
	select {
	case err := <-result:
		return string(contents), err == nil
	case <-time.After(mapsTimeout):
		return "", false
	}
}

// hasMapping reports whether maps can list the file with inodeNumber. It compares only the low 32 bits, because
// overlayfs changes the device and the high bits. A 32-bit kernel shows the XOR of both halves.
func hasMapping(maps string, inodeNumber uint64) bool {
	const inodeColumn = 4
	for line := range strings.Lines(maps) {
		fields := strings.Fields(line)
		if len(fields) <= inodeColumn {
			continue
		}
		listed, err := strconv.ParseUint(fields[inodeColumn], 10, 64)
		if err == nil && (uint32(listed) == uint32(inodeNumber) || uint32(listed) == uint32(inodeNumber^inodeNumber>>32)) {
			return true
		}
	}
	return false
}
