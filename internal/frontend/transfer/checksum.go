package transfer

import (
	"context"
	"encoding/binary"
	"os"

	"github.com/cespare/xxhash/v2"

	"github.com/blindfs/blindfs/internal/base/sparse"
)

const checksumBlockSize = 4096

// sparseChecksum hashes the blocks that are not zero, because a read can turn a preallocated hole into data.
type sparseChecksum struct {
	hash       *xxhash.Digest
	blockIndex int64
	block      [checksumBlockSize]byte
}

func newSparseChecksum() *sparseChecksum { return &sparseChecksum{hash: xxhash.New()} }

// addData expects increasing offsets.
func (c *sparseChecksum) addData(offset int64, data []byte) {
	for len(data) > 0 {
		if index := offset / checksumBlockSize; index != c.blockIndex {
			c.flushBlock()
			c.blockIndex = index
		}
		byteCount := copy(c.block[offset%checksumBlockSize:], data)
		offset, data = offset+int64(byteCount), data[byteCount:]
	}
}

func (c *sparseChecksum) flushBlock() {
	if c.block != [checksumBlockSize]byte{} {
		_, _ = c.hash.Write(binary.LittleEndian.AppendUint64(nil, uint64(c.blockIndex)))
		_, _ = c.hash.Write(c.block[:])
		clear(c.block[:])
	}
}

func (c *sparseChecksum) computeSum() uint64 {
	c.flushBlock()
	return c.hash.Sum64()
}

// computeFileChecksum expects file to be at offset 0.
func computeFileChecksum(ctx context.Context, file *os.File) (_ uint64, err error) {
	checksum, reader := newSparseChecksum(), sparse.NewReader(file, 1<<20)
	for chunk := (sparse.Chunk{}); !chunk.IsLast; {
		if chunk, err = reader.ReadChunk(chunk.Data); err != nil {
			return 0, err
		}
		if err := ctx.Err(); err != nil {
			return 0, err
		}
		checksum.addData(chunk.Offset, chunk.Data)
	}
	return checksum.computeSum(), nil
}
