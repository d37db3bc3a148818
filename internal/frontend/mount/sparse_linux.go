package mount

import (
	"context"
	"errors"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/blindfs/blindfs/internal/client/content"
	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/frontend/buffered"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

// Fallocate reserves no space in any mode, because every write goes to new blocks.
func (f *fileSystem) Fallocate(interrupt <-chan struct{}, in *fuse.FallocateIn) fuse.Status {
	return f.handle(interrupt, &in.InHeader, func(ctx context.Context, file *node) (err error) {
		var end uint64
		file.kernel.recordExclusiveLock()
		file.zeroingGeneration.Store(file.sizeGeneration.Load())
		file.kernel.takeAnnouncement(in.Pid)
		defer func() { f.finishExtension(file, end) }()
		if err := f.handles.get(in.Fh).file.Sync(ctx); err != nil {
			return err
		}
		volume := f.handles.get(in.Fh).file.RequireHistory(buffered.Origin{LockScope: newLockScope(file, in.Pid), ClearsSetID: in.Uid != 0})
		offset, length, mayExtend := int64(in.Offset), int64(in.Length), in.Mode&unix.FALLOC_FL_KEEP_SIZE == 0
		if mayExtend {
			defer f.volume.CountExtension(ctx, file.kernel.getMinimumSize(), in.Offset+in.Length)()
		}
		switch mode := in.Mode &^ unix.FALLOC_FL_KEEP_SIZE; {
		case mode == unix.FALLOC_FL_PUNCH_HOLE || mode == unix.FALLOC_FL_ZERO_RANGE:
			if err := f.volume.PrepareDiscard(ctx, file.id); err != nil {
				return err
			}
			err = volume.ZeroRange(ctx, file.id, offset, length, mayExtend)
			f.synchronizeFile(file) // The kernel would keep a partly zeroed page, whose baseline lacks the zeros.
			if err == nil {
				f.finishZeroing(file, zeroedRange{requestOrigin: newOrigin(in.Pid), start: in.Offset, end: in.Offset + in.Length})
			}
		case mode != 0:
			return errnoError(syscall.EOPNOTSUPP)
		case mayExtend:
			err = volume.Extend(ctx, file.id, offset+length)
		}
		if err == nil && mayExtend {
			end = in.Offset + in.Length
		}
		return err
	})
}

// Lseek is sent only for SEEK_DATA and SEEK_HOLE.
func (f *fileSystem) Lseek(interrupt <-chan struct{}, in *fuse.LseekIn, out *fuse.LseekOut) fuse.Status {
	return f.handle(interrupt, &in.InHeader, func(ctx context.Context, file *node) error {
		// Stores into a mapped hole are data too.
		f.synchronizeFile(file)
		if err := errors.Join(f.cache.stores.waitForFile(ctx, file.id), f.volume.WaitForCommit(ctx, file.id)); err != nil {
			return err
		}
		return seekFile(ctx, f.volume.Inodes, file.id, in, out)
	})
}

func seekFile(ctx context.Context, volume *vfs.Inodes, id format.FileID, in *fuse.LseekIn, out *fuse.LseekOut) error {
	target := content.SeekData
	if in.Whence == unix.SEEK_HOLE {
		target = content.SeekHole
	}
	offset, err := volume.Seek(ctx, id, int64(in.Offset), target)
	if errors.Is(err, errcode.NotFound) {
		return errnoError(syscall.ENXIO)
	}
	out.Offset = uint64(offset)
	return err
}
