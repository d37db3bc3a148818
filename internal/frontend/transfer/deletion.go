package transfer

// Options.Delete removes an entry of the destination only if the whole copy has had no failure, the source's directory has
// not changed since before its listing, a lookup confirms that it lacks the name, and the entry is still as it was listed.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"

	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
)

// deletionSet is the entries of a directory's destination that its listing has lacked. The info of each describes the destination.
type deletionSet struct {
	directory item
	entries   []item
	// expanded has those of entries that are deleted, and what was below them before the copy of directory. err is that of its listing.
	expanded []item
	err      error
}

// listDestination describes all entries of a directory. A file whose contents are lost has an info too.
func (c *copier) listDestination(ctx context.Context, directory string) (map[string]fs.FileInfo, error) {
	entries, err := c.destination.ReadDir(ctx, directory)
	if err != nil {
		return nil, err
	}
	infos := make(map[string]fs.FileInfo, len(entries))
	for _, entry := range entries {
		if info, err := entry.Info(); info != nil {
			infos[entry.Name()] = info
		} else if !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	return infos, nil
}

func (c *copier) queueDeletions(ctx context.Context, directory item, entries []fs.DirEntry, copies map[string]fs.FileInfo) {
	set, isInSource, unlistedNames := deletionSet{directory: directory}, map[string]bool{}, map[string][]string{}
	for _, entry := range entries {
		if isInSource[entry.Name()] = true; copies[entry.Name()] == nil {
			folded := foldName(entry.Name())
			unlistedNames[folded] = append(unlistedNames[folded], entry.Name())
		}
	}
	for name, info := range copies {
		extra := directory.getChild(name)
		if extra.info = info; !isInSource[name] && !c.isExcluded(extra.source, info.IsDir()) && !c.hasAnyName(ctx, directory, unlistedNames[foldName(name)]) {
			if set.entries = append(set.entries, extra); set.err == nil {
				_, set.err = c.expandDeletion(ctx, extra, func(entry item) { set.expanded = append(set.expanded, entry) })
			}
		}
	}
	if len(set.entries) > 0 {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.deletions = append(c.deletions, set)
	}
}

// hasAnyName reports whether the destination of directory may find one of names, which it does not list. It then ignores
// case or normalization, and has the copy under another spelling.
func (c *copier) hasAnyName(ctx context.Context, directory item, names []string) bool {
	for _, name := range names {
		if _, err := c.destination.Lstat(ctx, JoinPath(directory.destination, name)); !errors.Is(err, fs.ErrNotExist) {
			return true
		}
	}
	return false
}

func isDirectoryUnchanged(earlier, later fs.FileInfo) bool {
	return vfs.IsDirectoryUnchanged(earlier, later) || isSameLocalContents(earlier, later) && newLocalVersion(earlier).key == newLocalVersion(later).key
}

// isSameLocalContents ignores the change time, which the removal of another hard link sets.
func isSameLocalContents(earlier, later fs.FileInfo) bool {
	return os.SameFile(earlier, later) && earlier.Size() == later.Size() && earlier.ModTime().Equal(later.ModTime())
}

// listDeletions returns every entry to delete, with the contents of directories. After a failure it returns none.
func (c *copier) listDeletions(ctx context.Context) (deleted []item, err error) {
	if len(c.deletions) > 0 && c.failures.getError() != nil {
		return nil, c.failures.recordUnlessFatal(ctx, errors.New("nothing is deleted, because of the failures above"))
	}
	addConfirmedSet := func(ctx context.Context, set deletionSet) error {
		if err := cmp.Or(set.err, c.confirmDeletions(ctx, set)); err != nil {
			return err
		}
		c.mutex.Lock()
		defer c.mutex.Unlock()
		deleted = append(deleted, set.expanded...)
		return nil
	}
	err = c.runPhase(ctx, func(ctx context.Context) error {
		for _, set := range c.deletions {
			if err := c.startTask(ctx, 1, func() error { return addConfirmedSet(ctx, set) }); err != nil {
				return err
			}
		}
		return nil
	})
	return deleted, err
}

func (c *copier) confirmDeletions(ctx context.Context, set deletionSet) error {
	current, err := c.source.Stat(ctx, set.directory.source)
	if err != nil {
		return err
	}
	isUnchanged := isDirectoryUnchanged(set.directory.info, current)
	// A local directory can change and keep its times. A volume's cannot.
	for index := 0; index < len(set.entries) && isUnchanged && c.source == fileSystem(localFileSystem{}); index++ {
		found, err := c.source.Lstat(ctx, set.entries[index].source)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		isUnchanged = err != nil || c.isSpelledDifferently(ctx, set.entries[index], found)
	}
	if !isUnchanged {
		return errcode.New(errcode.Conflict, "nothing is deleted in %s, because %s changed during the copy; repeat the command", set.directory.destination, set.directory.source)
	}
	return nil
}

// isSpelledDifferently reports whether a source that ignores case has found the name of entry without listing it.
func (c *copier) isSpelledDifferently(ctx context.Context, entry item, found fs.FileInfo) bool {
	listed, err := c.source.ReadDir(ctx, path.Dir(entry.source))
	for _, other := range listed {
		if other.Name() == found.Name() {
			return false
		}
	}
	return err == nil
}

// expandDeletion adds entry and what is below it, except for excluded entries and their directories.
func (c *copier) expandDeletion(ctx context.Context, entry item, addEntry func(item)) (isDeleted bool, err error) {
	if isDeleted = true; entry.info.IsDir() {
		children, err := c.listDestination(ctx, entry.destination)
		if err != nil {
			return false, err
		}
		for name, info := range children {
			child, isChildDeleted := entry.getChild(name), false
			if child.info = info; !c.isExcluded(child.source, info.IsDir()) {
				if isChildDeleted, err = c.expandDeletion(ctx, child, addEntry); err != nil {
					return false, err
				}
			}
			isDeleted = isDeleted && isChildDeleted
		}
	}
	if isDeleted {
		addEntry(entry)
	}
	return isDeleted, nil
}

func (c *copier) deleteExtraEntries(ctx context.Context) error {
	deleted, err := c.listDeletions(ctx)
	if err != nil {
		return err
	}
	for _, entry := range deleted {
		if mode := entry.info.Mode(); mode.IsDir() && mode&0o700 != 0o700 && c.destination != fileSystem(c.volume) {
			_ = os.Chmod(entry.destination, mode|0o700) // The removal of its entries reports a failure.
		}
	}
	return c.visitDeepestFirst(ctx, deleted, func(ctx context.Context, entry item) error {
		err := removeIfUnchanged(ctx, c.destination, entry.destination, entry.info)
		if err == nil {
			c.Progress.DeletedCount.Add(1)
		}
		return err
	})
}

// removeIfUnchanged removes a file that still has the contents of expected, or an empty directory. Only a volume does that atomically.
func removeIfUnchanged(ctx context.Context, side fileSystem, path string, expected fs.FileInfo) (err error) {
	switch volume, isVolume := side.(*vfs.Volume); {
	case isVolume && (expected.IsDir() || expected.Mode().IsRegular()):
		err = volume.RemoveIfUnchanged(ctx, path, vfs.Preconditions{path: expected})
	case isVolume: // A precondition would follow a symbolic link.
		err = volume.RemoveAllIfSame(ctx, path, expected)
	default:
		var current fs.FileInfo
		if current, err = os.Lstat(path); err == nil && !isSameLocalContents(expected, current) && (!current.IsDir() || !os.SameFile(expected, current)) {
			err = errcode.New(errcode.Conflict, "%s has changed", path)
		} else if err == nil {
			err = os.Remove(path)
		}
	}
	return explainKeptEntry(path, err)
}

func explainKeptEntry(path string, err error) error {
	if errors.Is(err, errcode.Conflict) || errors.Is(err, errcode.NotEmpty) {
		return fmt.Errorf("kept %s, which changed during the command: %w", path, err)
	}
	return err
}
