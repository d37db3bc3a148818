package vfs

import (
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"math"
	"os"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/content"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

// File is an open file or directory. It stays usable when it is renamed or removed.
//
// Its methods implement the interfaces of package io, so they take no context. They use the one that
// the file was opened with, or the one given to [File.WithContext].
type File struct {
	ctx context.Context
	// tree is openedTree, or is derived from it.
	tree *client.Volume
	*fileDescription
}

// fileDescription is the state that the views from WithContext share.
type fileDescription struct {
	// openedTree is a handle that requires history.
	openedTree *client.Volume
	handle     *namespace.Handle
	id         format.FileID
	mode       fs.FileMode
	path       string
	flag       int
	isClosed   atomic.Bool
	endReads   content.EndReads
	history    content.WriteHistory

	// positionLock guards offset and cursor. It is held across requests, so waiting honors the context.
	positionLock *semaphore.Weighted
	offset       int64
	cursor       directoryCursor

	// lockOwner is set by the first request for a lock. lockMutex orders those requests before Close.
	lockOwner atomic.Uint64
	lockMutex sync.RWMutex
}

// Open opens a file or directory for reading.
func (v *Volume) Open(ctx context.Context, path string) (*File, error) {
	return v.OpenFile(ctx, path, os.O_RDONLY, 0)
}

// Create opens a file for reading and writing.
func (v *Volume) Create(ctx context.Context, path string) (*File, error) {
	return v.OpenFile(ctx, path, os.O_RDWR|os.O_CREATE|os.O_TRUNC, defaultFileMode)
}

// OpenFile is like [os.OpenFile].
func (v *Volume) OpenFile(ctx context.Context, path string, flag int, permissions fs.FileMode) (_ *File, err error) {
	defer wrapPathError(ctx, "open", path, &err)
	if flag&os.O_TRUNC != 0 && !allowsWriting(flag) {
		return nil, errcode.New(errcode.InvalidArgument, "flag has O_TRUNC without O_WRONLY or O_RDWR")
	}
	// Until the file has a hold, only the silence of a session keeps it writable after a removal. A reader, which must
	// work without a commit, relies on the trash.
	if allowsWriting(flag) {
		if err := v.tree.EnsureSession(ctx); err != nil {
			return nil, err
		}
	}
	for {
		info, isCreated, err := v.findOrCreate(ctx, path, flag, permissions)
		if err != nil {
			return nil, err
		}
		opened, err := v.Inodes().OpenInode(ctx, info, path, flag)
		if err != nil || flag&os.O_TRUNC == 0 || isCreated {
			return opened, err
		}
		if err = opened.RequireName().tree.Truncate(ctx, info.ID, 0); err == nil {
			return opened, nil
		}
		if opened.handle.Close(); !errors.Is(err, content.ErrNameChanged) {
			return nil, err
		}
	}
}

// OpenByInfo is Open for the inode that Stat or a listing of this volume has described, even if it has been renamed
// or removed since. path only names it in errors.
func (v *Volume) OpenByInfo(ctx context.Context, path string, info fs.FileInfo) (_ *File, err error) {
	defer wrapPathError(ctx, "open", path, &err)
	return v.Inodes().OpenInode(ctx, info.(*fileInfo).info, path, os.O_RDONLY)
}

func (v *Volume) findOrCreate(ctx context.Context, path string, flag int, permissions fs.FileMode) (info namespace.Info, isCreated bool, err error) {
	if flag&os.O_CREATE == 0 {
		target, err := v.resolveExisting(ctx, path, followSymlink)
		return target.info, false, err
	}
	isExclusive, policy := flag&os.O_EXCL != 0, followSymlink
	if isExclusive {
		policy = keepSymlink
	}
	for {
		target, err := v.resolve(ctx, path, policy)
		if err != nil || target.exists && !isExclusive {
			return target.info, false, err
		}
		info, err := v.create(ctx, target, newInode(0, permissions))
		if isExclusive || !errors.Is(err, errcode.Exists) {
			return info, true, err
		}
		// Another client created the file after the lookup.
	}
}

func allowsWriting(flag int) bool { return flag&(os.O_WRONLY|os.O_RDWR) != 0 }

// WithContext returns a view of f whose methods use ctx.
func (f *File) WithContext(ctx context.Context) *File {
	return &File{ctx, f.tree, f.fileDescription}
}

// RequireName returns a view of f whose mutations fail with content.ErrNameChanged if a conditional removal or rename
// has taken the file from the path that it was opened with.
func (f *File) RequireName() *File {
	return &File{f.ctx, (&Volume{tree: f.tree}).requireName(f.path), f.fileDescription}
}

// Require returns a view of f with its checks, except those that added sets.
func (f *File) Require(added Checks) *File {
	return &File{f.ctx, f.tree.Require(added), f.fileDescription}
}

// IgnoreName undoes RequireName.
func (f *File) IgnoreName() *File { return &File{f.ctx, f.openedTree, f.fileDescription} }

// Name returns the path that f was opened with.
func (f *File) Name() string { return f.path }

// Stat describes the file as it is now.
func (f *File) Stat() (_ fs.FileInfo, err error) {
	defer wrapPathError(f.ctx, "stat", f.path, &err)
	if err := f.checkOpen(); err != nil {
		return nil, err
	}
	info, err := f.tree.Stat(f.ctx, f.id)
	if err != nil {
		return nil, err
	}
	return newFileInfo(f.path, info), nil
}

// ReadAt implements [io.ReaderAt].
func (f *File) ReadAt(buffer []byte, offset int64) (_ int, err error) {
	defer wrapPathError(f.ctx, "read", f.path, &err)
	if err := f.checkReadable(); err != nil {
		return 0, err
	}
	byteCount, err := f.readAt(buffer, offset)
	if err == nil && byteCount < len(buffer) {
		err = io.EOF
	}
	return byteCount, err
}

// Read implements [io.Reader].
func (f *File) Read(buffer []byte) (_ int, err error) {
	defer wrapPathError(f.ctx, "read", f.path, &err)
	if err := f.checkReadable(); err != nil {
		return 0, err
	}
	if err := f.lockPosition(); err != nil {
		return 0, err
	}
	defer f.unlockPosition()
	byteCount, err := f.readAt(buffer, f.offset)
	if err == nil {
		f.endReads.RecordRead(f.offset, len(buffer), byteCount)
	}
	f.offset += int64(byteCount)
	if err == nil && byteCount == 0 && len(buffer) > 0 {
		err = io.EOF
	}
	return byteCount, err
}

// WriteTo implements [io.WriterTo].
func (f *File) WriteTo(writer io.Writer) (_ int64, err error) {
	defer wrapPathError(f.ctx, "read", f.path, &err)
	if err := f.checkReadable(); err != nil {
		return 0, err
	}
	if err := f.lockPosition(); err != nil {
		return 0, err
	}
	defer f.unlockPosition()
	byteCount, err := pinAndCopy(f.ctx, f.tree, f.id, writer, f.offset)
	f.offset += byteCount
	return byteCount, err
}

// WriteAt implements [io.WriterAt].
func (f *File) WriteAt(data []byte, offset int64) (_ int, err error) {
	defer wrapPathError(f.ctx, "write", f.path, &err)
	if err := f.checkWritable(); err != nil {
		return 0, err
	}
	if f.flag&os.O_APPEND != 0 {
		return 0, errcode.New(errcode.InvalidArgument, "WriteAt on a file opened with O_APPEND")
	}
	if err := f.tree.WriteAt(f.ctx, f.id, data, offset); err != nil {
		return 0, err
	}
	return len(data), nil
}

// Write implements [io.Writer].
func (f *File) Write(data []byte) (_ int, err error) {
	defer wrapPathError(f.ctx, "write", f.path, &err)
	if err := f.checkWritable(); err != nil || len(data) == 0 {
		return 0, err
	}
	if err := f.lockPosition(); err != nil {
		return 0, err
	}
	defer f.unlockPosition()
	offset := f.offset
	if f.flag&os.O_APPEND != 0 {
		offset, err = f.tree.Append(f.ctx, f.id, data)
	} else {
		err = f.tree.WriteAt(f.ctx, f.id, data, offset)
	}
	if err != nil {
		return 0, err
	}
	f.offset = offset + int64(len(data))
	return len(data), nil
}

// WriteString is like Write.
func (f *File) WriteString(text string) (int, error) { return f.Write([]byte(text)) }

// ReadFrom implements [io.ReaderFrom].
func (f *File) ReadFrom(reader io.Reader) (int64, error) {
	return io.CopyBuffer(struct{ io.Writer }{f}, struct{ io.Reader }{reader}, make([]byte, content.ChunkSize))
}

// Sync commits nothing, because every write is durable when it returns.
func (f *File) Sync() (err error) {
	defer wrapPathError(f.ctx, "sync", f.path, &err)
	if err := f.checkOpen(); err != nil {
		return err
	}
	return f.tree.CheckWriteHistory(f.ctx, f.id, &f.history)
}

// Chmod is like [Volume.Chmod].
func (f *File) Chmod(mode fs.FileMode) error {
	return f.setAttributes("chmod", namespace.AttributeChange{Mode: &mode})
}

// Chown is like [Volume.Chown].
func (f *File) Chown(uid, gid int) error {
	change, err := newOwnerChange(uid, gid)
	if err != nil {
		return &fs.PathError{Op: "chown", Path: f.path, Err: err}
	}
	return f.setAttributes("chown", change)
}

func (f *File) setAttributes(operation string, change namespace.AttributeChange) (err error) {
	defer wrapPathError(f.ctx, operation, f.path, &err)
	if err := f.checkOpen(); err != nil {
		return err
	}
	_, err = f.tree.SetAttributes(f.ctx, f.id, change)
	return err
}

// Append adds data to the end of the file atomically, and returns the offset at which it starts.
func (f *File) Append(data []byte) (offset int64, err error) {
	defer wrapPathError(f.ctx, "append", f.path, &err)
	if err := f.checkWritable(); err != nil {
		return 0, err
	}
	return f.tree.Append(f.ctx, f.id, data)
}

// Truncate sets the length of the file.
func (f *File) Truncate(size int64) (err error) {
	defer wrapPathError(f.ctx, "truncate", f.path, &err)
	if err := f.checkWritable(); err != nil {
		return err
	}
	return f.tree.Truncate(f.ctx, f.id, size)
}

// Shrink truncates a file that is longer than size. It fails with [errcode.Conflict] if the file changes during the call.
func (f *File) Shrink(size int64) (err error) {
	defer wrapPathError(f.ctx, "truncate", f.path, &err)
	if err := f.checkWritable(); err != nil {
		return err
	}
	info, err := f.tree.StatContent(f.ctx, f.id)
	if err != nil || info.Size <= size {
		return err
	}
	return f.tree.CommitIfUnchanged(f.ctx, f.id, content.Batch{content.NewTruncate(size)}, info.GetPlaintextGeneration())
}

// PunchHole replaces length bytes at offset with zeros, and keeps the size of the file.
func (f *File) PunchHole(offset, length int64) (err error) {
	defer wrapPathError(f.ctx, "punch", f.path, &err)
	if err := f.checkWritable(); err != nil {
		return err
	}
	return f.tree.ZeroRange(f.ctx, f.id, offset, length, false)
}

// Seek implements [io.Seeker].
func (f *File) Seek(offset int64, whence int) (_ int64, err error) {
	defer wrapPathError(f.ctx, "seek", f.path, &err)
	if err := f.lockPosition(); err != nil {
		return 0, err
	}
	defer f.unlockPosition()
	var origin int64
	switch whence {
	case io.SeekStart:
	case io.SeekCurrent:
		origin = f.offset
	case io.SeekEnd:
		info, err := f.tree.Stat(f.ctx, f.id)
		if err != nil {
			return 0, err
		}
		origin = info.Size
	default:
		return 0, errcode.New(errcode.InvalidArgument, "whence is %d", whence)
	}
	if offset < -origin || offset > math.MaxInt64-origin {
		return 0, errcode.New(errcode.InvalidArgument, "offset %d from position %d is out of range", offset, origin)
	}
	f.offset, f.cursor = origin+offset, directoryCursor{}
	return f.offset, nil
}

// Close releases the file and its locks.
func (f *File) Close() (err error) {
	if f == nil { // as in package os, for a Close that is deferred before the error check
		return fs.ErrInvalid
	}
	defer wrapPathError(f.ctx, "close", f.path, &err)
	if f.isClosed.Swap(true) {
		return errcode.Closed
	}
	defer f.handle.Close()
	f.tree.PadEndReads(&f.endReads, func(ctx context.Context, buffer []byte, offset int64) {
		_, _ = f.tree.ReadAt(ctx, f.id, buffer, offset)
	})
	return cmp.Or(f.tree.CheckWriteHistory(f.ctx, f.id, &f.history), f.releaseLocks())
}

// readAt reads from one generation, and fails if the file's locks were lost meanwhile.
func (f *File) readAt(buffer []byte, offset int64) (int, error) {
	byteCount, err := f.tree.ReadAt(f.ctx, f.id, buffer, offset)
	if err != nil {
		return byteCount, err
	}
	if err := f.tree.CheckLocks(f.ctx, f.id); err != nil {
		return 0, err
	}
	return byteCount, nil
}

func (f *File) lockPosition() error {
	if err := f.checkOpen(); err != nil {
		return err
	}
	return f.positionLock.Acquire(f.ctx, 1)
}

func (f *File) unlockPosition() { f.positionLock.Release(1) }

func (f *File) checkOpen() error {
	if f.isClosed.Load() {
		return errcode.Closed
	}
	return f.ctx.Err()
}

func (f *File) checkReadable() error {
	if err := f.checkOpen(); err != nil {
		return err
	}
	if f.flag&os.O_WRONLY != 0 {
		return errcode.New(errcode.PermissionDenied, "file is not open for reading")
	}
	return checkRegular(f.mode)
}

func (f *File) checkWritable() error {
	if err := f.checkOpen(); err != nil {
		return err
	}
	if !allowsWriting(f.flag) {
		return errcode.New(errcode.PermissionDenied, "file is not open for writing")
	}
	return nil
}
