package blindfs

import (
	"context"
	"io"
	"io/fs"

	"github.com/blindfs/blindfs/internal/client/vfs"
)

// File is an open file or directory. It stays usable when it is renamed or removed, unless the volume's
// trash is disabled and a client that has only read is paused for 10 s just after the open.
//
// Its methods implement the interfaces of package io, so they take no context. They use the one that
// the file was opened with, or the one given to [File.WithContext].
type File vfs.File

func (f *File) unwrap() *vfs.File { return (*vfs.File)(f) }

// Open opens a file or directory for reading.
func (v *Volume) Open(ctx context.Context, path string) (*File, error) {
	file, err := v.unwrap().Open(ctx, path)
	return (*File)(file), err
}

// Create opens a file for reading and writing. It truncates the file, or creates it with mode 0644.
func (v *Volume) Create(ctx context.Context, path string) (*File, error) {
	file, err := v.unwrap().Create(ctx, path)
	return (*File)(file), err
}

// OpenFile is like [os.OpenFile]. O_EXCL and O_APPEND are atomic across clients.
func (v *Volume) OpenFile(ctx context.Context, path string, flag int, permissions fs.FileMode) (*File, error) {
	file, err := v.unwrap().OpenFile(ctx, path, flag, permissions)
	return (*File)(file), err
}

// WithContext returns a view of f whose methods use ctx. The two share their offset and close together.
func (f *File) WithContext(ctx context.Context) *File {
	return (*File)(f.unwrap().WithContext(ctx))
}

// Name returns the path that f was opened with.
func (f *File) Name() string {
	return f.unwrap().Name()
}

// Stat describes the file as it is now.
func (f *File) Stat() (fs.FileInfo, error) {
	info, err := f.unwrap().Stat()
	return wrapInfo(info), err
}

// ReadAt implements [io.ReaderAt]. The bytes of one call come from one generation of the file.
func (f *File) ReadAt(buffer []byte, offset int64) (int, error) {
	return f.unwrap().ReadAt(buffer, offset)
}

// Read implements [io.Reader]. After io.EOF, a later call returns what has been appended since.
func (f *File) Read(buffer []byte) (int, error) {
	return f.unwrap().Read(buffer)
}

// WriteTo implements [io.WriterTo]. It copies one generation from the offset on, with read-ahead.
func (f *File) WriteTo(writer io.Writer) (int64, error) {
	return f.unwrap().WriteTo(writer)
}

// WriteAt implements [io.WriterAt]. It is atomic and fails on a file opened with O_APPEND.
func (f *File) WriteAt(data []byte, offset int64) (int, error) {
	return f.unwrap().WriteAt(data, offset)
}

// Write implements [io.Writer]. It writes atomically at the offset, or with O_APPEND at the end.
func (f *File) Write(data []byte) (int, error) {
	return f.unwrap().Write(data)
}

// WriteString is like Write.
func (f *File) WriteString(text string) (int, error) {
	return f.unwrap().WriteString(text)
}

// ReadFrom implements [io.ReaderFrom]. Each read of up to 4 MiB becomes one Write, where [io.Copy]
// would make a round trip per 32 KiB.
func (f *File) ReadFrom(reader io.Reader) (int64, error) {
	return f.unwrap().ReadFrom(reader)
}

// Sync commits nothing, because every write is durable when it returns. Like a write and Close, it fails if
// the client has learned of a recovery by force-rejoin that may have lost an earlier write through f.
func (f *File) Sync() error {
	return f.unwrap().Sync()
}

// Chmod is like [Volume.Chmod].
func (f *File) Chmod(mode fs.FileMode) error {
	return f.unwrap().Chmod(mode)
}

// Chown is like [Volume.Chown].
func (f *File) Chown(uid, gid int) error {
	return f.unwrap().Chown(uid, gid)
}

// Append adds data to the end of the file atomically, and returns the offset at which it starts.
// Concurrent appends never overlap or interleave. It does not need O_APPEND or move the offset of f.
func (f *File) Append(data []byte) (offset int64, err error) {
	return f.unwrap().Append(data)
}

// Truncate sets the length of the file. An extension reads as zeros and takes no space.
func (f *File) Truncate(size int64) error {
	return f.unwrap().Truncate(size)
}

// PunchHole replaces length bytes at offset with zeros, and keeps the size of the file. It frees all
// blocks in the range but the first and the last. It is atomic up to [MaxWriteSize] bytes.
func (f *File) PunchHole(offset, length int64) error {
	return f.unwrap().PunchHole(offset, length)
}

// Seek implements [io.Seeker]. It also restarts the listing of a directory.
func (f *File) Seek(offset int64, whence int) (int64, error) {
	return f.unwrap().Seek(offset, whence)
}

// Close releases the file and its locks. Every write is already durable.
func (f *File) Close() error {
	return f.unwrap().Close()
}

// ReadDir implements [fs.ReadDirFile]. The order of the entries is unspecified.
func (f *File) ReadDir(limit int) ([]fs.DirEntry, error) {
	entries, err := f.unwrap().ReadDir(limit)
	return wrapEntries(entries), err
}
