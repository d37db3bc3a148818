package namespace

// These methods authenticate records that do not come from a server, such as those of a backup.

import (
	"context"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// OpenExportedEntry decrypts an entry and its inode. The view of a regular file needs its state. The root has no name.
func (t *Tree) OpenExportedEntry(ctx context.Context, exported *wire.ExportedEntry) (entry Entry, err error) {
	child := format.RootID
	if exported.Key != nil {
		if entry.Name, child, err = t.openEntry(ctx, format.FileID(exported.Key.Parent), exported.View); err != nil {
			return Entry{}, err
		}
	}
	entry.Info, err = t.openChildInfo(ctx, child, exported.View)
	return entry, err
}

// OpenExportedAttributes decrypts the extended attributes of an inode.
func (t *Tree) OpenExportedAttributes(ctx context.Context, view *wire.InodeView) (map[string][]byte, error) {
	return t.openExtendedAttributes(ctx, format.FileID(view.File), view.ExtendedAttributes)
}
