package mount

import (
	"context"
	"errors"
	"fmt"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/blindfs/blindfs/internal/client/content"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
)

// The kernel derives two requests from its own size of a file, which another mount can have changed: the
// write of RWF_APPEND, and a truncate after a failed asynchronous write. FUSE marks neither. A request that may
// be one of them is applied only if that size is right. Otherwise the mount changes the kernel's size and fails
// with EINTR. The retry of any other request keeps its offset, and so is not ambiguous. A derived one moves to the
// new size, which a lease keeps right, and is checked again (journal/kernel-inode.md).

// capabilityAttribute is what the kernel asks the size of before a program's truncate, unless fallocate or
// copy_file_range has done so since the last stat. It does not ask before a truncate of its own.
const capabilityAttribute = "security.capability"

// capabilityRemoval is the kernel's removal of capabilityAttribute. If its thread is killed, no SETATTR follows.
type capabilityRemoval struct {
	threadID uint32
	time     time.Time
}

// anonymousRemovalLifetime limits a capabilityRemoval from outside the mount's PID namespace, where every thread has the ID 0.
const anonymousRemovalLifetime = 2 * time.Second

// precedesRequestOf reports whether the current SETATTR of a thread counts as a part of the same call as r.
func (r *capabilityRemoval) precedesRequestOf(threadID uint32) bool {
	return r.threadID == threadID && (threadID != 0 || time.Since(r.time) < anonymousRemovalLifetime)
}

// recordCapabilityQuery reports whether to claim that a file has capabilityAttribute. The kernel then removes it under
// the inode's lock, directly before the SETATTR, which marks a truncate exactly. No program sees the claim: for
// getxattr(2) the kernel always asks for the value next.
func (f *fileSystem) recordCapabilityQuery(header *fuse.InHeader, bufferSize int) bool {
	n := f.nodes.get(header.NodeId)
	if bufferSize > 0 {
		n.kernel.takeAnnouncement(header.Pid)
		return false
	}
	if f.cache.isTruncatingCachedFile(n, header.Pid) {
		n.kernel.recordAnnouncement(header.Pid)
		return true // RemoveXAttr calls prepareTruncate. Here the caller can still have to wait for the inode's lock.
	}
	f.cache.prepareTruncate(n, header.Pid)
	if call, _ := readSystemCall(header.Pid); call.number == unix.SYS_FTRUNCATE || call.number == unix.SYS_FALLOCATE || call.number == unix.SYS_COPY_FILE_RANGE {
		return false // These need no mark, and the claim would cost them requests.
	}
	n.kernel.recordAnnouncement(header.Pid)
	return true
}

// sizeDisplacement is added to a kernel's size that must change and cannot be lowered. It is prime, so that a
// program's next offset is unlikely to be the result.
const sizeDisplacement = 4099

// getOrigin returns the origin of a request whose system call began at an unknown time after the open.
func (h *openHandle) getOrigin(threadID uint32) requestOrigin {
	return requestOrigin{threadID, h.openTime}
}

// applyAmbiguousWrite applies a write at the kernel's size, which may or may not have RWF_APPEND.
func (f *fileSystem) applyAmbiguousWrite(ctx context.Context, file *node, opened *openHandle, in *fuse.WriteIn, data []byte, position *requestPosition) error {
	for {
		if err := f.applyExtension(ctx, file, opened, data, int64(in.Offset)); !errors.Is(err, errNotAtEnd) {
			return err
		}
		if position.previous != nil && f.hasWriteReturned(ctx, file, in.Offset) {
			position.previous = nil
		}
		if position.previous != nil {
			file.kernel.recordPossibleEnd(in.Offset)
		}
		f.acquireEndLease(ctx, file)
		fetchTime := advanceClock()
		size, err := f.refreshKernelSize(ctx, file, 0)
		if err != nil {
			return err
		}
		if size == in.Offset {
			continue // The file has changed again.
		}
		if size < in.Offset {
			err = f.lowerKernelSize(ctx, file, fetchTime, size, false) // displaceKernelSize covers a failure.
		}
		f.displaceKernelSize(file, in.Offset)
		isDisplaced := opened.displacedSize.Swap(in.Offset+sizeDisplacement) == in.Offset
		if err != nil && isDisplaced && !errors.Is(err, errOutdatedSize) {
			return err // An append would follow each displacement, and be retried forever.
		}
		return errnoError(syscall.EINTR)
	}
}

