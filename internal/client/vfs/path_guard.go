package vfs

import (
	"context"
	"slices"

	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

// pathGuard is the content.PathGuard of one call. It freezes the names of every inode that the path traverses.
type pathGuard struct {
	volume *Volume
	path   string
	// target is the last resolution of path.
	target location
	// unfreeze and stopWatching are nil without a freeze.
	unfreeze, stopWatching func()
}

func listChildren(entries namespace.Ancestry) (children []format.FileID) {
	for _, entry := range entries {
		children = append(children, entry.Expected.ID)
	}
	return children
}

// FreezePath returns at once if the path no longer leads to the same file.
func (g *pathGuard) FreezePath(ctx context.Context) (format.FileID, error) {
	for id := g.target.info.ID; ; {
		frozen := listChildren(g.target.entries)
		unfreeze, err := g.volume.tree.FreezeNames(ctx, frozen)
		if err != nil {
			unfreeze()
			return id, err
		}
		g.UnfreezePath() // The new freeze comes first, because a copy of the previous commit may still apply.
		g.unfreeze = unfreeze
		target, err := g.volume.resolveExisting(ctx, g.path, followSymlink)
		if err != nil || target.info.ID != id {
			return target.info.ID, err
		}
		if g.target = target; slices.Equal(listChildren(target.entries), frozen) {
			g.watchContents(ctx)
			return id, nil
		}
	}
}

// watchContents ends the freeze once a conditional change of names has frozen the file. That change may be waiting for the
// names, and the commit for it. The commit can then only conflict, because it has the earlier count of freezes.
func (g *pathGuard) watchContents(ctx context.Context) {
	ctx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	id, unfreeze, done := g.target.info.ID, g.unfreeze, make(chan struct{})
	go func() {
		defer close(done)
		if g.volume.tree.WaitForFreeze(ctx, id) == nil {
			unfreeze()
		}
	}()
	g.stopWatching = func() {
		cancel()
		<-done
	}
}

func (g *pathGuard) UnfreezePath() {
	if g.stopWatching != nil {
		g.stopWatching()
	}
	if g.unfreeze != nil {
		g.unfreeze()
	}
	g.unfreeze, g.stopWatching = nil, nil
}
