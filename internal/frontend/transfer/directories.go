package transfer

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
)

const (
	maxConcurrentDirectories = 16
	// maxUnrelatedEntries bounds the listing of a destination that has more entries than its source.
	maxUnrelatedEntries = 1024
)

type statFunction func(ctx context.Context, path string) (fs.FileInfo, error)

// describeCopy calls stat for the destination of entry, unless a listing has described that.
func (c *copier) describeCopy(ctx context.Context, entry item, stat statFunction) (fs.FileInfo, error) {
	if entry.listedCopy != nil {
		return entry.listedCopy, nil
	}
	return stat(ctx, entry.destination)
}

// startSubdirectory copies directory on another goroutine if a slot is free.
func (c *copier) startSubdirectory(ctx context.Context, directory item) error {
	if !c.directorySlots.TryAcquire(1) {
		return c.copyDirectory(ctx, directory, c.destination.Lstat)
	}
	c.tasks.Go(func() error {
		defer c.directorySlots.Release(1)
		return c.failures.recordUnlessFatal(ctx, c.copyDirectory(ctx, directory, c.destination.Lstat))
	})
	return nil
}

// prepareDestination makes the destination of directory a writable directory. It describes that if it existed before.
func (c *copier) prepareDestination(ctx context.Context, directory item, stat statFunction) (existing fs.FileInfo, err error) {
	if directory.listedCopy == nil {
		if err := c.destination.Mkdir(ctx, directory.destination, 0o700); !errors.Is(err, fs.ErrExist) {
			return nil, err
		}
	}
	if existing, err = c.describeCopy(ctx, directory, stat); err == nil && !existing.IsDir() {
		err = errcode.New(errcode.NotDirectory, "%s, which is the destination of directory %s", directory.destination, directory.source)
	} else if err == nil && existing.Mode()&0o700 != 0o700 {
		err = c.destination.Chmod(ctx, directory.destination, existing.Mode()|0o700)
	}
	return existing, err
}

// listCopies describes some or all entries of an existing destination in a volume, which saves a request for each.
func (c *copier) listCopies(ctx context.Context, existing fs.FileInfo, sourceEntryCount int) map[string]fs.FileInfo {
	if existing == nil || sourceEntryCount == 0 || c.destination != fileSystem(c.volume) {
		return nil
	}
	directory, err := c.volume.OpenByInfo(ctx, existing.Name(), existing)
	if err != nil {
		return nil
	}
	defer directory.Close()
	entries, _ := directory.ReadDir(sourceEntryCount + maxUnrelatedEntries) // The lookup of an entry reports any lasting error.
	copies := make(map[string]fs.FileInfo, len(entries))
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil {
			copies[entry.Name()] = info
		}
	}
	return copies
}

func (c *copier) copyDirectory(ctx context.Context, directory item, stat statFunction) error {
	existing, err := c.prepareDestination(ctx, directory, stat)
	if err != nil {
		return err
	}
	c.mutex.Lock()
	c.directories = append(c.directories, directory)
	c.mutex.Unlock()
	entries, err := c.source.ReadDir(ctx, directory.source)
	if err != nil {
		return err
	}
	checkName, copies := c.newNameCheck(directory.destination), c.listCopies(ctx, existing, len(entries))
	for _, entry := range entries {
		child := directory.getChild(entry.Name())
		if child.listedCopy = copies[entry.Name()]; c.isExcluded(child.source, entry.IsDir()) {
			continue
		}
		if err = checkName(entry.Name()); err != nil {
			err = fmt.Errorf("skipped %s: %w", child.source, err)
		} else if child.info, err = entry.Info(); err == nil {
			err = c.copyEntry(ctx, child)
		}
		if err := c.failures.recordUnlessFatal(ctx, err); err != nil {
			return err
		}
	}
	return nil
}

// finishDirectories comes last, because adding an entry changes a directory's time and needs write permission. It starts
// with the deepest, because a mode can forbid the search of a directory.
func (c *copier) finishDirectories(ctx context.Context) error {
	var levels [][]item
	for _, directory := range c.directories { // A parent precedes its children.
		if directory.depth == len(levels) {
			levels = append(levels, nil)
		}
		levels[directory.depth] = append(levels[directory.depth], directory)
	}
	for _, level := range slices.Backward(levels) {
		err := c.runPhase(ctx, func(ctx context.Context) error {
			for _, directory := range level {
				if err := c.startTask(ctx, 1, func() error { return c.finishDirectory(ctx, directory) }); err != nil {
					return err
				}
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (c *copier) finishDirectory(ctx context.Context, directory item) error {
	copied, err := c.destination.Stat(ctx, directory.destination)
	if err != nil {
		return err
	}
	mode := copied.Mode()&fs.ModeSetgid | c.getMode(directory.info)&(fs.ModePerm|fs.ModeSetgid|fs.ModeSticky) // An inherited setgid bit stays.
	if copied.Mode() == fs.ModeDir|mode && copied.ModTime().Equal(directory.info.ModTime()) && !c.KeepOwners && !c.KeepExtendedAttributes {
		return nil
	}
	return errors.Join(c.copyOptionalAttributes(ctx, directory, directory.destination),
		c.copyTime(ctx, directory, directory.destination), c.setMode(ctx, directory, directory.destination, mode))
}
