package content

import (
	"bytes"
	"context"
	"slices"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// ReferencesVersion reports whether the file's map names writeID for one of blocks. It reads no block, and
// accepts an incomplete file.
func (s *Store) ReferencesVersion(ctx context.Context, id format.FileID, blocks *wire.BlockRange, writeID []byte) (bool, error) {
	return s.getFile(id).referencesVersion(ctx, &wire.LookupRequest{Ranges: []*wire.BlockRange{blocks}, AllowIncomplete: true}, writeID)
}

func (f *file) referencesVersion(ctx context.Context, request *wire.LookupRequest, writeID []byte) (bool, error) {
	current, err := f.lookUp(ctx, request)
	if err != nil {
		return false, err
	}
	return slices.ContainsFunc(current.extents, func(e extent) bool { return bytes.Equal(e.writeID[:], writeID) }), nil
}
