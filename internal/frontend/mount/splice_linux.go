package mount

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/blindfs/blindfs/internal/frontend/mount/caller"
)

// sendfile and splice pass on references to cached pages without a lock, so a change of the file's size can make
// them return zeros. The page cache of a busy file is therefore filled only for mappings (journal/kernel-inode.md).

const (
	// mapsTimeout ends a deadlock: reading a process's mappings can need a lock that its page fault holds.
	mapsTimeout = 5 * time.Second
	// A file is busy if the mount has seen its size change twice within the last busyPeriod.
	busyPeriod = 5 * time.Second
)

// changeHistory has the times at which the mount has seen the last two changes of a file's size.
type changeHistory struct {
	mutex   sync.Mutex
	size    uint64
	hasSize bool
	times   [2]time.Time
}

func (h *changeHistory) recordSize(size uint64) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.hasSize && h.size != size {
		h.times = [2]time.Time{h.times[1], time.Now()}
	}
	h.size, h.hasSize = size, true
}

func (h *changeHistory) isBusy() bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return time.Since(h.times[0]) < busyPeriod
}

// checkCachedRead reports whether a READ into the page cache is known not to be for a mapping. For a busy file
// or a log it then fails with EINVAL, on which programs fall back to read(2).
func (f *fileSystem) checkCachedRead(file *node, opened *openHandle, threadID uint32) (isSplice bool, err error) {
	if mayBeForMapping(opened, threadID) {
		return false, nil
	}
	// An open of such a file empties the page cache. If it has been filled since, the call may have copied some pages already, and
	// programs fall back only before the first byte.
	if file.pageReadTime.Load() < uint64(opened.openTime) && f.refusesSplice(file, opened) {
		return true, errnoError(syscall.EINVAL)
	}
	return true, nil
}

// refusesSplice reports whether a file is busy, or has an appender other than opened.
func (f *fileSystem) refusesSplice(file *node, opened *openHandle) bool {
	return file.seenChanges.isBusy() || f.handles.hasAppender(file.id, opened)
}

func mayBeForMapping(opened *openHandle, threadID uint32) bool {
	if opened.isMapped.Load() {
		return true
	}
	if call, ok := caller.ReadSystemCall(threadID); ok {
		switch call.Number {
		case unix.SYS_SENDFILE, unix.SYS_SPLICE, unix.SYS_COPY_FILE_RANGE:
			return false
		case unix.SYS_PTRACE, unix.SYS_PROCESS_VM_READV, unix.SYS_PROCESS_VM_WRITEV, unix.SYS_PREAD64, unix.SYS_PWRITE64:
			return true // The mapping can be another process's. Debuggers use the last two on /proc/PID/mem.
		}
	}
	return !opened.inspectMappings(threadID) || opened.isMapped.Load()
}

// inspectMappings sets isMapped and mayStore from the mappings of a READ's caller, and reports whether it could read them.
func (h *openHandle) inspectMappings(threadID uint32) (isKnown bool) {
	maps, isKnown := readMaps(threadID)
	isMapped, mayStore := false, !isKnown
	for line := range strings.Lines(maps) {
		if hasMapping(line, getInodeNumber(h.fileID)) {
			isMapped, mayStore = true, mayStore || isWritableSharedMapping(line)
		}
	}
	h.mayStore.CompareAndSwap(false, mayStore && h.isReadWrite)
	h.isMapped.CompareAndSwap(false, isMapped)
	return isKnown
}

func isWritableSharedMapping(mapsLine string) bool {
	_, permissions, _ := strings.Cut(mapsLine, " ")
	return len(permissions) > 3 && permissions[1] == 'w' && permissions[3] == 's'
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
