package mount

import (
	"context"
	"errors"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/errcode"
	"github.com/blindfs/blindfs/internal/format"
)

const (
	// copyChunkSize is the most that one copy_file_range(2) copies.
	copyChunkSize       = 16 << 20
	maxConcurrentCopies = 8
)

func (f *fileSystem) openFile(id format.FileID, hold *client.Handle, flags, threadID uint32) fuse.OpenOut {
	file := f.volume.OpenFile(id, flags&(syscall.O_ACCMODE|syscall.O_TRUNC) != syscall.O_RDONLY)
	return fuse.OpenOut{Fh: f.handles.add(&openHandle{openerID: threadID, endOpen: func() {}, hold: hold, file: file}), OpenFlags: fuse.FOPEN_DIRECT_IO | fuse.FOPEN_PARALLEL_DIRECT_WRITES}
}

func (f *fileSystem) Open(interrupt <-chan struct{}, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	return f.handle(interrupt, &in.InHeader, func(ctx context.Context, file *node) (err error) {
		// go-fuse names the field open_flags Mode.
		if in.Mode&fuse.OPEN_KILL_SUIDGID != 0 {
			err = f.clearSetID(ctx, file)
		}
		if err != nil {
			return err
		}
		*out = f.openFile(file.id, f.volume.Open(file.id), in.Flags, in.Pid)
		if in.Flags&syscall.O_TRUNC != 0 {
			if err = f.handles.get(out.Fh).file.Apply(ctx, client.NewTruncate(0)); err != nil {
				f.Release(nil, &fuse.ReleaseIn{InHeader: in.InHeader, Fh: out.Fh})
				return err
			}
			f.handles.get(out.Fh).endOpen = file.kernelSize.beginTruncatingOpen(in.Pid)
			file.announcement.skipNext()
		}
		return err
	})
}

func (f *fileSystem) Create(interrupt <-chan struct{}, in *fuse.CreateIn, name string, out *fuse.CreateOut) fuse.Status {
	return f.handleEntry(interrupt, &in.InHeader, name, &out.EntryOut, func(ctx context.Context, parent *node) (client.Info, error) {
		for {
			info, err := f.volume.Create(ctx, parent.id, name, describeInode(parent, in.Caller, in.Mode))
			if errors.Is(err, errcode.Exists) && in.Flags&syscall.O_EXCL == 0 {
				if info, err = f.openExisting(ctx, parent, name, in); errors.Is(err, errcode.NotFound) {
					continue
				}
			}
			if err == nil {
				out.OpenOut = f.openFile(info.ID, f.volume.Open(info.ID), in.Flags, in.Pid)
			}
			return info, err
		}
	})
}

// openExisting serves O_CREAT for a name that another client created after the kernel's lookup.
//
// The kernel checks no permission on the reply to CREATE. Unless access is certain, the result is
// ESTALE, which makes it look the name up again. It does that only once, so this is the last resort.
func (f *fileSystem) openExisting(ctx context.Context, parent *node, name string, in *fuse.CreateIn) (client.Info, error) {
	info, err := f.volume.Lookup(ctx, parent.id, name)
	if err != nil {
		return info, err
	}
	isPermitted := in.Uid == 0 || in.Uid == info.UID && info.Mode&0o600 == 0o600
	if !info.Mode.IsRegular() || !isPermitted || info.Mode != removeSetID(info.Mode) {
		return info, errnoError(syscall.ESTALE)
	}
	if in.Flags&syscall.O_TRUNC != 0 {
		info.Size = 0
		err = f.volume.Truncate(ctx, info.ID, 0)
	}
	return info, err
}

func (f *fileSystem) Tmpfile(interrupt <-chan struct{}, in *fuse.CreateIn, out *fuse.CreateOut) fuse.Status {
	return f.handleEntry(interrupt, &in.InHeader, "", &out.EntryOut, func(ctx context.Context, parent *node) (client.Info, error) {
		info, hold, err := f.volume.CreateUnlinked(ctx, describeInode(parent, in.Caller, in.Mode))
		if err == nil {
			out.OpenOut = f.openFile(info.ID, hold, in.Flags, in.Pid)
		}
		return info, err
	})
}

func (f *fileSystem) Read(interrupt <-chan struct{}, in *fuse.ReadIn, buffer []byte) (result fuse.ReadResult, status fuse.Status) {
	status = f.handle(interrupt, &in.InHeader, func(ctx context.Context, file *node) error {
		byteCount, err := f.handles.get(in.Fh).file.ReadAt(ctx, buffer[:in.Size], int64(in.Offset))
		if err == nil {
			err = f.volume.CheckLocks(ctx, file.id)
		}
		if err == nil && in.ReadFlags&fuse.READ_LOCKOWNER == 0 && byteCount < int(in.Size) {
			// A short read into the page cache can lower the kernel's size.
			file.kernelSize.recordReport(requestOrigin{}, in.Offset+uint64(byteCount))
		}
		// go-fuse replaces the status of any reply that has a result, so an error would read as EOF.
		if err == nil {
			result = fuse.ReadResultData(buffer[:byteCount])
		}
		return err
	})
	return result, status
}

