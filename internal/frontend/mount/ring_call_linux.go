package mount

import (
	"encoding/binary"
	"os"
	"runtime"
	"unsafe"

	"golang.org/x/sys/unix"
)

// submissionEntry is struct io_uring_sqe.
type submissionEntry struct {
	opcode, _       uint8
	_               uint16
	descriptor      uint32
	offset, address uint64
	count, _        uint32
	_               [4]uint64
}

// runRingEntries submits entry once for each of buffers, in one call. The results are in the order of completion.
func runRingEntries(entry submissionEntry, buffers ...[]byte) (results []int64, err error) {
	// These index the 32-bit fields of struct io_uring_params.
	const submissionTailField, submissionsField, completionTailField, completionsField = 11, 16, 21, 25
	const getEventsFlag, submissionEntriesOffset = 1, 0x10000000
	var parameters [30]uint32
	count := uintptr(len(buffers))
	ring, _, errno := unix.Syscall(unix.SYS_IO_URING_SETUP, count, uintptr(unsafe.Pointer(&parameters)), 0)
	if errno != 0 {
		return nil, os.NewSyscallError("io_uring_setup", errno)
	}
	defer unix.Close(int(ring))
	var mappings [2][]byte
	for index := range mappings {
		mapping, err := unix.Mmap(int(ring), int64(index)*submissionEntriesOffset, os.Getpagesize(), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
		if err != nil {
			return nil, err
		}
		defer unix.Munmap(mapping) //nolint:errcheck // It fails only for an invalid mapping.
		mappings[index] = mapping
	}
	var pinner runtime.Pinner
	defer pinner.Unpin()
	queues := mappings[0]
	for index, buffer := range buffers {
		pinner.Pin(&buffer[0])
		entry.address = uint64(uintptr(unsafe.Pointer(&buffer[0])))
		*(*submissionEntry)(unsafe.Pointer(&mappings[1][index*int(unsafe.Sizeof(entry))])) = entry
		binary.NativeEndian.PutUint32(queues[int(parameters[submissionsField])+4*index:], uint32(index))
	}
	binary.NativeEndian.PutUint32(queues[parameters[submissionTailField]:], uint32(count))
	// A pending signal fails the creation of a worker thread. After a few attempts, the kernel cancels the operation.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var allSignals, previousMask unix.Sigset_t
	for index := range allSignals.Val {
		allSignals.Val[index] = ^allSignals.Val[index]
	}
	if err := unix.PthreadSigmask(unix.SIG_BLOCK, &allSignals, &previousMask); err != nil {
		return nil, os.NewSyscallError("rt_sigprocmask", err)
	}
	defer unix.PthreadSigmask(unix.SIG_SETMASK, &previousMask, nil) //nolint:errcheck // It fails only for invalid arguments.
	for binary.NativeEndian.Uint32(queues[parameters[completionTailField]:]) < uint32(count) {
		if _, _, errno := unix.Syscall6(unix.SYS_IO_URING_ENTER, ring, count, count, getEventsFlag, 0, 0); errno != 0 && errno != unix.EINTR {
			return nil, errno
		}
	}
	for index := range uint32(count) {
		results = append(results, int64(int32(binary.NativeEndian.Uint32(queues[parameters[completionsField]+16*index+8:]))))
	}
	return results, nil
}
