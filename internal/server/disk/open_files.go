package disk

import (
	"io/fs"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// TrackingFS records the files that Pebble opens. A closed database leaves its unused write-ahead log open, and
// after an I/O error also manifests and tables. These would keep a drive from being unmounted.
type TrackingFS struct {
	vfs.FS
	openFiles sync.Map // with keys of type *trackedFile
}

type trackedFile struct {
	vfs.File
	openFiles *sync.Map
}

func (f *trackedFile) Close() error {
	if _, isOpen := f.openFiles.LoadAndDelete(f); !isOpen {
		return fs.ErrClosed
	}
	return f.File.Close()
}

func (f *TrackingFS) trackFile(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	tracked := &trackedFile{file, &f.openFiles}
	f.openFiles.Store(tracked, nil)
	return tracked, nil
}

// Unwrap implements vfs.FS.
func (f *TrackingFS) Unwrap() vfs.FS { return f.FS }

// Create implements vfs.FS.
func (f *TrackingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return f.trackFile(f.FS.Create(name, category))
}

// Open implements vfs.FS.
func (f *TrackingFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	return f.trackFile(f.FS.Open(name, options...))
}

// OpenDir implements vfs.FS.
func (f *TrackingFS) OpenDir(name string) (vfs.File, error) { return f.trackFile(f.FS.OpenDir(name)) }

// CloseFiles closes the files that are still open. Nothing relies on their contents, so it ignores errors.
func (f *TrackingFS) CloseFiles() {
	for file := range f.openFiles.Range {
		_ = file.(*trackedFile).Close()
	}
}
