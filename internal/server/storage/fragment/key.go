package fragment

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"iter"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

const (
	keySize       = 4 + 8 + format.IDSize + 8 + format.IDSize
	operationSize = 8 + 4 + 8 + 8
)

// Key names a fragment. Listings are ordered by its fields.
type Key struct {
	Group  uint32
	Volume format.VolumeID
	File   format.FileID
	// Window is the block index divided by format.FragmentBlocks.
	Window  uint64
	WriteID format.WriteID
}

// Range is a run of blocks of one fragment.
type Range struct {
	Group      uint32
	Volume     format.VolumeID
	File       format.FileID
	WriteID    format.WriteID
	FirstBlock uint64
	BlockCount uint32
}

// Operation is the only operation that may commit a fragment. The zero value stands for a fragment
// that is known to have committed, such as a copy from another replica.
type Operation struct {
	Session  uint64
	Slot     uint32
	Sequence uint64
	Nonce    uint64
}

func (k Key) String() string {
	return fmt.Sprintf("volume %d file %v window %d write ID %v", k.Volume, k.File, k.Window, k.WriteID)
}

// CompareWindow orders two keys of one group as listings do, but ignores their write IDs.
func (k Key) CompareWindow(other Key) int {
	return cmp.Or(cmp.Compare(k.Volume, other.Volume), bytes.Compare(k.File[:], other.File[:]), cmp.Compare(k.Window, other.Window))
}

// Compare orders keys as listings do.
func (k Key) Compare(other Key) int {
	return bytes.Compare(appendKey(make([]byte, 0, keySize), k), appendKey(make([]byte, 0, keySize), other))
}

// Ranges yields the runs of blocks.
func (k Key) Ranges(blocks Bitmap) iter.Seq[Range] {
	return func(yield func(Range) bool) {
		for first, count := range blocks.Runs() {
			r := Range{Group: k.Group, Volume: k.Volume, File: k.File, WriteID: k.WriteID,
				FirstBlock: k.Window*format.FragmentBlocks + uint64(first), BlockCount: uint32(count)}
			if !yield(r) {
				return
			}
		}
	}
}

// Key returns the fragment that holds r.
func (r Range) Key() Key {
	return Key{Group: r.Group, Volume: r.Volume, File: r.File, Window: r.FirstBlock / format.FragmentBlocks, WriteID: r.WriteID}
}

// Blocks returns the blocks of r.
func (r Range) Blocks() Bitmap { return NewBitmap(r.getFirstIndex(), int(r.BlockCount)) }

func (r Range) getFirstIndex() int { return int(r.FirstBlock % format.FragmentBlocks) }

// Validate checks that r is not empty and lies within one window of a file.
func (r Range) Validate() error {
	if r.BlockCount == 0 || r.BlockCount > uint32(format.FragmentBlocks-r.getFirstIndex()) || r.FirstBlock > format.MaxBlockCount-uint64(r.BlockCount) {
		return errcode.New(errcode.InvalidArgument, "range has first block %d and block count %d, expected at least 1 block within one window of %d blocks, below block %d",
			r.FirstBlock, r.BlockCount, format.FragmentBlocks, uint64(format.MaxBlockCount))
	}
	return nil
}

// validateBuffer checks r, and that buffer has the size of its sealed blocks.
func (r Range) validateBuffer(buffer []byte) error {
	if err := r.Validate(); err != nil {
		return err
	}
	if expected := int(r.BlockCount) * format.SealedBlockSize; len(buffer) != expected {
		return errcode.New(errcode.InvalidArgument, "sealed blocks have %d bytes, expected %d for block count %d", len(buffer), expected, r.BlockCount)
	}
	return nil
}

func appendKey(data []byte, k Key) []byte {
	data = binary.BigEndian.AppendUint32(data, k.Group)
	data = binary.BigEndian.AppendUint64(data, uint64(k.Volume))
	data = append(data, k.File[:]...)
	data = binary.BigEndian.AppendUint64(data, k.Window)
	return append(data, k.WriteID[:]...)
}

func decodeKey(data []byte) Key {
	return Key{
		Group:   binary.BigEndian.Uint32(data),
		Volume:  format.VolumeID(binary.BigEndian.Uint64(data[4:])),
		File:    format.FileID(data[12:]),
		Window:  binary.BigEndian.Uint64(data[28:]),
		WriteID: format.WriteID(data[36:]),
	}
}

func appendOperation(data []byte, o Operation) []byte {
	data = binary.LittleEndian.AppendUint64(data, o.Session)
	data = binary.LittleEndian.AppendUint32(data, o.Slot)
	data = binary.LittleEndian.AppendUint64(data, o.Sequence)
	return binary.LittleEndian.AppendUint64(data, o.Nonce)
}

func decodeOperation(data []byte) Operation {
	return Operation{
		Session:  binary.LittleEndian.Uint64(data),
		Slot:     binary.LittleEndian.Uint32(data[8:]),
		Sequence: binary.LittleEndian.Uint64(data[12:]),
		Nonce:    binary.LittleEndian.Uint64(data[20:]),
	}
}
