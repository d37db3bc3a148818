package content

import (
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

type mutationKind uint8

const (
	kindWrite mutationKind = iota + 1
	kindAppend
	kindTruncate
	kindZero // never queued or part of a batch
	kindEdit // never queued or part of a batch
)

// mutation is a change to a file's bytes, as the application asked for it.
type mutation struct {
	kind mutationKind
	// offset is where a write starts, or the length that a truncate sets.
	offset int64
	// data is not empty for a write or an append.
	data []byte
	// mustExtend makes a write fail unless the length of the file is offset.
	mustExtend bool
	// zeroCount and mayExtend are the arguments of ZeroRange.
	zeroCount int64
	mayExtend bool
	// edit changes the block at offset, for a kindEdit.
	edit BlockEditor
	// includesEnd adds the block at the end offset to the mutation; see mayReachEdge. It is fixed before the first
	// attempt: it matters only if the end is block-aligned, so servers that saw two attempts with different blocks
	// would learn the exact end.
	includesEnd bool
	// operation is set for another client's mutation.
	operation *wire.OperationID
}

func (m *mutation) validate() error {
	switch {
	case m.offset < 0:
		return errcode.New(errcode.InvalidArgument, "offset or length %d is negative", m.offset)
	case int64(len(m.data)) > format.MaxWriteSize:
		return errcode.New(errcode.TooLarge, "write of %d bytes exceeds the largest atomic write, %d bytes", len(m.data), int64(format.MaxWriteSize))
	case m.offset > format.MaxFileSize-int64(len(m.data)):
		return errcode.New(errcode.TooLarge, "offset %d plus %d bytes exceeds the largest file, %d bytes", m.offset, len(m.data), int64(format.MaxFileSize))
	}
	return nil
}

// getBoundaryBlocks returns the first and last block of a write, or the new edge block of a
// truncate twice. An append has no position of its own.
func (m *mutation) getBoundaryBlocks() (first, last uint64) {
	if m.includesEnd {
		return getBlockIndex(m.offset), getBlockIndex(m.getEnd())
	}
	return getBlockIndex(m.offset), getBlockIndex(max(m.offset, m.getEnd()-1))
}

func (m *mutation) getEnd() int64 { return m.offset + int64(len(m.data)) + m.zeroCount }
