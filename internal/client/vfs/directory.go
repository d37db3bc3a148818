package vfs

import (
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

// removalConcurrency is the number of files and directories that RemoveAll works on at once.
const removalConcurrency = 128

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

// MkdirAll creates a directory and its missing ancestors.
func (v *Volume) MkdirAll(ctx context.Context, path string, permissions fs.FileMode) (err error) {
	defer wrapPathError(ctx, "mkdir", path, &err)
	switch target, err := v.resolveOrCreate(ctx, path, followSymlink, new(newInode(fs.ModeDir, permissions))); {
	case err != nil:
		return err
	case !target.exists:
		return errcode.NotFound
	case !target.info.Mode.IsDir():
		return errcode.NotDirectory
	}
	return nil
}

// createDirectories creates each of names in the previous one, and returns an Info per name. It stops after a name
// that another client has created first.
func (v *Volume) createDirectories(ctx context.Context, parent namespace.Info, names []string, inode namespace.NewInode) (infos []namespace.Info, err error) {
	for isTaken := false; !isTaken && len(infos) < len(names); {
		name := names[len(infos)]
		child, err := v.create(ctx, location{parent: parent.ID, parentInfo: parent, name: name}, inode)
		if errors.Is(err, errcode.Exists) {
			if child, err = v.tree.Lookup(ctx, parent.ID, name); errors.Is(err, errcode.NotFound) {
				continue
			}
			isTaken = true
		}
		if err != nil {
			return infos, err
		}
		infos, parent = append(infos, child), child
	}
	return infos, nil
}

// ReadDir returns the entries of a directory, sorted by name.
func (v *Volume) ReadDir(ctx context.Context, path string) ([]fs.DirEntry, error) {
	directory, err := v.Open(ctx, path)
	if err != nil {
		return nil, err
	}
	defer directory.Close()
	return directory.readSortedEntries()
}

// ReadDirByInfo is like ReadDir, for a directory that Stat or a listing of this volume has described.
func (v *Volume) ReadDirByInfo(ctx context.Context, directory fs.FileInfo) ([]fs.DirEntry, error) {
	known, ok := directory.(*fileInfo)
	if !ok {
		return nil, errcode.New(errcode.InvalidArgument, "directory has type %T, expected a result of this package", directory)
	}
	if !known.IsDir() {
		return nil, &fs.PathError{Op: "readdir", Path: known.Name(), Err: errcode.NotDirectory}
	}
	opened, err := v.OpenByInfo(ctx, known.Name(), known)
	if err != nil {
		return nil, err
	}
	defer opened.Close()
	return opened.readSortedEntries()
}

func (f *File) readSortedEntries() ([]fs.DirEntry, error) {
	entries, err := f.ReadDir(-1)
	slices.SortFunc(entries, func(a, b fs.DirEntry) int { return strings.Compare(a.Name(), b.Name()) })
	return entries, err
}

// directoryCursor is the position of a File in its directory.
type directoryCursor struct {
	buffered []namespace.Entry
	next     []byte
	isAtEnd  bool
}

// ReadDir implements [fs.ReadDirFile].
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
			entries = append(entries, directoryEntry{&fileInfo{name: entry.Name, info: entry.Info}})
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

// Remove removes a file or an empty directory.
func (v *Volume) Remove(ctx context.Context, path string) (err error) {
	defer wrapPathError(ctx, "remove", path, &err)
	return v.removePath(ctx, path)
}

func (v *Volume) removePath(ctx context.Context, path string) error {
	v, target, err := v.resolveForChange(ctx, path)
	if err != nil || !target.exists {
		return cmp.Or(err, error(errcode.NotFound))
	}
	if err := target.checkNamed(); err != nil {
		return err
	}
	if target.info.Mode.IsDir() {
		return v.tree.RemoveDirectory(ctx, target.parent, target.name)
	}
	return v.tree.Unlink(ctx, target.parent, target.name)
}

// RemoveAll removes path and everything below it, without following symbolic links.
func (v *Volume) RemoveAll(ctx context.Context, path string) error {
	return v.RemoveAllIfSame(ctx, path, nil)
}

// RemoveAllIfSame is like RemoveAll, but fails with [errcode.Conflict] if path is not the file that Lstat returned as expected.
func (v *Volume) RemoveAllIfSame(ctx context.Context, path string, expected fs.FileInfo) (err error) {
	defer wrapPathError(ctx, "remove", path, &err)
	for {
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
		var ancestry namespace.Ancestry
		if expected != nil && !target.info.Mode.IsDir() {
			ancestry = ancestry.AppendEntry(target.parent, target.name, target.info.ID)
		}
		err = v.removeTree(ctx, semaphore.NewWeighted(removalConcurrency), ancestry, target.parent, namespace.Entry{Name: target.name, Info: target.info})
		if !errors.Is(err, errcode.Conflict) {
			return err
		} else if expected == nil {
			return nil // The tree has left path. Whatever is there now came later.
		}
	}
}

// removeTree fails with Conflict if root is a directory that has been moved, or an entry of ancestry has changed.
func (v *Volume) removeTree(ctx context.Context, slots *semaphore.Weighted, ancestry namespace.Ancestry, parent format.FileID, root namespace.Entry) error {
	if !root.Info.Mode.IsDir() {
		return ignoreMissing(v.tree.ChangeWithin(ctx, ancestry, func(conditional *client.Volume) error { return conditional.Unlink(ctx, parent, root.Name) }))
	}
	ancestry = ancestry.AppendEntry(parent, root.Name, root.Info.ID)
	for cursor := []byte(nil); ; {
		page, next, err := v.tree.ReadDirectory(ctx, root.Info.ID, cursor)
		if err != nil {
			return ignoreMissing(err)
		}
		if err := v.removeEntries(ctx, slots, ancestry, root.Info.ID, page); err != nil {
			return err
		}
		if cursor = next; cursor == nil {
			return ignoreMissing(v.tree.ChangeWithin(ctx, ancestry, func(conditional *client.Volume) error { return conditional.RemoveDirectory(ctx, parent, root.Name) }))
		}
	}
}

// removeEntries starts a goroutine for each entry that gets one of slots, and removes the others itself. Waiting for a
// slot could deadlock, because the ancestors hold theirs.
func (v *Volume) removeEntries(ctx context.Context, slots *semaphore.Weighted, ancestry namespace.Ancestry, parent format.FileID, entries []namespace.Entry) (err error) {
	removeEntry := func(entry namespace.Entry) error {
		err := v.removeTree(ctx, slots, ancestry, parent, entry)
		if errors.Is(err, errcode.Conflict) && entry.Info.Mode.IsDir() {
			return nil // The subdirectory has left the tree. If parent has too, the next removal in it fails.
		}
		return err
	}
	// A failure stops the loop but not the removals in progress, whose outcomes would be unknown.
	removals, untilFailure := errgroup.WithContext(context.Background())
	for _, entry := range entries {
		if slots.TryAcquire(1) {
			removals.Go(func() error {
				defer slots.Release(1)
				return removeEntry(entry)
			})
		} else {
			err = removeEntry(entry)
		}
		if err != nil || untilFailure.Err() != nil {
			break
		}
	}
	return cmp.Or(removals.Wait(), err)
}

func ignoreMissing(err error) error {
	if errors.Is(err, errcode.NotFound) || errors.Is(err, errcode.FileDeleted) {
		return nil
	}
	return err
}
