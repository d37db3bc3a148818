package vfs

import (
	"context"
	"io/fs"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

// clearSetID precedes each change to a file's contents, so that no new contents run with the privileges of
// the file's owner or group. mode is from a lookup during the call.
func clearSetID(ctx context.Context, tree *client.Volume, id format.FileID, mode fs.FileMode) error {
	if mode == namespace.RemoveSetID(mode) {
		return nil
	}
	_, err := tree.ClearSetID(ctx, id)
	return err
}

func (f *File) prepareMutation() error {
	if err := f.checkWritable(); err != nil {
		return err
	}
	// Another client can have changed the mode since the open.
	mode, err := f.tree.GetMode(f.ctx, f.id)
	if err != nil {
		return err
	}
	return clearSetID(f.ctx, f.tree, f.id, mode)
}
