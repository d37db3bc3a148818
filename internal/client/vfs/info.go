package vfs

import (
	"io/fs"
	"path"
	"time"

	"github.com/blindfs/blindfs/internal/client/namespace"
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
	a, isFirstKnown := first.(*fileInfo)
	b, isSecondKnown := second.(*fileInfo)
	return isFirstKnown && isSecondKnown && a.info.ID == b.info.ID
}

// IsDirectoryUnchanged reports whether two results of one volume describe a directory with the same entries and attributes.
func IsDirectoryUnchanged(earlier, later fs.FileInfo) bool {
	return SameFile(earlier, later) && earlier.(*fileInfo).info.ChangeIndex == later.(*fileInfo).info.ChangeIndex
}

// IsFileUnchanged reports whether two results of one volume describe an inode with the same mode, owner and Windows attributes
// and, unless it is a directory, the same contents and modification time.
func IsFileUnchanged(earlier, later fs.FileInfo) bool {
	if !SameFile(earlier, later) {
		return false
	}
	a, b := earlier.(*fileInfo).info, later.(*fileInfo).info
	return a.Mode == b.Mode && a.UID == b.UID && a.GID == b.GID && a.DOSAttributes == b.DOSAttributes && a.BirthTime.Equal(b.BirthTime) &&
		(a.Mode.IsDir() || a.PlaintextGeneration == b.PlaintextGeneration && a.ModifyTime.Equal(b.ModifyTime))
}

// GetWindowsAttributes returns what CopyWindowsAttributes copies from a file that this package has described.
func GetWindowsAttributes(info fs.FileInfo) (birthTime time.Time, dosAttributes uint32) {
	return info.(*fileInfo).info.BirthTime, info.(*fileInfo).info.DOSAttributes
}

// GetLinkTarget returns the target of a symbolic link that this package has described, and "" for another type.
func GetLinkTarget(info fs.FileInfo) string { return info.(*fileInfo).info.Target }

type fileInfo struct {
	name string
	info namespace.Info
}

func newFileInfo(filePath string, info namespace.Info) fs.FileInfo {
	return &fileInfo{name: path.Base(filePath), info: info}
}

// directoryEntry differs from the result of fs.FileInfoToDirEntry in the error of Info.
type directoryEntry struct{ *fileInfo }

func (e directoryEntry) Type() fs.FileMode { return e.info.Mode.Type() }
func (e directoryEntry) String() string    { return fs.FormatDirEntry(e) }

func (e directoryEntry) Info() (fs.FileInfo, error) {
	if err := e.info.CheckContents(); err != nil {
		return e.fileInfo, &fs.PathError{Op: "lstat", Path: e.name, Err: err}
	}
	return e.fileInfo, nil
}

func (f *fileInfo) Name() string       { return f.name }
func (f *fileInfo) Size() int64        { return f.info.Size }
func (f *fileInfo) Mode() fs.FileMode  { return f.info.Mode }
func (f *fileInfo) ModTime() time.Time { return f.info.ModifyTime }
func (f *fileInfo) IsDir() bool        { return f.info.Mode.IsDir() }
func (f *fileInfo) String() string     { return fs.FormatFileInfo(f) }

func (f *fileInfo) Sys() any {
	return &Attributes{
		ID:               f.info.ID,
		UID:              f.info.UID,
		GID:              f.info.GID,
		LinkCount:        f.info.LinkCount,
		Generation:       f.info.PlaintextGeneration,
		BlockCount:       f.info.BlockCount,
		StoredBlockCount: f.info.StoredBlockCount,
		AccessTime:       f.info.AccessTime,
		ChangeTime:       f.info.ChangeTime,
	}
}