func (f *fileSystem) Write(interrupt <-chan struct{}, in *fuse.WriteIn, data []byte) (uint32, fuse.Status) {
	status := f.handle(interrupt, &in.InHeader, func(ctx context.Context, file *node) error {
		var end uint64
		defer func() { file.recordWrite(in.Pid, end) }()
		if in.WriteFlags&fuse.WRITE_KILL_SUIDGID != 0 {
			if err := f.clearSetID(ctx, file); err != nil {
				return err
			}
		}
		err := f.applyWrite(ctx, file, in, data)
		if err == nil && in.Flags&syscall.O_DSYNC != 0 { // O_SYNC includes the bit of O_DSYNC.
			err = f.handles.get(in.Fh).file.Sync(ctx)
		}
		if err == nil && in.WriteFlags&fuse.WRITE_CACHE == 0 {
			end = in.Offset + uint64(len(data))
		}
		return err
	})
	return uint32(len(data)), status
}

// CopyFileRange copies through this client. The kernel's fallback would commit every 64 KiB.
func (f *fileSystem) CopyFileRange(interrupt <-chan struct{}, in *fuse.CopyFileRangeIn) (copiedBytes uint32, status fuse.Status) {
	status = f.handle(interrupt, &in.InHeader, func(ctx context.Context, source *node) error {
		var end uint64
		destination := f.nodes.get(in.NodeIdOut)
		defer func() { destination.recordWrite(in.Pid, end) }()
		if err := f.copySlots.Acquire(ctx, 1); err != nil {
			return err
		}
		defer f.copySlots.Release(1)
		// The kernel ends a copy at its size of the source. One more byte shows whether that is stale.
		buffer := make([]byte, min(in.Len, copyChunkSize)+1)
		byteCount, err := f.handles.get(in.FhIn).file.ReadAt(ctx, buffer, int64(in.OffIn))
		if err == nil && byteCount == len(buffer) {
			if byteCount--; source.kernelSize.mayEqual(in.Pid, in.OffIn+uint64(byteCount)) {
				err = f.refreshKernelSize(ctx, source, in.FhIn, in.Pid)
			}
		}
		if err == nil {
			err = f.volume.CheckLocks(ctx, source.id)
		}
		ctx = client.WithLockScope(ctx, newLockScope(destination, in.Pid))
		if err == nil && in.Uid != 0 {
			err = f.clearSetID(ctx, destination)
		}
		if err != nil || byteCount == 0 {
			return err
		}
		if err = f.handles.get(in.FhOut).file.Apply(ctx, client.NewWrite(buffer[:byteCount], int64(in.OffOut))); err == nil {
			copiedBytes = uint32(byteCount)
			end = in.OffOut + uint64(byteCount)
		}
		return err
	})
	return copiedBytes, status
}

// Fsync answers ENOSYS if writes are durable anyway. The kernel then lets every fsync succeed by itself.
func (f *fileSystem) Fsync(interrupt <-chan struct{}, in *fuse.FsyncIn) fuse.Status {
	if !f.options.WriteBack {
		return fuse.ENOSYS
	}
	return f.handle(interrupt, &in.InHeader, func(ctx context.Context, file *node) error {
		if err := f.handles.get(in.Fh).file.Sync(ctx); err != nil {
			return err
		}
		return f.volume.Sync(ctx, file.id) // The descriptor may be read-only.
	})
}

// Flush follows each close(2), after the kernel has written back mapped pages.
func (f *fileSystem) Flush(interrupt <-chan struct{}, in *fuse.FlushIn) fuse.Status {
	defer f.releaseProcessLocks(in)
	if !f.options.WriteBack {
		return fuse.OK
	}
	return f.handle(interrupt, &in.InHeader, func(ctx context.Context, _ *node) error {
		return f.handles.get(in.Fh).file.Sync(ctx)
	})
}

func (f *fileSystem) Release(_ <-chan struct{}, in *fuse.ReleaseIn) {
	f.handles.get(in.Fh).endOpen()
	if err := f.handles.get(in.Fh).file.Close(); err != nil {
		f.logger.Error("buffered writes were lost", "error", err)
	}
	f.releaseHandleLocks(in)
	f.handles.release(in.Fh)
}
