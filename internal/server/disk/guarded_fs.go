package disk

import (
	"errors"
	"io"
	"os"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// NewGuardedFS returns a file system that runs each operation under the guard of its path. A file keeps the guard
// that it was opened under. findGuard returns nil for a path that has none.
func NewGuardedFS(fileSystem vfs.FS, findGuard func(path string) *Guard) vfs.FS {
	return &guardedFS{fileSystem, findGuard}
}

type guardedFS struct {
	vfs.FS
	findGuard func(path string) *Guard
}

func queryPath[Result any](f *guardedFS, path string, query func(string) (Result, error)) (Result, error) {
	if guard := f.findGuard(path); guard != nil {
		return runGuarded(guard, func() (Result, error) { return query(path) })
	}
	return query(path)
}

func (f *guardedFS) changePath(path string, change func(string) error) error {
	_, err := queryPath(f, path, func(string) (struct{}, error) { return struct{}{}, change(path) })
	return err
}

func (f *guardedFS) openFile(path string, open func() (vfs.File, error)) (vfs.File, error) {
	guard := f.findGuard(path)
	if guard == nil {
		return open()
	}
	file, err := runGuarded(guard, open)
	if err != nil {
		return nil, err
	}
	return guardedFile{file, guard}, nil
}

func (f *guardedFS) Unwrap() vfs.FS { return f.FS }

func (f *guardedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return f.openFile(name, func() (vfs.File, error) { return f.FS.Create(name, category) })
}

func (f *guardedFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	return f.openFile(name, func() (vfs.File, error) { return f.FS.Open(name, options...) })
}

func (f *guardedFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return f.openFile(name, func() (vfs.File, error) { return f.FS.OpenReadWrite(name, category, options...) })
}

func (f *guardedFS) OpenDir(name string) (vfs.File, error) {
	return f.openFile(name, func() (vfs.File, error) { return f.FS.OpenDir(name) })
}

func (f *guardedFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return f.openFile(newName, func() (vfs.File, error) { return f.FS.ReuseForWrite(oldName, newName, category) })
}

func (f *guardedFS) Link(oldName, newName string) error {
	return f.changePath(newName, func(string) error { return f.FS.Link(oldName, newName) })
}

func (f *guardedFS) Rename(oldName, newName string) error {
	return f.changePath(newName, func(string) error { return f.FS.Rename(oldName, newName) })
}

func (f *guardedFS) MkdirAll(name string, mode os.FileMode) error {
	return f.changePath(name, func(string) error { return f.FS.MkdirAll(name, mode) })
}

func (f *guardedFS) Remove(name string) error               { return f.changePath(name, f.FS.Remove) }
func (f *guardedFS) RemoveAll(name string) error            { return f.changePath(name, f.FS.RemoveAll) }
func (f *guardedFS) List(name string) ([]string, error)     { return queryPath(f, name, f.FS.List) }
func (f *guardedFS) Stat(name string) (vfs.FileInfo, error) { return queryPath(f, name, f.FS.Stat) }

func (f *guardedFS) GetDiskUsage(name string) (vfs.DiskUsage, error) {
	return queryPath(f, name, f.FS.GetDiskUsage)
}

func (f *guardedFS) Lock(name string) (io.Closer, error) {
	guard := f.findGuard(name)
	lock, err := queryPath(f, name, f.FS.Lock)
	if guard == nil || err != nil {
		return lock, err
	}
	return guardedLock{lock, guard}, nil
}

type guardedLock struct {
	lock  io.Closer
	guard *Guard
}

func (l guardedLock) Close() error { return l.guard.runClose(l.lock.Close) }

type guardedFile struct {
	vfs.File
	guard *Guard
}

var guardBuffers = sync.Pool{New: func() any { return new([]byte) }}

// transferCopy calls transfer with a copy of data, because an abandoned call keeps its buffer.
func (f guardedFile) transferCopy(data []byte, isRead bool, transfer func([]byte) (int, error)) (int, error) {
	buffer := guardBuffers.Get().(*[]byte)
	*buffer = append((*buffer)[:0], data...)
	count, err := runGuarded(f.guard, func() (int, error) { return transfer(*buffer) })
	if !errors.Is(err, ErrAbandoned) {
		if isRead {
			copy(data, (*buffer)[:count])
		}
		guardBuffers.Put(buffer)
	}
	return count, err
}

func (f guardedFile) Read(data []byte) (int, error) { return f.transferCopy(data, true, f.File.Read) }

func (f guardedFile) Write(data []byte) (int, error) {
	return f.transferCopy(data, false, f.File.Write)
}

func (f guardedFile) ReadAt(data []byte, offset int64) (int, error) {
	if !f.guard.IsAbandoned() && ReadCached(f.File, data, offset) {
		return len(data), nil
	}
	return f.transferCopy(data, true, func(buffer []byte) (int, error) { return f.File.ReadAt(buffer, offset) })
}

func (f guardedFile) WriteAt(data []byte, offset int64) (int, error) {
	return f.transferCopy(data, false, func(buffer []byte) (int, error) { return f.File.WriteAt(buffer, offset) })
}

func (f guardedFile) Close() error                { return f.guard.runClose(f.File.Close) }
func (f guardedFile) Stat() (vfs.FileInfo, error) { return runGuarded(f.guard, f.File.Stat) }
func (f guardedFile) Sync() error                 { return f.guard.runOperation(f.File.Sync) }
func (f guardedFile) SyncData() error             { return f.guard.runOperation(f.File.SyncData) }

func (f guardedFile) SyncTo(length int64) (bool, error) {
	return runGuarded(f.guard, func() (bool, error) { return f.File.SyncTo(length) })
}

func (f guardedFile) Preallocate(offset, length int64) error {
	return f.guard.runOperation(func() error { return f.File.Preallocate(offset, length) })
}

func (f guardedFile) Prefetch(offset, length int64) error {
	return f.guard.runOperation(func() error { return f.File.Prefetch(offset, length) })
}

// Truncate sets the size of file. It fails with errors.ErrUnsupported unless that is a file of the operating system.
func Truncate(file vfs.File, size int64) error {
	switch file := file.(type) {
	case guardedFile:
		return file.guard.runOperation(func() error { return Truncate(file.File, size) })
	case interruptRetryingFile:
		return Truncate(file.File, size)
	case interface{ Truncate(int64) error }:
		return file.Truncate(size)
	}
	return errors.ErrUnsupported
}
