package namespace

import (
	"context"
	"io/fs"

	"github.com/blindfs/blindfs/internal/protocol/format"
)

// RemoveSetID returns mode as a write leaves it. It keeps the setgid bit of a file that its group cannot
// execute, as Linux does.
func RemoveSetID(mode fs.FileMode) fs.FileMode {
	if mode&0o010 != 0 {
		mode &^= fs.ModeSetgid
	}
	return mode &^ fs.ModeSetuid
}

// ClearSetID applies RemoveSetID to a file.
func (t *Tree) ClearSetID(ctx context.Context, id format.FileID) (Info, error) {
	info, err := t.Stat(ctx, id)
	if err != nil || info.Mode == RemoveSetID(info.Mode) {
		return info, err
	}
	return t.SetAttributes(ctx, id, AttributeChange{Mode: new(RemoveSetID(info.Mode))})
}
