// Package sdkextension has the calls of a volume that the front ends need for a faithful copy, and that the SDK
// does not export.
package sdkextension

import (
	"context"
	"io"
	"io/fs"
	"time"

	"github.com/blindfs/blindfs"
	"github.com/blindfs/blindfs/internal/client/sdkclient"
)

// Volume extends a blindfs.Volume. Each Replace method atomically takes path from any file but a directory, and
// does not follow a symbolic link there.
type Volume interface {
	// GetFile is Get, and describes the file that it has copied.
	GetFile(ctx context.Context, path string, writer io.Writer) (fs.FileInfo, error)
	// OpenByInfo is Open for the inode that Stat or a listing of this volume has described, even if it has been renamed
	// or removed since. path only names it in errors.
	OpenByInfo(ctx context.Context, path string, info fs.FileInfo) (*blindfs.File, error)
	// CopyIncomplete is content.Store.CopyIncomplete for the file at path, which Open refuses with blindfs.ErrDataMissing.
	CopyIncomplete(ctx context.Context, path string, writer io.Writer, offset, length int64) error
	ReplaceWithFile(ctx context.Context, path string, reader io.Reader, options blindfs.PutOptions) (int64, error)
	ReplaceWithLink(ctx context.Context, oldPath, path string) error
	ReplaceWithSymlink(ctx context.Context, linkTarget, path string) error
	// FindData returns the next run of stored blocks from offset on. The last run ends after the size of snapshot.
	FindData(snapshot *blindfs.Snapshot, offset int64) (start, end int64, err error)
	// OverwriteFile is WriteFile, but fails if path does not exist.
	OverwriteFile(ctx context.Context, path string, data []byte) error
	// CheckLocks fails with blindfs.ErrLockLost if the client has lost its locks on file.
	CheckLocks(file *blindfs.File) error
	// PutInheritingAttributes is Put. Unless inheritedPrefix is empty, the new file gets the extended attributes with
	// that prefix which the old one has when it is replaced.
	PutInheritingAttributes(ctx context.Context, path string, reader io.Reader, options blindfs.PutOptions, inheritedPrefix string) error
	// PutIfUnchanged is PutInheritingAttributes, but fails unless path has the generation of expected, or does not exist if that is nil.
	// It describes the new file as of before any other client could change it.
	PutIfUnchanged(ctx context.Context, path string, reader io.Reader, options blindfs.PutOptions, inheritedPrefix string, expected fs.FileInfo) (fs.FileInfo, error)
	// GetServiceTime is client.Volume.GetServiceTime.
	GetServiceTime(ctx context.Context) (time.Duration, error)
}

// ExtendVolume returns the extension of volume.
func ExtendVolume(volume *blindfs.Volume) Volume { return sdkclient.ExtendVolume(volume).(Volume) }
