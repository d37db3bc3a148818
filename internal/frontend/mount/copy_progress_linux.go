package mount

import (
	"context"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// A program copies a file by calling copy_file_range until it returns 0. A call takes as long as an append, so a
// busy log always has more. The mount refuses such a copy, and the program continues with read and write
// (journal/growing-copies.md).

const (
	// maxOutpacedCalls is the number of consecutive outpaced calls after which the next one is refused.
	maxOutpacedCalls = 8
	// copyLeaseTimeout outlasts the recall of a crashed holder's lease.
	copyLeaseTimeout = 10 * time.Second
)

// copyProgress describes a copy, which is a run of calls that each read a handle from where the previous one ended.
type copyProgress struct {
	// end is where the last call ended.
	end       uint64
	hasCopied bool
	// outpacedCount is the number of consecutive calls, up to the last, for which isOutpaced held.
	outpacedCount int
	// isSizeRefreshed limits a copy to one refresh of the kernel's size, at which the kernel then ends it.
	isSizeRefreshed bool
	// chasingCount is the number of calls that have copied the last bytes of the source without a delay, since one found no bytes.
	chasingCount int
	endTime      time.Time
	// releaseTimer releases the lease that delays other clients' appends until the next call.
	releaseTimer *time.Timer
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

// recordEnd follows a call that began at startTime and has copied bytes. isShort is set if the source had no more.
func (p *copyProgress) recordEnd(startTime time.Time, isShort bool) {
	if isShort && startTime.Sub(p.endTime) < readerTimeout {
		p.chasingCount++
	}
	p.endTime = time.Now()
}

// delayRemoteAppends lets the copy of a padded source catch up: it holds a lease from one call until the end of the next.
func (f *fileSystem) delayRemoteAppends(ctx context.Context, source *node, p *copyProgress) (endCall func(), err error) {
	if timer := p.releaseTimer; timer != nil && timer.Stop() {
		p.releaseTimer, p.chasingCount = nil, 0
		return func() { timer.Reset(0) }, nil
	}
	if p.chasingCount < maxOutpacedCalls || !source.isPadded() {
		return func() {}, nil
	}
	ctx, cancel := context.WithTimeout(ctx, copyLeaseTimeout)
	defer cancel()
	pin, err := f.volume.PinLease(ctx, source.id)
	if p.chasingCount = 0; err != nil {
		return nil, errnoError(unix.EINVAL) // Below feature level 2, a busy file gets no lease.
	}
	return func() { p.releaseTimer = time.AfterFunc(readerTimeout, pin.Release) }, nil
}

// isOutpaced reports whether the kernel has cut a call at the end of the source, which has grown since. It is false
// for a caller that asks for an exact byte count, or that cannot be traced.
func isOutpaced(source *node, in *fuse.CopyFileRangeIn) bool {
	if in.Len > copyChunkSize || source.kernel.getMinimumSize() <= in.OffIn+in.Len || source.isPadded() {
		return false
	}
	call, ok := readSystemCall(in.Pid)
	return ok && call.number == unix.SYS_COPY_FILE_RANGE && call.arguments[4] > in.Len
}

// isCopyToEnd reports whether a traced caller asks for more than the source holds.
func isCopyToEnd(ctx context.Context, source *node, in *fuse.CopyFileRangeIn) bool {
	call, ok := waitForSystemCall(ctx, in.Pid)
	return ok && call.number == unix.SYS_COPY_FILE_RANGE && call.arguments[4] > max(in.Len, max(source.kernel.getMinimumSize(), in.OffIn)-in.OffIn)
}
