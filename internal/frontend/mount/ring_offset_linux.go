package mount

// Some kernels do not advance a descriptor's offset after an io_uring call at offset -1, so the next such call would transfer the
// same range. The mount refuses it if it finds its entry in a submission queue (journal/bugs/ring2-current-offset.md).

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// maxRecentRanges bounds a transferHistory.
	maxRecentRanges = 8
	// submissionEntriesOffset is IORING_OFF_SQES.
	submissionEntriesOffset = 0x10000000
	// maxSubmissionEntriesSize is the size of the largest queue: 32768 entries of 128 bytes.
	maxSubmissionEntriesSize = 4 << 20
	// fixedFileFlag is IOSQE_FIXED_FILE.
	fixedFileFlag = 1
)

// These have the plain, vectored, fixed and vectored fixed opcodes of io_uring.
var (
	ringReadOpcodes  = []uint8{22, 1, 4, 60}
	ringWriteOpcodes = []uint8{23, 2, 5, 61}
)

// mayKeepRingOffset reports whether the kernel may not advance the offset. Without a measurement, its version decides.
func mayKeepRingOffset() bool {
	if isAdvanced := advancesRingOffset.Load(); isAdvanced != nil {
		return !*isAdvanced
	}
	return hasAffectedKernelVersion()
}

// hasAffectedKernelVersion reports whether the kernel is at least the oldest one that was seen not to advance the offset.
var hasAffectedKernelVersion = sync.OnceValue(func() bool {
	var name unix.Utsname
	var major, minor int
	_ = unix.Uname(&name) // It fails only for an invalid address.
	_, _ = fmt.Sscanf(unix.ByteSliceToString(name.Release[:]), "%d.%d", &major, &minor)
	return major > 7 || major == 7 && minor >= 3
})

// transferHistory has the ranges of the last direct requests on a handle. The zero value is ready for use.
type transferHistory struct {
	mutex  sync.Mutex
	ranges []offsetRange
}

func (h *transferHistory) recordTransfer(offset uint64, byteCount int) {
	if byteCount == 0 {
		return
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	transferred := offsetRange{offset, offset + uint64(byteCount)}
	if last := len(h.ranges) - 1; last >= 0 && h.ranges[last].start <= offset && offset <= h.ranges[last].end {
		h.ranges[last].end = max(h.ranges[last].end, transferred.end)
		return
	}
	h.ranges = append(slices.Delete(h.ranges, 0, max(len(h.ranges)+1-maxRecentRanges, 0)), transferred)
}

func (h *transferHistory) containsOffset(offset uint64) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return slices.ContainsFunc(h.ranges, func(r offsetRange) bool { return r.start <= offset && offset < r.end })
}

// checkRingOffset refuses a request of an io_uring call at offset -1 that starts in a range of history.
func (f *fileSystem) checkRingOffset(ctx context.Context, history *transferHistory, request directRequest) error {
	if !mayKeepRingOffset() || !history.containsOffset(request.offset) || classifyCaller(ctx, request) == synchronousCaller {
		return nil
	}
	if !isAtCurrentOffset(request, readSubmissionEntries(request.threadID)) {
		return nil
	}
	f.logger.Warn("refused an io_uring call at offset -1, because this kernel does not advance the descriptor's offset; pass explicit offsets",
		"thread", request.threadID, "inode", request.inodeNumber, "offset", request.offset)
	return errnoError(unix.EOPNOTSUPP)
}

// submissionEntry is struct io_uring_sqe.
type submissionEntry struct {
	opcode, entryFlags uint8
	_                  uint16
	descriptor         uint32
	offset, address    uint64
	count, callFlags   uint32
	_                  [4]uint64
}

// readSubmissionEntries returns the entries of the queues that a thread's process has mapped. A consumed entry
// stays until the program reuses its slot. The fdinfo of a ring omits those, and needs a lock that the submitter holds.
func readSubmissionEntries(threadID uint32) (entries []submissionEntry) {
	maps, _ := readMaps(threadID)
	for line := range strings.Lines(maps) {
		if !strings.HasSuffix(line, " anon_inode:[io_uring]\n") {
			continue
		}
		var region memoryRegion
		var offset uint64
		if _, err := fmt.Sscanf(line, "%x-%x %s %x", &region.start, &region.end, new(string), &offset); err == nil && offset == submissionEntriesOffset {
			size := min(region.end-region.start, maxSubmissionEntriesSize)
			entries = append(entries, readArray[submissionEntry](threadID, region.start, uint64(size/unsafe.Sizeof(submissionEntry{})))...)
		}
	}
	return entries
}

// isAtCurrentOffset reports whether an entry with offset -1 can have sent a request, and no entry with an explicit offset can.
func isAtCurrentOffset(request directRequest, entries []submissionEntry) bool {
	opcodes := ringReadOpcodes
	if request.isWrite {
		opcodes = ringWriteOpcodes
	}
	// These are sets of descriptors.
	explicit, current := map[uint32]bool{}, map[uint32]bool{}
	for _, entry := range entries {
		isFixed := entry.entryFlags&fixedFileFlag != 0 // The descriptor is then an index into a table of the ring.
		switch {
		case !slices.Contains(opcodes, entry.opcode):
		case entry.offset == request.offset && isFixed:
			return false
		case entry.offset == request.offset:
			explicit[entry.descriptor] = true
		case entry.offset == math.MaxUint64 && !isFixed && entry.callFlags&unix.RWF_APPEND == 0:
			current[entry.descriptor] = true
		}
	}
	for descriptor := range explicit {
		if _, ok := readFileOffset(request, descriptor); ok {
			return false
		}
	}
	for descriptor := range current {
		if offset, ok := readFileOffset(request, descriptor); ok && offset == request.offset {
			return true
		}
	}
	return false
}

// readFileOffset returns the offset of a descriptor of the request's thread, if it has the request's inode number.
func readFileOffset(request directRequest, descriptor uint32) (offset uint64, ok bool) {
	// An old entry's descriptor can now be a ring, whose fdinfo would wait for the submitter.
	var target [1]byte
	if _, err := unix.Readlink(fmt.Sprintf("/proc/%d/fd/%d", request.threadID, descriptor), target[:]); err != nil || target[0] != '/' {
		return 0, false
	}
	info := readDescriptorInfo(request.threadID, descriptor)
	_, err := fmt.Sscanf(info, "pos: %d", &offset)
	return offset, err == nil && strings.Contains(info, fmt.Sprintf("\nino:\t%d\n", request.inodeNumber))
}
