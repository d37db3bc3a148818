package namespace

// A directory is listed in the order of its name hashes. A position is a prefix of such a hash that fits
// the offset of telldir(3). A hash starts with its inverted epoch, whose leading ones are replaced by
// their count, so that nearly all bits of a position tell names apart.

import (
	"context"
	"encoding/binary"
	"math"
	"math/bits"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

const (
	maxLeadingOnes = 31
	// positionHashBits is the number of bits that a position keeps after the leading ones.
	positionHashBits = 57
)

// PositionedEntry is an Entry with its position, which is below 2^62. It is the same for every client, and
// does not change while the name exists.
type PositionedEntry struct {
	Entry
	Position uint64
}

func getPosition(nameHash []byte) uint64 {
	high, low := binary.BigEndian.Uint64(nameHash), binary.BigEndian.Uint64(nameHash[8:])
	oneCount := min(bits.LeadingZeros64(^high), maxLeadingOnes)
	return uint64(oneCount)<<positionHashBits | (high<<oneCount|low>>(64-oneCount))>>(64-positionHashBits)
}

// NewDirectoryCursor returns the cursor from which a listing has the entries at position and after it.
func NewDirectoryCursor(position uint64) []byte {
	oneCount, rest := min(position>>positionHashBits, maxLeadingOnes+1), position<<(64-positionHashBits)
	high, low := ^(uint64(math.MaxUint64)>>oneCount)|rest>>oneCount, rest<<(64-oneCount)
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, high), low)
}

// ReadDirectoryWithPositions is ReadDirectory. The positions of a page increase strictly.
func (t *Tree) ReadDirectoryWithPositions(ctx context.Context, id format.FileID, cursor []byte) (positioned []PositionedEntry, next []byte, err error) {
	entries, hashes, next, err := t.readPage(ctx, id, cursor)
	if err != nil {
		return nil, nil, err
	}
	positioned = make([]PositionedEntry, len(entries))
	var minPosition uint64
	for i, hash := range hashes {
		if len(hash) != wire.NameHashSize {
			return nil, nil, errcode.New(errcode.Corrupt, "name hash in directory %s has %d bytes, expected %d", id, len(hash), wire.NameHashSize)
		}
		positioned[i] = PositionedEntry{entries[i], max(getPosition(hash), minPosition)}
		minPosition = positioned[i].Position + 1
	}
	return positioned, next, nil
}
