package blindfs

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

// removalConcurrency is the number of unlinks that RemoveAll keeps in flight.
const removalConcurrency = 32

// Mkdir creates a directory.
func (v *Volume) Mkdir(ctx context.Context, path string, permissions fs.FileMode) (err error) {
	defer wrapPathError(ctx, "mkdir", path, &err)
	target, err := v.resolve(ctx, path, keepSymlink)
	if err != nil {
		return err
	}
	_, err = v.create(ctx, target, newInode(fs.ModeDir, permissions))
	return err
}

// MkdirAll creates a directory and its missing ancestors. It succeeds if the directory exists.
func (v *Volume) MkdirAll(ctx context.Context, path string, permissions fs.FileMode) error {
	if trimmed := strings.TrimRight(path, "/"); trimmed != "" {
		path = trimmed
	}
	err := v.Mkdir(ctx, path, permissions)
	if parentEnd := strings.LastIndexByte(path, '/'); errors.Is(err, fs.ErrNotExist) && parentEnd > 0 {
		if err := v.MkdirAll(ctx, path[:parentEnd], permissions); err != nil {
			return err
		}
		err = v.Mkdir(ctx, path, permissions)
	}
	if !errors.Is(err, fs.ErrExist) {
		return err
	}
	info, err := v.stat(ctx, "mkdir", path, followSymlink)
	if err == nil && !info.IsDir() {
		return &fs.PathError{Op: "mkdir", Path: path, Err: ErrNotDirectory}
	}
	return err
}

// ReadDir returns the entries of a directory, sorted by name. Their Info method makes no request.
// To list a large directory in bounded memory, use [File.ReadDir].
func (v *Volume) ReadDir(ctx context.Context, path string) ([]fs.DirEntry, error) {
	directory, err := v.Open(ctx, path)
	if err != nil {
		return nil, err
	}
	defer directory.Close()
	entries, err := directory.ReadDir(-1)
	slices.SortFunc(entries, func(a, b fs.DirEntry) int { return strings.Compare(a.Name(), b.Name()) })
	return entries, err
}

// directoryCursor is the position of a File in its directory.
type directoryCursor struct {
	buffered []namespace.Entry
	next     []byte
	isAtEnd  bool
}

// ReadDir implements [fs.ReadDirFile]. The order of the entries is unspecified.
func (f *File) ReadDir(limit int) (entries []fs.DirEntry, err error) {
	defer wrapPathError(f.ctx, "readdir", f.path, &err)
	if err := f.lockPosition(); err != nil {
		return nil, err
	}
	defer f.unlockPosition()
	if !f.mode.IsDir() {
		return nil, errcode.NotDirectory
	}
	for cursor := &f.cursor; limit <= 0 || len(entries) < limit; {
		switch {
		case len(cursor.buffered) > 0:
			entry := cursor.buffered[0]
			entries = append(entries, fs.FileInfoToDirEntry(newFileInfo(entry.Name, entry.Info)))
			cursor.buffered = cursor.buffered[1:]
		case !cursor.isAtEnd:
			page, next, err := f.tree.ReadDirectory(f.ctx, f.id, cursor.next)
			if err != nil {
				return entries, err
			}
			*cursor = directoryCursor{buffered: page, next: next, isAtEnd: next == nil}
		case limit > 0 && len(entries) == 0:
			return nil, io.EOF
		default:
			return entries, nil
		}
	}
	return entries, nil
}

// Remove removes a file or an empty directory. A file stays usable for clients that have it open.
func (v *Volume) Remove(ctx context.Context, path string) (err error) {
	defer wrapPathError(ctx, "remove", path, &err)
	return v.removePath(ctx, path)
}

func (v *Volume) removePath(ctx context.Context, path string) error {
	target, err := v.resolveExisting(ctx, path, keepSymlink)
	if err != nil {
		return err
	}
	if err := target.checkNamed(); err != nil {
		return err
	}
	if target.info.Mode.IsDir() {
		return v.tree.RemoveDirectory(ctx, target.parent, target.name)
	}
	return v.tree.Unlink(ctx, target.parent, target.name)
}

// RemoveAll removes path and everything below it, without following symbolic links. It succeeds if
// path does not exist. It is not atomic.
func (v *Volume) RemoveAll(ctx context.Context, path string) error {
	return v.RemoveAllIfSame(ctx, path, nil)
}

// RemoveAllIfSame is like RemoveAll, but fails with [ErrModified] if path is not the file that Lstat returned
// as expected. So it never empties a directory that has been moved to path since. A nil expected matches any file.
func (v *Volume) RemoveAllIfSame(ctx context.Context, path string, expected fs.FileInfo) (err error) {
	defer wrapPathError(ctx, "remove", path, &err)
	target, err := v.resolveExisting(ctx, path, keepSymlink)
	if err != nil {
		return ignoreMissing(err)
	}
	if err := target.checkNamed(); err != nil {
		return err
	}
	if known, isKnown := expected.(*fileInfo); expected != nil && (!isKnown || known.info.ID != target.info.ID) {
		return errcode.New(errcode.Conflict, "%q was replaced", path)
	}
	return v.removeTree(ctx, target.parent, namespace.Entry{Name: target.name, Info: target.info})
}

func (v *Volume) removeTree(ctx context.Context, parent format.FileID, root namespace.Entry) error {
	if !root.Info.Mode.IsDir() {
		return ignoreMissing(v.tree.Unlink(ctx, parent, root.Name))
	}
	for cursor := []byte(nil); ; {
		page, next, err := v.tree.ReadDirectory(ctx, root.Info.ID, cursor)
		if err != nil {
			return ignoreMissing(err)
		}
		if err := v.removeEntries(ctx, root.Info.ID, page); err != nil {
			return err
		}
		if cursor = next; cursor == nil {
			return ignoreMissing(v.tree.RemoveDirectory(ctx, parent, root.Name))
		}
	}
}

// removeEntries removes files in parallel and then directories one by one, which bounds concurrency.
func (v *Volume) removeEntries(ctx context.Context, parent format.FileID, entries []namespace.Entry) error {
	var unlinks errgroup.Group
	unlinks.SetLimit(removalConcurrency)
	for _, entry := range entries {
		if !entry.Info.Mode.IsDir() {
			unlinks.Go(func() error { return v.removeTree(ctx, parent, entry) })
		}
	}
	err := unlinks.Wait()
	for _, entry := range entries {
		if err == nil && entry.Info.Mode.IsDir() {
			err = v.removeTree(ctx, parent, entry)
		}
	}
	return err
}

func ignoreMissing(err error) error {
	if errors.Is(err, errcode.NotFound) || errors.Is(err, errcode.FileDeleted) {
		return nil
	}
	return err
}
