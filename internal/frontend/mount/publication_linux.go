package mount

// A rename publishes only complete files. A file does not know its directories, so the mount finds it by the names that
// the kernel has used for it.

import (
	"context"
	"errors"
	"slices"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

// syncTree commits the buffered changes to an entry and to the files below it. It fails if one of them has lost changes.
func (f *fileSystem) syncTree(ctx context.Context, parent *node, name string) error {
	files := f.volume.ListUncommitted()
	if len(files) == 0 {
		return nil
	}
	root, err := f.volume.Lookup(ctx, parent.id, name)
	if err != nil {
		return err
	}
	isInTree := map[format.FileID]bool{root.ID: true, format.RootID: false}
	for _, id := range files {
		isMoved := id == root.ID || f.nodes.isWithin(id, root.ID)
		if !isMoved && root.Mode.IsDir() {
			isMoved, err = f.hasNameInTree(ctx, id, isInTree)
		}
		if isMoved {
			err = f.volume.SyncForPublication(ctx, id)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// hasNameInTree asks the cluster, because the kernel forgets directories and other clients move them.
func (f *fileSystem) hasNameInTree(ctx context.Context, id format.FileID, isInTree map[format.FileID]bool) (bool, error) {
	for _, key := range f.listKnownNames(id) {
		isFound, err := f.isDirectoryInTree(ctx, key.parent, isInTree)
		if isFound {
			info, lookupErr := f.volume.Lookup(ctx, key.parent, key.name)
			isFound, err = lookupErr == nil && info.ID == id, lookupErr
		}
		if isFound || err != nil && !errors.Is(err, errcode.NotFound) && !errors.Is(err, errcode.FileDeleted) {
			return isFound, err
		}
	}
	return false, nil
}

// isDirectoryInTree returns the value in isInTree of a directory or of its nearest ancestor that has one, and adds the others.
func (f *fileSystem) isDirectoryInTree(ctx context.Context, id format.FileID, isInTree map[format.FileID]bool) (result bool, err error) {
	if known, ok := isInTree[id]; ok {
		return known, nil
	}
	info, err := f.volume.Stat(ctx, id)
	if err != nil {
		return false, err
	}
	isInTree[id] = false // Concurrent moves can make the parents look like a cycle.
	result, err = f.isDirectoryInTree(ctx, info.Parent, isInTree)
	isInTree[id] = result
	return result, err
}

// listKnownNames returns the names that the kernel has for a file, and those that keepIncompleteNames has kept.
func (f *fileSystem) listKnownNames(id format.FileID) (keys []entryKey) {
	var dentries []*dentry
	if file := f.nodes.find(id); file != nil { // Forget keeps the names first, so this order misses none.
		dentries = f.nodes.listDentries(file)
	}
	kept, _ := f.incompleteNames.Peek(id)
	keys = slices.Clone(kept)
	for _, d := range dentries {
		if !slices.Contains(kept, d.getKey()) {
			keys = append(keys, d.getKey())
		}
	}
	return keys
}

// keepIncompleteNames precedes a FORGET. The kernel sends none for an open file, so no commit can fail later.
func (f *fileSystem) keepIncompleteNames(nodeID uint64) {
	if n := f.nodes.get(nodeID); n != nil && f.volume.IsIncomplete(n.id) {
		f.incompleteNames.Add(n.id, f.listKnownNames(n.id))
	}
}

// checkCopies precedes an ftruncate through source. If that descriptor has been read, another file that the same process
// has open can be the only copy. So the call reports a failed commit of such a file, once, unless a write has done that.
func (f *fileSystem) checkCopies(source *openHandle, threadID uint32) error {
	if !f.options.WriteBack || !source.file.HasBeenRead() {
		return nil
	}
	for _, value := range f.handles.handles.Range {
		other := value.(*openHandle)
		if other.file != nil && other.fileID != source.fileID && other.file.HasUnreportedLoss() &&
			readStatusField(other.openerID, "Tgid", 10) == readStatusField(threadID, "Tgid", 10) {
			return other.file.TakeUnreportedLoss()
		}
	}
	return nil
}
