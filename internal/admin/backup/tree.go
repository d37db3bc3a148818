package backup

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// maxWalks bounds the attempts to read the tree from one snapshot.
const maxWalks = 8

var errSnapshotLost = errors.New("the shard dropped its snapshot, because its leader changed or too many backups run at once")

// readTree returns the entries of the tree at one instant, so no rename can hide one. The root comes
// first, and each directory before its entries.
func (b *exporter) readTree(ctx context.Context) (entries []*wire.ExportedEntry, err error) {
	for range maxWalks {
		walk := &treeWalk{exporter: b, snapshotID: rand.Uint64() | 1}
		if entries, err = walk.listTree(ctx); !errors.Is(err, errSnapshotLost) {
			break
		}
	}
	if err != nil {
		return nil, fmt.Errorf("read the directory tree: %w", err)
	}
	return entries, nil
}

// treeWalk is one pass over a snapshot of the directory tree.
type treeWalk struct {
	*exporter
	snapshotID uint64
	// firstPage is that of the root. Every other page must have its snapshot index.
	firstPage *wire.ExportDirectoryResponse
}

func (w *treeWalk) listTree(ctx context.Context) (entries []*wire.ExportedEntry, err error) {
	for level := [][]byte{format.RootID[:]}; len(level) > 0; {
		listings := make([][]*wire.ExportedEntry, len(level))
		tasks, taskContext := errgroup.WithContext(ctx)
		tasks.SetLimit(concurrency)
		for index, directory := range level {
			tasks.Go(func() (err error) {
				listings[index], err = w.listDirectory(taskContext, directory)
				return err
			})
		}
		if err := tasks.Wait(); err != nil {
			return nil, err
		}
		level = nil
		for _, entry := range slices.Concat(listings...) {
			if entry.View.Inode == nil {
				return nil, errcode.New(errcode.NotFound, "volume %q was deleted during the backup", w.name)
			}
			if entries = append(entries, entry); entry.View.Inode.Type == wire.Inode_DIRECTORY {
				level = append(level, entry.View.File)
			}
		}
	}
	return slices.Insert(entries, 0, &wire.ExportedEntry{View: w.firstPage.Directory}), nil
}

func (w *treeWalk) listDirectory(ctx context.Context, directory []byte) (entries []*wire.ExportedEntry, err error) {
	for token := []byte(nil); ; {
		request := &wire.ExportDirectoryRequest{Volume: w.volume, Directory: directory, PageToken: token, SnapshotId: w.snapshotID}
		page, err := call(ctx, w.client, w.volumeShard, wire.ExportDirectory, request)
		switch {
		case errors.Is(err, errcode.NotFound): // The snapshot that listed the directory has it.
			return nil, errSnapshotLost
		case err != nil:
			return nil, err
		case page.SnapshotIndex == nil:
			return nil, errcode.New(errcode.UnsupportedVersion, "the leader of shard %d cannot export a snapshot; upgrade the metadata servers", w.volumeShard)
		case w.firstPage == nil:
			w.firstPage = page
		case *page.SnapshotIndex != *w.firstPage.SnapshotIndex:
			return nil, errSnapshotLost
		}
		if entries, token = append(entries, page.Entries...), page.NextPageToken; len(token) == 0 {
			return entries, nil
		}
	}
}
