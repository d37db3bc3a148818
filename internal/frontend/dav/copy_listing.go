package dav

// Mounts, SMB and the SDK do not wait for a COPY, and one traversal of a tree misses an inode that they move meanwhile.
// So a COPY lists by inode, and repeats the traversal until no directory has changed. Its listing is then of one instant.

import (
	"context"
	"io/fs"
	"maps"
	"path"
	"slices"
	"strings"
	"sync"

	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

// minTraversalCount applies to a tree that never stops changing. Its listing is the first later traversal that has every
// inode of these ones, except those that have left the tree.
const minTraversalCount = 8

// directoryListing is guarded by the traversal that visits it.
type directoryListing struct {
	// directory precedes entries, which are valid while its ChangeIndex stays the same.
	directory namespace.Info
	entries   []namespace.Entry
	isValid   bool
}

// treeListing is the last traversal of a directory tree.
type treeListing struct {
	inodes      *vfs.Inodes
	root        *copiedEntry
	directories map[format.FileID]*directoryListing
	// entries has each entry after its directory.
	entries []*copiedEntry
}

// listTree returns root and the entries below it, each after its directory.
func listTree(ctx context.Context, inodes *vfs.Inodes, root *copiedEntry) ([]*copiedEntry, error) {
	tree := treeListing{inodes: inodes, root: root}
	changeIndexes := map[format.FileID]uint64{} // of the inodes that the listing must have
	for traversalCount := 1; traversalCount <= minTraversalCount+maxConditionalAttempts; traversalCount++ {
		if err := tree.traverse(ctx); err != nil {
			return nil, err
		}
		absent := maps.Clone(changeIndexes)
		for _, entry := range tree.entries {
			if _, isRequired := absent[entry.info.ID]; isRequired || traversalCount <= minTraversalCount {
				changeIndexes[entry.info.ID] = entry.info.ChangeIndex
			}
			delete(absent, entry.info.ID)
		}
		isChanged, err := tree.invalidateChangedDirectories(ctx)
		if err == nil && isChanged && traversalCount > minTraversalCount {
			isChanged, err = tree.hasMovedInode(ctx, slices.Collect(maps.Keys(absent)), changeIndexes)
		}
		if err != nil || !isChanged {
			return tree.entries, err
		}
	}
	return nil, errFileKeepsChanging
}

// traverse rebuilds t.entries. It lists only the directories that have no valid listing.
func (t *treeListing) traverse(ctx context.Context) error {
	previous := t.directories
	t.entries, t.directories = []*copiedEntry{t.root}, map[format.FileID]*directoryListing{}
	addDirectory := func(info namespace.Info) {
		if t.directories[info.ID] = previous[info.ID]; previous[info.ID] == nil {
			t.directories[info.ID] = &directoryListing{directory: info}
		}
	}
	addDirectory(t.root.info)
	for level := []*copiedEntry{t.root}; len(level) > 0; {
		err := visitConcurrently(ctx, level, func(parent *copiedEntry) error { return t.readListing(ctx, t.directories[parent.info.ID]) })
		if err != nil {
			return err
		}
		var subdirectories []*copiedEntry
		for _, parent := range level {
			for _, child := range t.directories[parent.info.ID].entries {
				if t.directories[child.Info.ID] != nil || child.Info.Mode.Type()&^(fs.ModeDir|fs.ModeSymlink) != 0 {
					continue // It is a directory that has moved and is listed twice, or a special file.
				}
				entry := &copiedEntry{parent: parent.info.ID, root: t.root.info.ID, info: child.Info, destination: path.Join(parent.destination, child.Name)}
				if t.entries = append(t.entries, entry); child.Info.Mode.IsDir() {
					addDirectory(child.Info)
					subdirectories = append(subdirectories, entry)
				}
			}
		}
		level = subdirectories
	}
	return nil
}

// readListing takes a removed directory as empty.
func (t *treeListing) readListing(ctx context.Context, listing *directoryListing) error {
	if listing.isValid {
		return nil
	}
	listing.entries, listing.isValid = nil, true
	for cursor, isFirst := []byte(nil), true; isFirst || cursor != nil; isFirst = false {
		page, next, err := t.inodes.ReadDirectory(ctx, listing.directory.ID, cursor)
		if err != nil && !isRemoved(t.inodes, err) {
			return err
		}
		listing.entries, cursor = append(listing.entries, page...), next
	}
	slices.SortFunc(listing.entries, func(a, b namespace.Entry) int { return strings.Compare(a.Name, b.Name) })
	return nil
}

// statLinked returns a zero Info for an inode without a name.
func (t *treeListing) statLinked(ctx context.Context, id format.FileID) (namespace.Info, error) {
	info, err := t.inodes.Stat(ctx, id)
	if isRemoved(t.inodes, err) || err == nil && info.LinkCount == 0 {
		return namespace.Info{}, nil
	}
	return info, err
}

// invalidateChangedDirectories reports whether any listing is outdated. It fails if the root was removed.
func (t *treeListing) invalidateChangedDirectories(ctx context.Context) (bool, error) {
	listings := slices.Collect(maps.Values(t.directories))
	err := visitConcurrently(ctx, listings, func(listing *directoryListing) error {
		info, err := t.statLinked(ctx, listing.directory.ID)
		if err == nil && info.LinkCount == 0 && listing.directory.ID == t.root.info.ID {
			return errcode.New(errcode.NotFound, "the source was removed during its listing")
		}
		listing.isValid, listing.directory.ChangeIndex = info.ChangeIndex == listing.directory.ChangeIndex, info.ChangeIndex
		return err
	})
	return slices.ContainsFunc(listings, func(listing *directoryListing) bool { return !listing.isValid }), err
}

// hasMovedInode reports whether the last traversal may have missed one of absent because it was renamed. It updates
// changeIndexes, and deletes the inodes that were removed or have left the tree.
func (t *treeListing) hasMovedInode(ctx context.Context, absent []format.FileID, changeIndexes map[format.FileID]uint64) (hasMoved bool, err error) {
	var mutex sync.Mutex
	err = visitConcurrently(ctx, absent, func(id format.FileID) error {
		info, err := t.statLinked(ctx, id)
		if err != nil {
			return err
		}
		// A directory's ChangeIndex also rises with its entries, so it does not show that one has stayed outside.
		isOutside, err := t.isOutsideDirectory(ctx, info)
		mutex.Lock()
		defer mutex.Unlock()
		if isOutside || info.LinkCount == 0 || info.ChangeIndex == changeIndexes[id] {
			delete(changeIndexes, id)
		} else {
			changeIndexes[id], hasMoved = info.ChangeIndex, true
		}
		return err
	})
	return hasMoved, err
}

// isOutsideDirectory reports whether info is a directory that has no ancestor in the last traversal.
func (t *treeListing) isOutsideDirectory(ctx context.Context, info namespace.Info) (isOutside bool, err error) {
	for err == nil && info.Mode.IsDir() && t.directories[info.Parent] == nil {
		if info.Parent == format.RootID {
			return true, nil
		}
		info, err = t.statLinked(ctx, info.Parent)
	}
	return false, err
}
