package namespace

import (
	"context"
	"io/fs"

	"github.com/blindfs/blindfs/internal/client/readlease"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// RemoveSetID returns mode as a write leaves it. It keeps the setgid bit of a file that its group cannot
// execute, as Linux does.
func RemoveSetID(mode fs.FileMode) fs.FileMode {
	if mode&0o010 != 0 {
		mode &^= fs.ModeSetgid
	}
	return mode &^ fs.ModeSetuid
}

// GetMode is Stat for the mode alone. It does not depend on the contents of a file, which others may keep changing.
func (t *Tree) GetMode(ctx context.Context, id format.FileID) (fs.FileMode, error) {
	var opened openedInode
	if !t.leases.View(func(view *readlease.View) bool {
		opened, _ = view.Get(getLeasedObject(id), inodeFactKey{}).(openedInode)
		return opened.attributes != nil
	}) {
		view, err := t.fetchInode(ctx, &wire.GetInodeRequest{File: id[:], OmitState: true})
		if err == nil {
			opened, err = t.openInode(ctx, id, view)
		}
		if err != nil {
			return 0, err
		}
		t.leaseInode(opened)
	}
	return fs.FileMode(opened.attributes.Mode), nil
}

// ClearSetID applies RemoveSetID to a file.
func (t *Tree) ClearSetID(ctx context.Context, id format.FileID) (Info, error) {
	info, err := t.Stat(ctx, id)
	if err != nil || info.Mode == RemoveSetID(info.Mode) {
		return info, err
	}
	return t.SetAttributes(ctx, id, AttributeChange{Mode: new(RemoveSetID(info.Mode))})
}