// hasWriteReturned reports whether the call of the last write, which ended at end, has certainly returned. The kernel
// raises its size only then.
func (f *fileSystem) hasWriteReturned(ctx context.Context, file *node, end uint64) bool {
	size, err := f.readKernelSize(ctx, file)
	return err == nil && size == end && file.kernel.isReachedOnlyByWrite(end)
}

// displaceKernelSize makes it certain that the kernel's size is not staleSize.
func (f *fileSystem) displaceKernelSize(file *node, staleSize uint64) {
	if origin := newOrigin(0); file.kernel.mayEqual(origin, staleSize) {
		f.raiseKernelSize(file, origin, staleSize+sizeDisplacement)
	}
}

// errNotAtEnd is the refusal of applyExtension.
var errNotAtEnd = errors.New("the offset is not the size of the file")

// applyExtension applies a write if offset is the size of the file. Write-back buffers it only with Options.AllowUntraced.
// Only the first extension of a batch is then checked against other clients at once. The commit checks it again, and then fails as a whole.
func (f *fileSystem) applyExtension(ctx context.Context, file *node, opened *openHandle, data []byte, offset int64) error {
	lease := file.endLease.Swap(nil)
	if lease != nil && f.volume.IsCommitted(file.id) {
		return extendUnderLease(ctx, opened, lease, data, offset)
	}
	releaseEndLease(lease)
	if f.options.WriteBack && f.options.AllowUntraced {
		size, isKnown := opened.file.GetPendingSize()
		if !isKnown {
			info, err := f.volume.Stat(ctx, file.id)
			if err != nil {
				return err
			}
			size = info.Size
		}
		if size != offset {
			return errNotAtEnd
		}
		return opened.file.Apply(ctx, content.NewExtension(data, offset))
	}
	if err := opened.file.Sync(ctx); err != nil {
		return err
	}
	defer f.volume.CountExtension(ctx, file.id, uint64(offset), uint64(offset)+uint64(len(data)))()
	err := f.volume.Commit(opened.file.WithWriteHistory(ctx), file.id, content.Batch{content.NewExtension(data, offset)})
	if errors.Is(err, errcode.Conflict) {
		return errNotAtEnd
	}
	return err
}

// isWriteRollback reports whether a truncate may be the kernel's reaction to a failed
// asynchronous write, and so must not be applied. A failed write leaves nothing to remove here, so it could
// only cut other mounts' data. One that would change the size is refused. The kernel ignores that error.
func (f *fileSystem) isWriteRollback(ctx context.Context, n *node, in *fuse.SetAttrIn, isAnnounced bool) (bool, error) {
	if handle, ok := in.GetFh(); !ok || !n.kernel.mayEqual(f.handles.get(handle).getOrigin(in.Pid), in.Size) {
		return false, nil
	}
	call, _ := waitForDataCall(ctx, in.Pid)
	if call.number == unix.SYS_FTRUNCATE || isAnnounced {
		return false, nil
	}
	origin := newOrigin(0)
	info, err := f.volume.Stat(ctx, n.id)
	if err != nil || uint64(info.Size) == in.Size {
		return true, err
	}
	if n.kernel.hasCachedPages.Load() {
		// A raise waits for writeback, which the kernel suspends during a truncate.
		return true, fmt.Errorf("refused a truncate to the kernel's stale size %d; the size is %d", in.Size, info.Size)
	}
	f.raiseKernelSize(n, origin, uint64(info.Size))
	f.displaceKernelSize(n, in.Size)
	f.finishWrite(n, 0, false)
	return true, errnoError(syscall.EINTR)
}
