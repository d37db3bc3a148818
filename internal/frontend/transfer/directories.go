package transfer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"golang.org/x/sync/semaphore"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
)

const (
	maxConcurrentDirectories = 16
	// maxConcurrentVisits exceeds maxWeight, because a removal buffers nothing and takes several round trips.
	maxConcurrentVisits = 256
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

// startSubdirectory runs traverse on another goroutine if a slot is free.
func (c *copier) startSubdirectory(ctx context.Context, traverse func() error) error {
	if !c.directorySlots.TryAcquire(1) {
		return traverse()
	}
	c.tasks.Go(func() error {
		defer c.directorySlots.Release(1)
		return c.failures.recordUnlessFatal(ctx, traverse())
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

// listBothSides returns the entries of directory, and describes some or all of those of its existing destination.
func (c *copier) listBothSides(ctx context.Context, directory item, existing fs.FileInfo) (entries []fs.DirEntry, copies map[string]fs.FileInfo, err error) {
	if entries, err = c.source.ReadDir(ctx, directory.source); err != nil {
		return nil, nil, err
	}
	if !c.Delete || existing == nil {
		return entries, c.listCopies(ctx, existing, len(entries)), nil
	}
	if copies, err = c.listDestination(ctx, directory.destination); err != nil {
		return nil, nil, err
	}
	if c.queueDeletions(ctx, directory, entries, copies); c.destination != fileSystem(c.volume) {
		copies = nil
	}
	return entries, copies, nil
}

func (c *copier) copyDirectory(ctx context.Context, directory item, stat statFunction) error {
	existing, err := c.prepareDestination(ctx, directory, stat)
	if err != nil {
		return err
	}
	c.mutex.Lock()
	c.directories = append(c.directories, directory)
	c.mutex.Unlock()
	entries, copies, err := c.listBothSides(ctx, directory, existing)
	if err != nil {
		return err
	}
	checkName, collisions := c.newNameCheck(directory.destination), c.findCollisions(directory, entries)
	for _, entry := range entries {
		child := directory.getChild(entry.Name())
		if child.listedCopy = copies[entry.Name()]; c.isExcluded(child.source, entry.IsDir()) {
			continue
		}
		if err = cmp.Or(checkName(entry.Name()), collisions.CheckName(entry.Name())); err != nil {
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
	return c.visitDeepestFirst(ctx, c.directories, c.finishDirectory)
}

// visitDeepestFirst visits the entries of each depth concurrently.
func (c *copier) visitDeepestFirst(ctx context.Context, entries []item, visit func(context.Context, item) error) error {
	c.weight = semaphore.NewWeighted(maxConcurrentVisits)
	defer func() { c.weight = semaphore.NewWeighted(maxWeight) }()
	var levels [][]item
	for _, entry := range entries {
		for entry.depth >= len(levels) {
			levels = append(levels, nil)
		}
		levels[entry.depth] = append(levels[entry.depth], entry)
	}
	for _, level := range slices.Backward(levels) {
		err := c.runPhase(ctx, func(ctx context.Context) error {
			for _, entry := range level {
				if err := c.startTask(ctx, 1, func() error { return visit(ctx, entry) }); err != nil {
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
	mode := c.getDirectoryMode(directory, copied)
	if copied.Mode() == fs.ModeDir|mode && copied.ModTime().Equal(directory.info.ModTime()) && !c.KeepOwners && !c.KeepExtendedAttributes {
		return nil
	}
	return errors.Join(c.copyOptionalAttributes(ctx, directory, directory.destination),
		c.copyTime(ctx, directory, directory.destination), c.setMode(ctx, directory, directory.destination, mode))
}

// getDirectoryMode keeps a setgid bit that the copy has inherited.
func (c *copier) getDirectoryMode(directory item, copied fs.FileInfo) fs.FileMode {
	return copied.Mode()&fs.ModeSetgid | c.getMode(directory.info)&(fs.ModePerm|fs.ModeSetgid|fs.ModeSticky)
}
