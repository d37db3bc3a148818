package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// Contents are copied after the tree is read, so a file can be gone by its turn. If it was replaced
// atomically, its name has existed throughout, and the backup must have that name.

// exportedFile is the outcome of the copy of one inode.
type exportedFile struct {
	firstLink  *wire.ExportedEntry
	generation uint64
	isDeleted  bool
}

// rename is the replacement of an entry's file by one that the backup has under another name.
type rename struct {
	entry *wire.ExportedEntry
	view  *wire.InodeView
	// generation is one that the new file had after the rename. An earlier one can be half written.
	generation uint64
}

func (b *exporter) claimFile(file []byte, entry *wire.ExportedEntry) (isFirst bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if isFirst = b.files[format.FileID(file)] == nil; isFirst {
		b.files[format.FileID(file)] = &exportedFile{firstLink: entry}
	}
	return isFirst
}

// copyEntry copies the file of an entry or, if that was deleted, the file that has its name now.
func (b *exporter) copyEntry(ctx context.Context, entry *wire.ExportedEntry) error {
	for entry.View.Inode.Type == wire.Inode_FILE {
		file := format.FileID(entry.View.File)
		generation, err := b.copyFile(ctx, file)
		isDeleted := errors.Is(err, errcode.FileDeleted)
		if err != nil && !isDeleted {
			return fmt.Errorf("copy file %s: %w", file, err)
		}
		b.mutex.Lock()
		b.files[file].generation, b.files[file].isDeleted = generation, isDeleted
		b.mutex.Unlock()
		if !isDeleted {
			return nil
		}

		current, err := b.findChild(ctx, entry.Key)
		switch {
		case current.GetInode() == nil || current.Inode.Type == wire.Inode_DIRECTORY:
			return err
		case format.FileID(current.File) == file:
			return errcode.New(errcode.DataMissing, "file %s has a name but no contents", file)
		case !b.claimFile(current.File, entry):
			return b.recordRename(ctx, rename{entry: entry, view: current})
		}
		entry.View = current
	}
	return nil
}

// findChild returns the inode that a name has now, or nil.
func (b *exporter) findChild(ctx context.Context, key *wire.EntryKey) (*wire.InodeView, error) {
	page, err := call(ctx, b.client, b.volumeShard, wire.ExportDirectory, &wire.ExportDirectoryRequest{Volume: b.volume, Directory: key.Parent, PageToken: key.NameHash})
	if err != nil && !errors.Is(err, errcode.NotFound) {
		return nil, err
	}
	if len(page.GetEntries()) == 0 || !bytes.Equal(page.Entries[0].Key.NameHash, key.NameHash) {
		return nil, nil
	}
	return page.Entries[0].View, nil
}

func (b *exporter) recordRename(ctx context.Context, r rename) error {
	if r.view.Inode.Type == wire.Inode_FILE {
		shard := format.GetFileShard(format.FileID(r.view.File), b.client.ShardCount())
		reply, err := call(ctx, b.client, shard, wire.Lookup, &wire.LookupRequest{Volume: b.volume, File: r.view.File})
		if err != nil {
			return fmt.Errorf("look up renamed file %x: %w", r.view.File, err)
		}
		r.generation = reply.State.Generation
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.renames = append(b.renames, r)
	return nil
}

// applyChanges applies the recorded renames and deletions to the tree, once every copy has ended.
func (b *exporter) applyChanges(entries []*wire.ExportedEntry) ([]*wire.ExportedEntry, error) {
	isMoved := map[*wire.ExportedEntry]bool{}
	for _, r := range b.renames {
		file := b.files[format.FileID(r.view.File)]
		if file.isDeleted || file.generation < r.generation {
			return nil, errcode.New(errcode.Conflict, "file %x changed after it was copied, and replaced file %x before that was copied; repeat the backup", r.view.File, r.entry.View.File)
		}
		// Which of several links has moved is unknown, so those all stay.
		isMoved[file.firstLink] = r.view.Inode.LinkCount == 1
		r.entry.View, file.firstLink = r.view, r.entry
	}
	return slices.DeleteFunc(entries, func(entry *wire.ExportedEntry) bool {
		return isMoved[entry] || b.files[format.FileID(entry.View.File)].isDeleted
	}), nil
}
