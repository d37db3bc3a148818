package mount

import (
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// A program copies a file by calling copy_file_range until it returns 0. A call takes as long as an append, so a
// busy log always has more. This file ends such a copy at a size that the log had during it (journal/growing-copies.md).

// maxOutpacedCalls is the number of consecutive outpaced calls after which the next one returns 0.
const maxOutpacedCalls = 8

// copyProgress describes a copy, which is a run of calls that each read a handle from where the previous one ended.
type copyProgress struct {
	// end is where the last call ended.
	end uint64
	// outpacedCount is the number of consecutive calls, up to the last, for which isOutpaced held.
	outpacedCount int
	// isSizeRefreshed limits a copy to one refresh of the kernel's size, at which the kernel then ends it.
	isSizeRefreshed bool
}

// continueCopy returns previous, which may be nil, if a call at offset continues it, and otherwise a new copy.
func continueCopy(previous *copyProgress, offset uint64) copyProgress {
	if previous == nil || previous.end != offset {
		return copyProgress{end: offset}
	}
	return *previous
}

func (p *copyProgress) recordCall(byteCount int, isOutpaced bool) {
	p.end += uint64(byteCount)
	if p.outpacedCount++; !isOutpaced {
		p.outpacedCount = 0
	}
}

// isOutpaced reports whether the kernel has cut a call at the end of the source, which has grown since. It is false
// for a caller that asks for an exact byte count, or that cannot be traced.
func isOutpaced(source *node, in *fuse.CopyFileRangeIn) bool {
	if in.Len > copyChunkSize || source.kernel.getMinimumSize() <= in.OffIn+in.Len {
		return false
	}
	call, ok := readSystemCall(in.Pid)
	return ok && call.number == unix.SYS_COPY_FILE_RANGE && call.arguments[4] > in.Len
}
