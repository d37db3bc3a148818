package transfer

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
)

// Change is an entry of the destination that a copy would create, replace, give another mode or time, or delete. The time
// of a directory does not count, and neither do owners and extended attributes.
type Change struct {
	Destination string
	IsDeletion  bool
}

// reportChanges implements Options.DryRun.
func (c *copier) reportChanges(ctx context.Context, root item) error {
	stat := c.destination.Stat
	if c.IsNameAppended {
		stat = c.destination.Lstat
	}
	if root.info.IsDir() {
		if c.checkpoint = openCheckpoint(c.CheckpointDirectory, root.source, root.destination); c.checkpoint != nil {
			defer c.checkpoint.close(false)
		}
	}
	if err := c.runPhase(ctx, func(ctx context.Context) error { return c.compareEntry(ctx, root, stat) }); err != nil {
		return err
	}
	deleted, err := c.listDeletions(ctx)
	for _, entry := range deleted {
		c.changes = append(c.changes, Change{entry.destination, true})
	}
	slices.SortFunc(c.changes, func(a, b Change) int { return strings.Compare(a.Destination, b.Destination) })
	for index := 0; index < len(c.changes) && err == nil; index++ {
		err = c.DryRun(c.changes[index])
	}
	return err
}

// compareEntry records the changes at and below entry. stat is nil if the destination's directory does not exist.
func (c *copier) compareEntry(ctx context.Context, entry item, stat statFunction) (err error) {
	var existing fs.FileInfo
	if stat != nil {
		if existing, err = c.describeCopy(ctx, entry, stat); errors.Is(err, fs.ErrNotExist) {
			existing = nil
		} else if existing == nil {
			return err
		}
	}
	isEqual := false
	switch {
	case existing != nil && existing.IsDir() != entry.info.IsDir():
		return errcode.New(errcode.Exists, "%s has mode %v, and cannot be replaced by %s with mode %v", entry.destination, existing.Mode(), entry.source, entry.info.Mode())
	case entry.depth > 0 && entry.info.Mode().Type()&^(fs.ModeDir|fs.ModeSymlink) != 0:
		return newSpecialFileError(entry)
	case existing == nil:
	case entry.info.IsDir():
		isEqual = existing.Mode() == fs.ModeDir|c.getDirectoryMode(entry, existing)
	default:
		if isEqual, err = c.isCopyEqual(ctx, entry, existing); err != nil {
			return err
		}
	}
	if !isEqual {
		c.mutex.Lock()
		c.changes = append(c.changes, Change{Destination: entry.destination})
		c.mutex.Unlock()
	}
	if entry.info.IsDir() {
		return c.compareChildren(ctx, entry, existing)
	}
	return nil
}

func (c *copier) compareChildren(ctx context.Context, directory item, existing fs.FileInfo) error {
	entries, copies, err := c.listBothSides(ctx, directory, existing)
	var stat statFunction
	if existing != nil {
		stat = c.destination.Lstat
	}
	collisions := c.findCollisions(directory, entries)
	for index := 0; index < len(entries) && err == nil; index++ {
		entry := entries[index]
		child := directory.getChild(entry.Name())
		if child.listedCopy = copies[entry.Name()]; c.isExcluded(child.source, entry.IsDir()) {
			continue
		}
		compare := func() error { return c.compareEntry(ctx, child, stat) }
		if err = collisions.CheckName(entry.Name()); err != nil {
			err = fmt.Errorf("skipped %s: %w", child.source, err)
		} else if child.info, err = entry.Info(); err == nil && child.info.IsDir() {
			err = c.startSubdirectory(ctx, compare)
		} else if err == nil {
			err = c.startTask(ctx, getWeight(child), compare)
		}
		err = c.failures.recordUnlessFatal(ctx, err)
	}
	return err
}

// isCopyEqual reads both sides only if their attributes are equal and the checkpoint has no record of them.
func (c *copier) isCopyEqual(ctx context.Context, entry item, existing fs.FileInfo) (bool, error) {
	isRegular := entry.info.Mode().IsRegular()
	if entry.listedCopy = existing; isRegular && (c.isResumed(ctx, entry) || c.checkpoint != nil && c.isFinishedAsListed(ctx, &entry)) {
		return true, nil
	}
	if existing.Mode().Type() != entry.info.Mode().Type() || !existing.ModTime().Equal(entry.info.ModTime()) || existing.Mode().Type()&^fs.ModeSymlink != 0 ||
		isRegular && (existing.Size() != entry.info.Size() || existing.Mode().Perm() != c.getMode(entry.info).Perm()) {
		return false, nil
	}
	expected, err := computeChecksum(ctx, c.source, entry.source, existing.Mode())
	if err != nil {
		return false, err
	}
	actual, err := computeChecksum(ctx, c.destination, entry.destination, existing.Mode())
	if errors.Is(err, errcode.DataMissing) {
		return false, nil
	}
	return bytes.Equal(expected, actual), err
}
