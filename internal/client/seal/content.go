package seal

import (
	"encoding/binary"
	"fmt"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

// SealedLengthSize is the size of every sealed length.
const SealedLengthSize = 8 + format.SealOverhead

// GetEpoch returns the key epoch that a sealed value claims, or 0 if it is too short to have one.
func GetEpoch(sealed []byte) uint32 {
	if len(sealed) < format.SealOverhead {
		return 0
	}
	return binary.BigEndian.Uint32(sealed)
}

// SealBlock seals the format.BlockSize bytes of plaintext into the format.SealedBlockSize bytes of
// destination, which must not overlap plaintext. It does not allocate.
func (f *FileKeys) SealBlock(destination, plaintext []byte, blockIndex uint64, id format.WriteID) {
	if len(destination) != format.SealedBlockSize || len(plaintext) != format.BlockSize {
		panic(fmt.Sprintf("seal: SealBlock called with len(destination) %d, len(plaintext) %d", len(destination), len(plaintext)))
	}
	context := encodeContentContext(blockIndex, id)
	f.seal(destination, purposeBlock, plaintext, context[:])
}

// OpenBlock opens sealed into the format.BlockSize bytes of destination, which must not overlap
// sealed. After a failure, destination holds no unauthenticated plaintext, but its previous contents
// may be lost. A successful call does not allocate.
func (f *FileKeys) OpenBlock(destination, sealed []byte, blockIndex uint64, id format.WriteID) error {
	if len(destination) != format.BlockSize {
		panic(fmt.Sprintf("seal: OpenBlock called with len(destination) %d", len(destination)))
	}
	var failure *errcode.Error
	if len(sealed) == format.SealedBlockSize {
		context := encodeContentContext(blockIndex, id)
		_, failure = f.open(destination[:0], purposeBlock, sealed, context[:])
	} else {
		failure = errcode.New(errcode.Corrupt, "sealed size is %d, expected %d", len(sealed), format.SealedBlockSize)
	}
	if failure != nil {
		return errcode.New(failure.Code, "open block %d of file %v, write ID %s: %s", blockIndex, f.file, id.String(), failure.Message)
	}
	return nil
}

// SealLength seals a file length, bound to its block count and to the write ID of its edge block.
func (f *FileKeys) SealLength(length int64, edge format.WriteID) []byte {
	var plaintext [8]byte
	binary.BigEndian.PutUint64(plaintext[:], uint64(length))
	context := encodeContentContext(format.GetBlockCount(length), edge)
	return f.SealMessage(purposeLength, plaintext[:], context[:])
}

// OpenLength returns the length of a file with the given block count and edge block.
func (f *FileKeys) OpenLength(sealed []byte, blockCount uint64, edge format.WriteID) (int64, error) {
	if len(sealed) != SealedLengthSize {
		return 0, errcode.New(errcode.Corrupt, "open length of file %v: sealed size is %d, expected %d", f.file, len(sealed), SealedLengthSize)
	}
	context := encodeContentContext(blockCount, edge)
	plaintext, err := f.OpenMessage(purposeLength, sealed, context[:])
	if err != nil {
		return 0, err
	}
	length := binary.BigEndian.Uint64(plaintext)
	if length > format.MaxFileSize || format.GetBlockCount(int64(length)) != blockCount {
		return 0, errcode.New(errcode.Corrupt, "open length of file %v: length is out of range for block count %d", f.file, blockCount)
	}
	return int64(length), nil
}

// encodeContentContext encodes a block index or block count, and a write ID.
func encodeContentContext(number uint64, id format.WriteID) (context [8 + format.IDSize]byte) {
	binary.BigEndian.PutUint64(context[:], number)
	copy(context[8:], id[:])
	return context
}
