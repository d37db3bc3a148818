package mount

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
)

// The kernel derives two requests from its own size of a file, which another mount can have changed: the
// write of RWF_APPEND, and a truncate after a failed asynchronous write. FUSE marks neither. This file
// keeps them from destroying other mounts' data (journal/stale-kernel-size.md).

// refusedWrite identifies a write that failed with EINTR.
type refusedWrite struct {
	offset   uint64
	size     int
	checksum uint32
}

func newRefusedWrite(offset uint64, data []byte) *refusedWrite {
	return &refusedWrite{offset, len(data), crc32.ChecksumIEEE(data)}
}

// hasMovedTo reports whether a write repeats w, which may be nil, at a higher offset.
func (w *refusedWrite) hasMovedTo(offset uint64, data []byte) bool {
	return w != nil && w.offset < offset && *w == *newRefusedWrite(w.offset, data)
}

// applyAmbiguousWrite applies a write at the kernel's size, which may or may not have RWF_APPEND, unless it
// would replace data. It then corrects the kernel's size and fails with EINTR. A retry tells which it is:
// only an append moves to the new size.
func (f *fileSystem) applyAmbiguousWrite(ctx context.Context, file *node, opened *openHandle, in *fuse.WriteIn, data []byte) error {
	offset := int64(in.Offset)
	for {
		if err := f.applyExtension(ctx, file, opened, data, offset); !errors.Is(err, errBelowSize) {
			return err
		}
		replaced := make([]byte, len(data))
		byteCount, err := opened.file.ReadAt(ctx, replaced, offset)
		if err != nil {
			return err
		}
		if byteCount == 0 {
			continue // The file has been truncated since.
		}
		if err := f.refreshKernelSize(ctx, file, in.Fh, in.Pid); err != nil {
			return err
		}
		if slices.Max(replaced) == 0 {
			return opened.file.Apply(ctx, client.NewWrite(data, offset)) // Another mount has written past this hole.
		}
		opened.refusedWrite.Store(newRefusedWrite(in.Offset, data))
		return errnoError(syscall.EINTR)
	}
}

// errBelowSize is the refusal of applyExtension.
var errBelowSize = errors.New("the offset is below the size of the file")

// applyExtension applies a write, unless the file is longer than offset. Under write-back, only the first
// extension of a batch is checked at once. The others are checked by the commit, which then fails as a whole.
func (f *fileSystem) applyExtension(ctx context.Context, file *node, opened *openHandle, data []byte, offset int64) error {
	if f.options.WriteBack && !opened.file.HasPendingExtension() {
		info, err := f.volume.Stat(ctx, file.id)
		if err != nil {
			return err
		}
		if info.Size > offset {
			return errBelowSize
		}
	}
	err := opened.file.Apply(ctx, client.NewExtension(data, offset))
	if !f.options.WriteBack && errors.Is(err, errcode.Conflict) { // Under write-back, this is an earlier batch's error.
		return errBelowSize
	}
	return err
}

// refreshKernelSize sets the kernel's size to that of the file, if that is larger.
func (f *fileSystem) refreshKernelSize(ctx context.Context, file *node, handleID uint64, threadID uint32) error {
	info, err := f.volume.Stat(ctx, file.id)
	if err != nil {
		return err
	}
	return f.raiseKernelSize(ctx, file, handleID, threadID, info.Size)
}

// raiseKernelSize makes the kernel's size at least size. The only notification that does so is one that
// stores data into the page cache.
func (f *fileSystem) raiseKernelSize(ctx context.Context, file *node, handleID uint64, threadID uint32, size int64) error {
	if !file.kernelSize.mayBeBelow(uint64(size)) {
		return nil
	}
	lastByte := make([]byte, 1)
	if _, err := f.handles.get(handleID).file.ReadAt(ctx, lastByte, size-1); err != nil {
		return err
	}
	// A cached page has zeros past the old size, which must be neither read nor written back.
	f.synchronizeFile(file, threadID)
	defer f.synchronizeFile(file, threadID)
	file.kernelSize.recordChange(threadID, uint64(size))
	if status := f.kernel.InodeNotifyStoreCache(file.nodeID, size-1, lastByte); !status.Ok() {
		return fmt.Errorf("raise the kernel's size to %d: %v", size, status)
	}
	return nil
}

// recordWrite precedes the reply to a request that changes contents. end is 0 unless it has written up to there.
func (n *node) recordWrite(threadID uint32, end uint64) {
	n.announcement.take(threadID)
	n.kernelSize.recordChange(threadID, end)
}

// isWriteRollback reports whether a truncate may be the kernel's reaction to a failed
// asynchronous write, and so must not be applied. A failed write leaves nothing to remove here, so it could
// only cut other mounts' data. One that would change the size is refused. The kernel ignores that error.
func (f *fileSystem) isWriteRollback(ctx context.Context, n *node, in *fuse.SetAttrIn, isAnnounced bool) (bool, error) {
	if _, hasHandle := in.GetFh(); !hasHandle || !n.kernelSize.mayEqual(in.Pid, in.Size) {
		return false, nil
	}
	call, _ := readSystemCall(in.Pid)
	if call.number == unix.SYS_FTRUNCATE || isAnnounced && call.number != unix.SYS_IO_SUBMIT {
		return false, nil
	}
	info, err := f.volume.Stat(ctx, n.id)
	if err == nil && uint64(info.Size) != in.Size {
		err = fmt.Errorf("refused a truncate to the kernel's stale size %d; the size is %d", in.Size, info.Size)
	}
	return true, err
}
