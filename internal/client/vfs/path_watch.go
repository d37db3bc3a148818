package vfs

import (
	"context"
	"slices"
	"sync"

	"github.com/blindfs/blindfs/internal/protocol/format"
)

// pathWatch keeps plain renames and removals, which freeze no file, from overtaking the commit of one conditional write.
type pathWatch struct {
	volume *Volume
	path   string
	// target is the last resolution of path that led to the file.
	target location
	// unwatch is nil without a watch.
	unwatch  func()
	releases sync.WaitGroup
}

// watchAndResolve is a content.NameResolver. If it returns the file, every later change of the path raises the file's freeze count.
// No commit that relies on the previous call can apply any more.
func (w *pathWatch) watchAndResolve(ctx context.Context) (_ format.FileID, err error) {
	for file := w.target.info.ID; ; {
		w.startRelease()
		inodes := w.target.listInodes()
		if w.unwatch, err = w.volume.tree.WatchPath(ctx, file, inodes); err != nil {
			return format.FileID{}, downgradeUnknownOutcome(err)
		}
		target, err := w.volume.resolveExisting(ctx, w.path, followSymlink)
		if err != nil || target.info.ID != file {
			return target.info.ID, err
		}
		if w.target = target; slices.Equal(target.listInodes(), inodes) {
			return file, nil
		}
	}
}

func (w *pathWatch) startRelease() {
	if w.unwatch != nil {
		w.releases.Go(w.unwatch)
		w.unwatch = nil
	}
}

// release follows the mutation.
func (w *pathWatch) release() {
	w.startRelease()
	w.releases.Wait()
}

// listInodes returns the children of the entries of l, which exists.
func (l location) listInodes() (inodes []format.FileID) {
	for _, entry := range l.entries {
		inodes = append(inodes, entry.Expected.ID)
	}
	return inodes
}
