package transfer

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/blindfs/blindfs/internal/client/vfs"
)

// linkGroup is the names that were listed with one inode. The first is copied, and the others are linked to its copy.
type linkGroup struct {
	names    []*item
	isCopied bool
}

// addToLinkGroup returns the group of file if that is its first name, and otherwise nil.
func (c *copier) addToLinkGroup(file *item) *linkGroup {
	group, key := &linkGroup{names: []*item{file}}, c.getInodeKey(file.info)
	if key == nil {
		return group
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if known, ok := c.linkGroups[key]; ok {
		known.names = append(known.names, file)
		return nil
	}
	c.linkGroups[key] = group
	return group
}

// isSameSource reports whether a copy of one file stands for the other. A local inode number can have been reused,
// so the change time must be equal too.
func isSameSource(first, second fs.FileInfo) bool {
	key := newLocalVersion(first).key
	return vfs.SameFile(first, second) || key != "" && key == newLocalVersion(second).key
}

// copyLinkGroup links the other names of group, unless they have another file than the one that was copied.
func (c *copier) copyLinkGroup(ctx context.Context, group *linkGroup) error {
	copies := []*item{group.names[0]}
	for _, link := range group.names[1:] {
		findCopy := func() int {
			return slices.IndexFunc(copies, func(copied *item) bool { return isSameSource(copied.info, link.info) })
		}
		var err error
		if !group.isCopied {
			err = fmt.Errorf("skipped %s, a hard link to %s", link.source, copies[0].source)
		} else if findCopy() < 0 {
			link.info, err = c.source.Lstat(ctx, link.source)
		}
		if err == nil {
			if index := findCopy(); index >= 0 {
				copied := copies[index]
				err = c.startTask(ctx, 1, func() error { return c.copyHardLink(ctx, copied, link) })
			} else if !link.info.Mode().IsRegular() {
				err = fmt.Errorf("skipped %s, whose mode changed to %v during the copy", link.source, link.info.Mode())
			} else if err = c.copyFile(ctx, link); err == nil {
				c.Warn(fmt.Errorf("%s is not linked to %s, because one of them changed during the copy", link.destination, copies[0].destination))
				copies = append(copies, link)
			}
		}
		if err := c.failures.recordUnlessFatal(ctx, err); err != nil {
			return err
		}
	}
	return nil
}

func (c *copier) copyHardLink(ctx context.Context, first, link *item) (err error) {
	defer func() { c.recordCopy(item{source: link.source, info: first.info, depth: link.depth}, err) }()
	if existing, err := c.destination.Lstat(ctx, link.destination); err == nil {
		if copied, err := c.destination.Lstat(ctx, first.destination); err == nil && (os.SameFile(existing, copied) || vfs.SameFile(existing, copied)) {
			return nil
		}
	}
	return c.createOrReplace(ctx, link.destination, func(path string) error { return c.destination.Link(ctx, first.destination, path) },
		func() error { return c.volume.ReplaceWithLink(ctx, first.destination, link.destination) })
}

// createOrReplace calls create for destination. If a file is in the way, a link takes its name atomically.
func (c *copier) createOrReplace(ctx context.Context, destination string, create func(path string) error, replaceInVolume func() error) error {
	err := create(destination)
	if !errors.Is(err, fs.ErrExist) {
		return err
	}
	if existing, statErr := c.destination.Lstat(ctx, destination); statErr != nil || existing.IsDir() {
		return err
	}
	if c.destination == fileSystem(c.volume) {
		return replaceInVolume()
	}
	return replaceLocalEntry(destination, create)
}

// replaceLocalEntry renames the entry that create makes under a temporary name to destination.
func replaceLocalEntry(destination string, create func(path string) error) error {
	directory, _ := filepath.Split(destination)
	temporary := directory + strings.Replace(temporaryPattern, "*", rand.Text(), 1)
	if err := create(temporary); err != nil {
		return fmt.Errorf("replace %s: %w", destination, err)
	}
	defer os.Remove(temporary) // It is absent after a success.
	return renameOver(temporary, destination)
}
