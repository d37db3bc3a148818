package disk

import (
	"strings"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// NewFailStopFS returns a file system for a Pebble database whose drive may fail without ending the process. Pebble
// panics if it cannot write its manifest or sync its directory. Such an error goes to fail instead, and Pebble sees
// success. From then on the manifest is not written and no file is removed, so the disk keeps the state of a crash at
// that moment. The caller must trust no flush that completes after fail was called.
func NewFailStopFS(fileSystem vfs.FS, fail func(error)) vfs.FS {
	return &failStopFS{FS: fileSystem, fail: fail}
}

type failStopFS struct {
	vfs.FS
	fail      func(error)
	hasFailed atomic.Bool
}

// runOperation skips operation after a failure. It always returns nil.
func (f *failStopFS) runOperation(operation func() error) error {
	if !f.hasFailed.Load() {
		if err := operation(); err != nil {
			f.fail(err)
			f.hasFailed.Store(true)
		}
	}
	return nil
}

func (f *failStopFS) Unwrap() vfs.FS { return f.FS }

func (f *failStopFS) Create(name string, category vfs.DiskWriteCategory) (file vfs.File, err error) {
	if !strings.Contains(f.PathBase(name), manifestName) {
		return f.FS.Create(name, category)
	}
	_ = f.runOperation(func() error { file, err = f.FS.Create(name, category); return err })
	if file == nil || err != nil {
		return vfs.NewMem().Create(manifestName, category)
	}
	return failStopFile{file, f}, nil
}

func (f *failStopFS) OpenDir(name string) (vfs.File, error) {
	directory, err := f.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return failStopFile{directory, f}, nil
}

func (f *failStopFS) Remove(name string) error {
	if f.hasFailed.Load() {
		return nil
	}
	return f.FS.Remove(name)
}

type failStopFile struct {
	vfs.File
	fs *failStopFS
}

func (f failStopFile) Write(data []byte) (int, error) {
	return len(data), f.fs.runOperation(func() error { _, err := f.File.Write(data); return err })
}

func (f failStopFile) Sync() error     { return f.fs.runOperation(f.File.Sync) }
func (f failStopFile) SyncData() error { return f.fs.runOperation(f.File.SyncData) }
