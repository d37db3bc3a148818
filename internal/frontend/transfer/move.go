package transfer

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"golang.org/x/sync/semaphore"

	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
)

// Move is Copy with owners and extended attributes, and follows no final symbolic link. If all was copied, it removes each
// source file that still has the copied contents and attributes, and each such directory that is then empty. The volumes must differ.
func Move(ctx context.Context, source *vfs.Volume, sourcePath string, destination *vfs.Volume, destinationPath string, options Options) error {
	if err := source.Inodes().CheckWritable(ctx); err != nil {
		return err
	}
	c := newMover(source, destination, options)
	if err := c.run(ctx, sourcePath, destinationPath); err != nil {
		return errors.Join(err, fmt.Errorf("nothing was removed from %s", sourcePath))
	}
	return c.removeSources(ctx)
}

func newMover(source, destination *vfs.Volume, options Options) *copier {
	c := newVolumeCopier(source, destination, Options{
		Recursive: true, IsNameAppended: true, KeepOwners: true, KeepExtendedAttributes: true, Progress: options.Progress, Warn: options.Warn,
	})
	c.isMove = true
	return c
}

// recordCopy takes the result of the copy of a file or link.
func (c *copier) recordCopy(entry item, err error) {
	if c.isMove && err == nil {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.copiedEntries = append(c.copiedEntries, item{source: entry.source, info: entry.info, depth: entry.depth})
	}
}

func (c *copier) removeSources(ctx context.Context) error {
	err := c.visitDeepestFirst(ctx, slices.Concat(c.copiedEntries, c.directories), c.removeSource)
	return errors.Join(c.failures.getError(), err)
}

// movedInode is the state that the hard links of a source share.
type movedInode struct {
	// attributeDigest is that of the extended attributes that were copied first.
	attributeDigest [sha256.Size]byte
	// removalLock serializes the removals, each of which fails the condition of the others.
	removalLock *semaphore.Weighted
}

func getInodeID(info fs.FileInfo) [16]byte { return info.Sys().(*vfs.Attributes).ID }

// computeAttributeDigest relies on package fmt, which sorts the keys of a map.
func computeAttributeDigest(attributes map[string][]byte) [sha256.Size]byte {
	return sha256.Sum256(fmt.Appendf(nil, "%x", attributes))
}

func (c *copier) recordMovedAttributes(entry item, attributes map[string][]byte) {
	c.movedInodes.LoadOrStore(getInodeID(entry.info), movedInode{computeAttributeDigest(attributes), semaphore.NewWeighted(1)})
}

// removeSource removes entry unless it has changed since its copy. The removal of a child or of another hard link changes
// an inode too, so after a conflict it compares the attributes.
func (c *copier) removeSource(ctx context.Context, entry item) error {
	stored, hasAttributes := c.movedInodes.Load(getInodeID(entry.info))
	if !hasAttributes {
		return removeIfUnchanged(ctx, c.source, entry.source, entry.info)
	}
	source, inode := c.source.(*vfs.Volume), stored.(movedInode)
	if err := inode.removalLock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer inode.removalLock.Release(1)
	for expected, attemptCount := entry.info, 1; ; attemptCount++ {
		err := source.RemoveIfInodeUnchanged(ctx, entry.source, expected)
		if !errors.Is(err, errcode.Conflict) || attemptCount == maxAttemptCount {
			return explainKeptEntry(entry.source, err)
		}
		var readErr error
		if expected, readErr = source.Lstat(ctx, entry.source); readErr != nil || !vfs.IsFileUnchanged(entry.info, expected) {
			return explainKeptEntry(entry.source, errors.Join(err, readErr))
		}
		if attributes, readErr := c.readExtendedAttributes(ctx, entry.source); readErr != nil || computeAttributeDigest(attributes) != inode.attributeDigest {
			return explainKeptEntry(entry.source, errors.Join(err, readErr))
		}
	}
}
