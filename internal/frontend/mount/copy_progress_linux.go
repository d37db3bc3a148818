package mount

import (
	"context"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/blindfs/blindfs/internal/frontend/mount/caller"
)

// A program copies a file by calling copy_file_range until it returns 0. A call takes as long as an append, so a
// busy log always has more. The mount refuses such a copy, and the program continues with read and write
// (journal/growing-copies.md).

// maxOutpacedCalls is the number of consecutive outpaced calls after which the next one is refused.
const maxOutpacedCalls = 8

// copyProgress describes a copy, which is a run of calls that each read a handle from where the previous one ended.
type copyProgress struct {
	// end is where the last call ended.
	end       uint64
	hasCopied bool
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

// mayRefuseCall reports whether to refuse the next call if it is outpaced. Some programs fall back only at the first call.
func (p *copyProgress) mayRefuseCall() bool {
	return !p.hasCopied || p.outpacedCount >= maxOutpacedCalls
}

func (p *copyProgress) recordCall(byteCount int, isOutpaced bool) {
	p.end += uint64(byteCount)
	p.hasCopied = true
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
	call, ok := caller.ReadSystemCall(in.Pid)
	return ok && call.Number == unix.SYS_COPY_FILE_RANGE && call.Arguments[4] > in.Len
}

// isCopyToEnd reports whether a traced caller asks for more than the source holds.
func isCopyToEnd(ctx context.Context, source *node, in *fuse.CopyFileRangeIn) bool {
	call, ok := caller.WaitForSystemCall(ctx, in.Pid)
	return ok && call.Number == unix.SYS_COPY_FILE_RANGE && call.Arguments[4] > max(in.Len, max(source.kernel.getMinimumSize(), in.OffIn)-in.OffIn)
}
