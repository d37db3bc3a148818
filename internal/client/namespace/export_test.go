package namespace

import (
	"context"

	"github.com/blindfs/blindfs/internal/client/seal"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

var (
	PadAttributes = padAttributes
	SealVersioned = sealVersioned
)

func (t *Tree) GetKeys() *seal.Keys { return t.volume.Keys() }

func (t *Tree) OpenInfo(ctx context.Context, id format.FileID, view *wire.InodeView) (Info, error) {
	return t.openInfo(ctx, id, view)
}

func (t *Tree) OpenEntry(ctx context.Context, parent format.FileID, view *wire.InodeView) (string, format.FileID, error) {
	return t.openEntry(ctx, parent, view)
}

func (t *Tree) VerifyEntry(ctx context.Context, parent format.FileID, name string, view *wire.InodeView) (format.FileID, error) {
	_, child, err := t.verifyEntry(ctx, entryName{parent, name}, view)
	return child, err
}
