package content

import (
	"context"
	"math"
	"slices"

	"github.com/blindfs/blindfs/internal/protocol/format"
)

// ProbeExtents fetches the last block of each extent of a file, which stands for the others because storage servers
// keep them as one record. It fails with DataMissing or Corrupt if one is lost.
func (s *Store) ProbeExtents(ctx context.Context, id format.FileID) error {
	return s.probeExtents(ctx, s.getFile(id), nil)
}

func (s *Store) probeExtents(ctx context.Context, f *file, pin *Pin) error {
	for first := uint64(0); ; {
		state, extents, next, err := s.findRetired(ctx, f, pin, math.MaxUint32, first, math.MaxUint32) // Every extent is below this epoch.
		if err != nil {
			return err
		}
		for index, found := range extents {
			extents[index] = found.getPiece(found.end-1, 1)
		}
		for batch := range slices.Chunk(extents, format.FragmentBlocks) {
			if err := f.fetchBlocks(ctx, batch, fetchNormal, nil, func(uint64) []byte { return newPlaintext() }); err != nil {
				return err
			}
		}
		if first = next; first >= state.BlockCount {
			return nil
		}
	}
}
