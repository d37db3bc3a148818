package vfs

import (
	"cmp"
	"context"
	"errors"
	"sync"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/client/treecopy"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

// maxFilteredInodes bounds the time for a changeFilter, which the diff of a small directory does not regain.
const maxFilteredInodes = 8192

// changeFilter tells Diff which directories have no change below them. A nil filter knows of none.
type changeFilter struct {
	// mutex guards the maps while they are filled.
	mutex sync.Mutex
	// directories has, for each side, the changed directories and their ancestors.
	directories [2]map[format.FileID]bool
	// unseenLinks counts the names that the walk has yet to find for each file that was modified in place. Such an
	// inode does not know its directories.
	unseenLinks map[format.FileID]uint32
}

func newChangeFilter(ctx context.Context, trees [2]*client.Volume) (*changeFilter, error) {
	ids, isKnown, err := trees[0].ListChangedInodes(ctx, trees[1], maxFilteredInodes)
	if err != nil || !isKnown {
		return nil, err
	}
	f := &changeFilter{directories: [2]map[format.FileID]bool{{}, {}}, unseenLinks: map[format.FileID]uint32{}}
	err = session.RunParallel(ctx, ids, func(ctx context.Context, id format.FileID) error { return f.addInode(ctx, trees, id) })
	if errors.Is(err, errcode.DataMissing) {
		return nil, nil // Stat refuses a file whose contents are lost or incomplete, but the listing of its directory has it.
	}
	return f, cmp.Or(err, trees[0].CheckSnapshotExists(ctx), trees[1].CheckSnapshotExists(ctx))
}

func (f *changeFilter) addInode(ctx context.Context, trees [2]*client.Volume, id format.FileID) (err error) {
	var infos [2]namespace.Info
	for side, tree := range trees {
		infos[side], err = tree.Stat(ctx, id)
		if errors.Is(err, errcode.FileDeleted) {
			continue
		}
		for info := infos[side]; err == nil && info.Mode.IsDir() && info.LinkCount > 0 && f.addDirectory(side, info.ID); {
			info, err = tree.Stat(ctx, info.Parent)
		}
		if err != nil {
			return err
		}
	}
	before, after := infos[0], infos[1]
	if !after.Mode.IsDir() && before.LinkCount > 0 && after.LinkCount > 0 && (before.Generation != after.Generation || !hasEqualPermissions(before, after)) {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		f.unseenLinks[id] = after.LinkCount
	}
	return nil
}

func (f *changeFilter) addDirectory(side int, id format.FileID) (isNew bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	isNew, f.directories[side][id] = !f.directories[side][id], true
	return isNew
}

// visitPath records that the walk has reached a path, and reports whether it must compare the children.
func (f *changeFilter) visitPath(before, after *treecopy.Node) bool {
	if f == nil || after == nil {
		return true
	}
	if f.unseenLinks[after.ID] > 1 {
		f.unseenLinks[after.ID]--
	} else {
		delete(f.unseenLinks, after.ID)
	}
	return before == nil || before.ID != after.ID || f.directories[0][after.ID] || f.directories[1][after.ID] || len(f.unseenLinks) > 0
}
