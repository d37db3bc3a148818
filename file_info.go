package blindfs

import (
	"io/fs"
	"time"

	"github.com/blindfs/blindfs/internal/client/vfs"
)

// Attributes is what the Sys method of an [fs.FileInfo] from this package points to.
type Attributes struct {
	// ID identifies the file within its volume. Hard links share it.
	ID                  [16]byte
	UID, GID, LinkCount uint32
	// Generation increases with every change of the contents, and not when they are rekeyed or defragmented.
	Generation uint64
	// BlockCount is the size that servers see, in blocks of 4 KiB and including holes.
	BlockCount uint64
	// StoredBlockCount leaves out holes. For a while it can include blocks that were truncated or replaced.
	StoredBlockCount       uint64
	AccessTime, ChangeTime time.Time
}

// SameFile is like [os.SameFile] for two files of one volume. It returns false for values of other packages.
func SameFile(first, second fs.FileInfo) bool {
	return vfs.SameFile(unwrapInfo(first), unwrapInfo(second))
}

// fileInfo gives the result of Sys its public type.
type fileInfo struct{ fs.FileInfo }

func (f *fileInfo) Sys() any       { return (*Attributes)(f.FileInfo.Sys().(*vfs.Attributes)) }
func (f *fileInfo) String() string { return fs.FormatFileInfo(f) }

func wrapInfo(info fs.FileInfo) fs.FileInfo {
	if info == nil {
		return nil
	}
	return &fileInfo{info}
}

// unwrapInfo returns nil and the values of other packages unchanged.
func unwrapInfo(info fs.FileInfo) fs.FileInfo {
	if wrapped, isWrapped := info.(*fileInfo); isWrapped {
		return wrapped.FileInfo
	}
	return info
}

type directoryEntry struct{ fs.DirEntry }

func (e directoryEntry) String() string { return fs.FormatDirEntry(e) }

func (e directoryEntry) Info() (fs.FileInfo, error) {
	info, err := e.DirEntry.Info()
	return wrapInfo(info), err
}

func wrapEntries(entries []fs.DirEntry) []fs.DirEntry {
	for index, entry := range entries {
		entries[index] = directoryEntry{entry}
	}
	return entries
}
