package disk

import (
	"errors"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// compactionCategory is what Pebble passes for the output of a compaction, and not for that of a flush.
	compactionCategory   vfs.DiskWriteCategory = "pebble-compaction"
	compactionRetryDelay                       = 2 * time.Second
)

// ErrCompactionLacksSpace ends one compaction, and is no failure of its database. Pebble removes the output and tries again.
var ErrCompactionLacksSpace = errors.New("the disk has no space for the output of a compaction")

// NewCompactionCancelingFS is NewSpaceRetryingFS, except that a compaction of Pebble does not wait. Its unfinished
// output would hold the space that the flush of deletions needs, and only those can shrink it.
func NewCompactionCancelingFS(fileSystem vfs.FS, waitForSpace func() bool) vfs.FS {
	return &compactionCancelingFS{FS: NewSpaceRetryingFS(fileSystem, waitForSpace), direct: fileSystem}
}

type compactionCancelingFS struct {
	vfs.FS
	direct      vfs.FS
	hasCanceled atomic.Bool
}

func (f *compactionCancelingFS) Unwrap() vfs.FS { return f.FS }

func (f *compactionCancelingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category != compactionCategory {
		return f.FS.Create(name, category)
	}
	if f.hasCanceled.Swap(false) { // Pebble has no delay of its own.
		time.Sleep(compactionRetryDelay)
	}
	file, err := f.direct.Create(name, category)
	if err != nil {
		return nil, f.convertError(err)
	}
	return compactionFile{file, f}, nil
}

func (f *compactionCancelingFS) convertError(err error) error {
	if !LacksSpace(err) {
		return err
	}
	f.hasCanceled.Store(true)
	return ErrCompactionLacksSpace
}

type compactionFile struct {
	vfs.File
	fs *compactionCancelingFS
}

func (f compactionFile) Write(data []byte) (int, error) {
	count, err := f.File.Write(data)
	return count, f.fs.convertError(err)
}

func (f compactionFile) Sync() error     { return f.fs.convertError(f.File.Sync()) }
func (f compactionFile) SyncData() error { return f.fs.convertError(f.File.SyncData()) }
