package backup

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// maxWalks bounds the attempts to read a tree that keeps changing.
const maxWalks = 8

// listing is the content of a directory, read at its view's generation or later.
type listing struct {
	view    *wire.InodeView
	entries []*wire.ExportedEntry
}

// treeWalk is one pass over the directory tree.
type treeWalk struct {
	// entries starts with the root. Each directory comes before its entries.
	entries    []*wire.ExportedEntry
	listings   map[format.FileID]*listing
	linkCounts map[format.FileID]uint32
	// hasChanged is set if a directory differs from the previous walk.
	hasChanged bool
}

// readTree walks the tree until a walk finds every directory unchanged. The result is then the tree at
// one instant, so no rename can hide a file from it. A later walk lists only the changed directories.
func (b *exporter) readTree(ctx context.Context) (walk *treeWalk, err error) {
	walk = &treeWalk{hasChanged: true}
	for count := 0; count < maxWalks && walk.hasChanged; count++ {
		if walk, err = b.walkTree(ctx, walk.listings); err != nil {
			return nil, fmt.Errorf("read the directory tree: %w", err)
		}
	}
	return walk, nil
}

func (b *exporter) walkTree(ctx context.Context, previous map[format.FileID]*listing) (*treeWalk, error) {
	walk := &treeWalk{listings: map[format.FileID]*listing{}, linkCounts: map[format.FileID]uint32{}}
	for level := []format.FileID{format.RootID}; len(level) > 0; {
		listings := make([]*listing, len(level))
		tasks, taskContext := errgroup.WithContext(ctx)
		tasks.SetLimit(concurrency)
		for index, directory := range level {
			tasks.Go(func() (err error) {
				listings[index], err = b.listDirectory(taskContext, directory, previous[directory])
				return err
			})
		}
		if err := tasks.Wait(); err != nil {
			return nil, err
		}
		var nextLevel []format.FileID
		for index, directory := range level {
			walk.listings[directory] = listings[index]
			walk.hasChanged = walk.hasChanged || listings[index] != previous[directory]
			if directory == format.RootID {
				walk.entries = append(walk.entries, &wire.ExportedEntry{View: listings[index].view})
			}
			nextLevel = append(nextLevel, walk.addEntries(listings[index].entries)...)
		}
		level = nextLevel
	}
	return walk, nil
}

// addEntries returns the new subdirectories. It skips an inode that a rename has shown to the walk again.
func (w *treeWalk) addEntries(entries []*wire.ExportedEntry) (subdirectories []format.FileID) {
	for _, entry := range entries {
		child := format.FileID(entry.View.File)
		if w.linkCounts[child] >= entry.View.Inode.LinkCount {
			w.hasChanged = true
			continue
		}
		w.linkCounts[child]++
		w.entries = append(w.entries, entry)
		if entry.View.Inode.Type == wire.Inode_DIRECTORY {
			subdirectories = append(subdirectories, child)
		}
	}
	return subdirectories
}

// listDirectory returns known, which may be nil, if the directory has not changed. A removed directory is empty.
func (b *exporter) listDirectory(ctx context.Context, directory format.FileID, known *listing) (*listing, error) {
	request := &wire.ExportDirectoryRequest{Volume: b.volume, Directory: directory[:]}
	if known != nil {
		request.KnownGeneration = known.view.GetInode().GetGeneration()
	}
	for result := (&listing{}); ; {
		page, err := call(ctx, b.client, b.volumeShard, wire.ExportDirectory, request)
		switch {
		case errors.Is(err, errcode.NotFound):
			return &listing{}, nil
		case err != nil:
			return nil, err
		case page.Directory.Inode.Generation == request.KnownGeneration:
			return known, nil
		case result.view == nil:
			result.view = page.Directory
		}
		if result.entries = append(result.entries, page.Entries...); len(page.NextPageToken) == 0 {
			return result, nil
		}
		request = &wire.ExportDirectoryRequest{Volume: b.volume, Directory: directory[:], PageToken: page.NextPageToken}
	}
}
