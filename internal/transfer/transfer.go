// Package transfer copies files and directory trees between the local disk and a volume.
//
// A copy keeps permissions, modification times, symbolic links, hard links and holes, but neither
// owners nor a file's setuid and setgid bits. Each file appears at its destination atomically and
// from one generation. A tree as a whole is not a snapshot.
package transfer

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/blindfs/blindfs"
	"github.com/blindfs/blindfs/internal/errcode"
)

// Up to maxWeight small files are in flight. A large one is transferred in parallel itself and
// buffers more, so it weighs one more for each MiB, up to maxFileWeight.
const (
	maxWeight     = 32
	maxFileWeight = 8
)

// Options configures a copy.
type Options struct {
	// Recursive allows the source to be a directory. The destination then becomes its copy, and keeps
	// the entries that the source lacks.
	Recursive bool
	// Resume skips a file whose destination has the same size and modification time.
	Resume bool
	// CheckpointDirectory, if not empty, holds the record by which a recursive copy skips the files that
	// an earlier run has finished and that have not changed on either side.
	CheckpointDirectory string
	// Progress, if not nil, is updated during the copy.
	Progress *Progress
}

// Progress counts what has been copied.
type Progress struct {
	FileCount, ByteCount atomic.Int64
	// SkippedFileCount is the part of FileCount that needed no copy.
	SkippedFileCount atomic.Int64
}

// fileSystem is one end of a copy. Paths are separated by slashes.
type fileSystem interface {
	Stat(ctx context.Context, path string) (fs.FileInfo, error)
	Lstat(ctx context.Context, path string) (fs.FileInfo, error)
	ReadDir(ctx context.Context, path string) ([]fs.DirEntry, error)
	Readlink(ctx context.Context, path string) (string, error)
	Mkdir(ctx context.Context, path string, permissions fs.FileMode) error
	Symlink(ctx context.Context, target, path string) error
	Link(ctx context.Context, oldPath, newPath string) error
	Remove(ctx context.Context, path string) error
	Chmod(ctx context.Context, path string, mode fs.FileMode) error
	Chtimes(ctx context.Context, path string, accessTime, modifyTime time.Time) error
}

// item is a file or directory to copy.
type item struct {
	source, destination string
	info                fs.FileInfo // of the source
}

func (i item) getFileMode() fs.FileMode { return i.info.Mode().Perm() }

type copier struct {
	Options
	volume              *blindfs.Volume
	source, destination fileSystem
	copyContent         func(context.Context, item) error
	// getInodeKey returns a comparable identity of a source file that has several links, else nil.
	getInodeKey func(fs.FileInfo) any

	getSourceVersion, getDestinationVersion func(ctx context.Context, path string) fileVersion
	checkpoint                              *checkpoint // may be nil

	files  *errgroup.Group
	weight *semaphore.Weighted

	firstLinks  map[any]string // the first destination of each inode
	extraLinks  []item         // source is the first destination
	directories []item
	unsupported []error
}

// run copies source, following it if it is a symbolic link.
func (c *copier) run(ctx context.Context, source, destination string) error {
	if c.Progress == nil {
		c.Progress = &Progress{}
	}
	info, err := c.source.Stat(ctx, source)
	if err != nil {
		return err
	}
	root := item{source, destination, info}
	if !info.IsDir() {
		return c.copyFile(ctx, root)
	}
	if !c.Recursive {
		return errcode.New(errcode.IsDirectory, "%s; pass -r to copy it with its contents", source)
	}
	c.checkpoint = openCheckpoint(c.CheckpointDirectory, source, destination)
	var walkContext context.Context
	c.files, walkContext = errgroup.WithContext(ctx)
	c.weight, c.firstLinks = semaphore.NewWeighted(maxWeight), map[any]string{}
	c.files.Go(func() error { return c.copyDirectory(walkContext, root, c.destination.Stat) })
	err = c.files.Wait()
	if c.checkpoint != nil {
		c.checkpoint.close(err == nil)
	}
	if err != nil {
		return err
	}
	for _, link := range c.extraLinks {
		if err := c.replace(ctx, link.destination, func() error { return c.destination.Link(ctx, link.source, link.destination) }); err != nil {
			return err
		}
	}
	// Adding an entry changes a directory's time and needs write permission, so these come last.
	for _, directory := range slices.Backward(c.directories) {
		if err := c.destination.Chtimes(ctx, directory.destination, time.Time{}, directory.info.ModTime()); err != nil {
			return err
		}
		if err := c.destination.Chmod(ctx, directory.destination, directory.info.Mode()&(fs.ModePerm|fs.ModeSetgid|fs.ModeSticky)); err != nil {
			return err
		}
	}
	return errors.Join(c.unsupported...)
}

