package content

import (
	"context"
	"errors"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// Extend atomically makes a file at least length bytes long. It reserves no space.
func (s *Store) Extend(ctx context.Context, id format.FileID, length int64) error {
	return s.ZeroRange(ctx, id, length, 0, true)
}

// ZeroRange replaces byteCount bytes at offset with zeros, and frees the blocks strictly between the
// first and the last that it touches. It extends the file only if mayExtend is set. Like a write, it
// is atomic up to format.MaxWriteSize bytes.
func (s *Store) ZeroRange(ctx context.Context, id format.FileID, offset, byteCount int64, mayExtend bool) error {
	if offset < 0 || byteCount < 0 {
		return errcode.New(errcode.InvalidArgument, "offset %d or byte count %d is negative", offset, byteCount)
	}
	if !mayExtend {
		offset = min(offset, format.MaxFileSize)
		byteCount = min(byteCount, format.MaxFileSize-offset)
	} else if offset > format.MaxFileSize-byteCount {
		return errcode.New(errcode.TooLarge, "offset %d plus %d bytes exceeds the largest file, %d bytes", offset, byteCount, int64(format.MaxFileSize))
	}
	for end := offset + byteCount; ; {
		size := min(end-offset, format.MaxWriteSize)
		isLast := offset+size == end
		m := mutation{kind: kindZero, offset: offset, zeroCount: size, mayExtend: mayExtend && isLast}
		if _, err := s.newTransaction(id, m).run(ctx); err != nil || isLast {
			return err
		}
		next, err := s.Seek(ctx, id, offset+size, SeekData)
		if errors.Is(err, errcode.NotFound) {
			next = end
		} else if err != nil {
			return err
		}
		offset = min(next, end-1)
	}
}

// rewritesEdge reports whether m is a kindZero or kindEdit whose effect depends on the length under state.
func (m *mutation) rewritesEdge(state *fileState) bool {
	_, last := m.getBoundaryBlocks()
	return (m.kind == kindZero || m.kind == kindEdit) && state != nil && (m.mayExtend || last >= state.getEdgeIndex())
}

// zero applies a kindZero to an empty draft. Boundary blocks are rewritten even if it covers them
// whole, because freeing them would reveal the alignment of the range.
func (d *draft) zero(m mutation) error {
	first, last := m.getBoundaryBlocks()
	edge, end := getBlockIndex(d.length), m.offset+m.zeroCount
	indices := []uint64{first, last}
	if d.hasEdge = m.rewritesEdge(d.base.state); d.hasEdge {
		indices = append(indices, edge)
	}
	for _, index := range indices {
		if _, isStored := d.base.blocks.findBlock(index); !isStored {
			continue
		}
		zeroed, start := newPlaintext(), getBlockOffset(index)
		if m.offset > start || end < min(start+format.BlockSize, d.length) {
			old, err := d.getBlock(index)
			if err != nil {
				return err
			}
			copy(zeroed, old)
			clear(zeroed[min(max(m.offset-start, 0), format.BlockSize):min(max(end-start, 0), format.BlockSize)])
		}
		d.blocks.setPlaintext(index, zeroed)
	}
	if holeEnd := min(last, edge); first+1 < holeEnd {
		d.hole = &wire.BlockRange{FirstBlock: first + 1, BlockCount: uint32(holeEnd - first - 1)}
	}
	if m.mayExtend && end > d.length {
		if d.length = end; getBlockIndex(end) > edge {
			d.blocks.setPlaintext(getBlockIndex(end), newPlaintext())
		}
	}
	return nil
}
