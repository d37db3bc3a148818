package mount

// An untraced request can be any part of its call, and its offset can be the kernel's size, as with RWF_APPEND. Serving it
// at that offset is right while no other client changes the file. So once another client has changed a file since its
// open, or since the handle's last lock, the untraced requests on that handle get ESTALE, and change nothing. A call that has
// transferred bytes returns their count.
//
// They also get ESTALE where the kernel may have sent a wrong offset: see ring_offsets_linux.go. For writes of the same mount, see writeOrder.

import (
	"context"
	"errors"
	"os"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/blindfs/blindfs/internal/client/content"
	"github.com/blindfs/blindfs/internal/frontend/mount/caller"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
)

// errUntraced is not EOPNOTSUPP, after which io_uring would repeat a read.
const errUntraced = errnoError(syscall.ESTALE)

// checkRead precedes a reply with data to a direct READ.
func (h *openHandle) checkRead(ctx context.Context, request caller.DataRequest, offsets *ringOffsets, hasForeignChange bool) error {
	if hasForeignChange || h.offsets.needsCheck(ctx, offsets, request.OpenFlags) {
		if call, isTraced := request.TraceCall(ctx); !isTraced && (hasForeignChange || !h.offsets.admitRequest(request, getRequestSource(request, call))) {
			return errUntraced
		}
	}
	return nil
}

// renewHandle follows the grant of a lock through opened, and makes its untraced requests accept the changes up to current.
// resetKernelSize takes the inode's lock, so every write whose offset is from an older size has ended by then.
func (f *fileSystem) renewHandle(ctx context.Context, file *node, opened *openHandle, current content.Info) error {
	hasForeignChange, err := f.volume.HasForeignChange(ctx, file.id, opened.baseGeneration.Load(), current)
	// After a failure of the reset, only untraced requests have to fail.
	if err == nil && (hasForeignChange || opened.hasOverwrittenCall.Load()) && f.resetKernelSize(ctx, file) == nil {
		opened.hasOverwrittenCall.Store(false)
		opened.baseGeneration.Store(current.GetPlaintextGeneration())
	}
	return err
}

// applyUntracedWrite commits at once, because a refusal must reach the write's caller.
func (f *fileSystem) applyUntracedWrite(ctx context.Context, file *node, opened *openHandle, in *fuse.WriteIn, call caller.DataCall, data []byte, mayBeAtEnd bool) error {
	if opened.hasOverwrittenCall.Load() {
		return errUntraced
	}
	// An append has the kernel's size as its offset, and only a read could use the offset that it fails to advance.
	request, isAppend := describeWrite(opened, in), mayBeAtEnd && in.Flags&syscall.O_APPEND != 0
	if (!isAppend || opened.isReadWrite) && opened.offsets.needsCheck(ctx, &f.ringOffsets, in.Flags) &&
		!opened.offsets.admitRequest(request, getRequestSource(request, call)) {
		return errUntraced
	}
	if !isAppend && in.Flags&unix.O_DIRECT != 0 && !f.ringOffsets.areAdvanced(ctx, in.Flags) && getRequestSource(request, call) != sourceNotRing &&
		!opened.offsets.admitDirectWrite(request, in.Offset+uint64(len(data)) > file.kernel.getMinimumSize()) {
		return errUntraced
	}
	if in.Flags&syscall.O_APPEND != 0 && f.mayBeFull(in.Size) { // A foreign append before the next request would tear the record.
		f.logger.Warn("refused an append that may need several requests, because its caller cannot be traced", "thread", in.Pid, "file", file.id, "size", in.Size)
		return errnoError(syscall.EMSGSIZE)
	}
	change := content.NewWrite(data, int64(in.Offset))
	if isAppend { // The kernel's size also omits this mount's write whose caller was killed.
		change = content.NewExtension(data, int64(in.Offset))
	}
	err := f.applyInOrder(ctx, file, in, len(data), callPart{mayBeLater: true, mayContinue: true}, func() error {
		return f.commitIfPrivate(ctx, opened, in, change, in.Offset+uint64(len(data)), opened.baseGeneration.Load())
	})
	if errors.Is(err, errOverwritten) {
		opened.hasOverwrittenCall.Store(true) // io_uring continues a short write in a new call.
		return errUntraced
	}
	return err
}

// mayBeFull reports whether the kernel can have ended a request of size bytes at its page limit, unless it has many buffers.
func (f *fileSystem) mayBeFull(size uint32) bool {
	const maxPartialPages = 8 // These are the partly used pages of four buffers.
	return int(size) > f.requestSize-maxPartialPages*os.Getpagesize()
}

// commitIfPrivate commits a change up to end, unless another client has changed the file since baseGeneration.
func (f *fileSystem) commitIfPrivate(ctx context.Context, opened *openHandle, in *fuse.WriteIn, change content.Change, end, baseGeneration uint64) error {
	if err := opened.file.Sync(ctx); err != nil {
		return err
	}
	defer f.volume.CountExtension(ctx, f.nodes.get(in.NodeId).kernel.getMinimumSize(), end)()
	err := opened.file.RequireHistory(f.describeWriter(in)).CommitIfPrivate(ctx, opened.fileID, content.Batch{change}, baseGeneration)
	if errors.Is(err, errcode.Conflict) {
		return errUntraced
	}
	return err
}