func (c *copier) copyDirectory(ctx context.Context, directory item, stat func(context.Context, string) (fs.FileInfo, error)) error {
	err := c.destination.Mkdir(ctx, directory.destination, 0o700)
	isMerge := errors.Is(err, fs.ErrExist)
	if isMerge {
		var existing fs.FileInfo
		if existing, err = stat(ctx, directory.destination); err == nil && !existing.IsDir() {
			err = errcode.New(errcode.NotDirectory, "%s, which is the destination of directory %s", directory.destination, directory.source)
		} else if err == nil && existing.Mode()&0o700 != 0o700 {
			err = c.destination.Chmod(ctx, directory.destination, existing.Mode()|0o700)
		}
	}
	if err != nil {
		return err
	}
	c.directories = append(c.directories, directory)
	entries, err := c.source.ReadDir(ctx, directory.source)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		if err := validateName(entry.Name()); err != nil {
			return err
		}
		child := item{source: directory.source + "/" + entry.Name(), destination: directory.destination + "/" + entry.Name()}
		if child.info, err = entry.Info(); err != nil {
			return err
		}
		if err := c.copyEntry(ctx, child, isMerge); err != nil {
			return err
		}
	}
	return nil
}

// copyEntry descends into a directory, and starts the copy of anything else.
func (c *copier) copyEntry(ctx context.Context, entry item, isMerge bool) error {
	copyLeaf := c.copyFile
	switch entry.info.Mode().Type() {
	case fs.ModeDir:
		return c.copyDirectory(ctx, entry, c.destination.Lstat)
	case fs.ModeSymlink:
		copyLeaf = c.copySymlink
	case 0:
		if key := c.getInodeKey(entry.info); key != nil {
			if first, ok := c.firstLinks[key]; ok {
				c.extraLinks = append(c.extraLinks, item{source: first, destination: entry.destination})
				return nil
			}
			c.firstLinks[key] = entry.destination
		}
	default:
		c.unsupported = append(c.unsupported, fmt.Errorf("skipped %s, a special file with mode %v", entry.source, entry.info.Mode()))
		return nil
	}
	weight := min(1+entry.info.Size()>>20, maxFileWeight)
	if err := c.weight.Acquire(ctx, weight); err != nil {
		return err
	}
	c.files.Go(func() error {
		defer c.weight.Release(weight)
		// A file within a tree replaces a link or special file, and is never written through it.
		if isMerge {
			if existing, err := c.destination.Lstat(ctx, entry.destination); err == nil && !existing.IsDir() && !existing.Mode().IsRegular() {
				if err := c.destination.Remove(ctx, entry.destination); err != nil {
					return err
				}
			}
		}
		return copyLeaf(ctx, entry)
	})
	return nil
}

func (c *copier) copyFile(ctx context.Context, file item) error {
	defer c.Progress.FileCount.Add(1)
	if c.Resume {
		existing, err := c.destination.Lstat(ctx, file.destination)
		if err == nil && existing.Mode().IsRegular() && existing.Size() == file.info.Size() && existing.ModTime().Equal(file.info.ModTime()) {
			c.Progress.SkippedFileCount.Add(1)
			return nil
		}
	}
	if c.checkpoint != nil {
		return c.copyUnlessFinished(ctx, file)
	}
	return c.copyContent(ctx, file)
}

func (c *copier) copySymlink(ctx context.Context, link item) error {
	target, err := c.source.Readlink(ctx, link.source)
	if err != nil {
		return err
	}
	return c.replace(ctx, link.destination, func() error { return c.destination.Symlink(ctx, target, link.destination) })
}

// replace calls create, after removing a file that is in its way.
func (c *copier) replace(ctx context.Context, destination string, create func() error) error {
	err := create()
	if !errors.Is(err, fs.ErrExist) {
		return err
	}
	if existing, statErr := c.destination.Lstat(ctx, destination); statErr != nil || existing.IsDir() {
		return err
	}
	if err := c.destination.Remove(ctx, destination); err != nil {
		return err
	}
	return create()
}
