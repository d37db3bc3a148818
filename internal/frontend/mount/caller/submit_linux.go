package caller

// The mount does not negotiate asynchronous requests, so the thread in io_submit(2) sends those of each control block
// itself, as the equivalent synchronous call would.

import (
	"context"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"
)

// controlBlock is struct iocb on a little-endian machine.
type controlBlock struct {
	_                     uint64
	_, flags              uint32
	opcode, _             uint16
	descriptor            uint32
	buffer, count, offset uint64
	_, _                  uint64
}

// These map the opcode of a controlBlock to the call that has the same arguments.
var (
	submittedReads  = map[uint16]uint64{0: unix.SYS_PREAD64, 7: unix.SYS_PREADV}
	submittedWrites = map[uint16]uint64{1: unix.SYS_PWRITE64, 8: unix.SYS_PWRITEV}
)

// waitForCall is WaitForDataCall, but returns the request's own operation of an io_submit, if that is certain.
func (r DataRequest) waitForCall(ctx context.Context) (SystemCall, bool) {
	call, ok := WaitForDataCall(ctx, r.ThreadID)
	if !ok || call.Number != unix.SYS_IO_SUBMIT {
		return call, ok
	}
	operations := r.readOperations(call)
	if slices.ContainsFunc(operations, func(c SystemCall) bool { return c.hasAppendFlag(r.OpenFlags) }) {
		if len(operations) == 1 { // An append can have any offset.
			call = operations[0]
		}
		return call, true
	}
	ends := make([]uint64, len(operations))
	for index, operation := range operations {
		_, size := operation.ReadBuffers(r.ThreadID)
		ends[index] = operation.Arguments[3] + size
	}
	findOverlaps := func(start, end uint64) (indexes []int) {
		for index, operation := range operations {
			if operation.Arguments[3] < end && start < ends[index] {
				indexes = append(indexes, index)
			}
		}
		return indexes
	}
	// The second condition gives all requests of one operation the same result.
	if found := findOverlaps(r.Offset, r.Offset+uint64(r.Size)); len(found) == 1 && len(findOverlaps(operations[found[0]].Arguments[3], ends[found[0]])) == 1 {
		call = operations[found[0]]
	}
	return call, true
}

// readOperations returns the operations of an io_submit that can have the request's direction and file, or nil if any is unreadable.
func (r DataRequest) readOperations(submit SystemCall) (operations []SystemCall) {
	blockCount := submit.Arguments[1]
	if blockCount == 0 || blockCount > maxBufferCount {
		return nil
	}
	const blockSize = int(unsafe.Sizeof(controlBlock{}))
	var sources []unix.RemoteIovec
	for _, address := range readArray[uintptr](r.ThreadID, uintptr(submit.Arguments[2]), blockCount) {
		sources = append(sources, unix.RemoteIovec{Base: address, Len: blockSize})
	}
	blocks := make([]controlBlock, blockCount)
	if !ReadMemory(r.ThreadID, sources, unsafe.Slice((*byte)(unsafe.Pointer(&blocks[0])), len(blocks)*blockSize)) {
		return nil
	}
	submittedCalls, isOtherFile := submittedReads, map[uint32]bool{}
	if r.IsWrite {
		submittedCalls = submittedWrites
	}
	for _, block := range blocks {
		if _, isKnown := isOtherFile[block.descriptor]; !isKnown && blockCount > 1 {
			isOtherFile[block.descriptor] = r.isOtherFile(readDescriptorInfo(r.ThreadID, block.descriptor))
		}
		if number, ok := submittedCalls[block.opcode]; ok && !isOtherFile[block.descriptor] {
			arguments := [6]uint64{uint64(block.descriptor), block.buffer, block.count, block.offset, 0, uint64(block.flags)}
			operations = append(operations, SystemCall{Number: number, Arguments: arguments, IsSubmitted: true})
		}
	}
	return operations
}
