package content

import (
	"context"
	"math"
	"slices"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// MaxBatchLength is the most changes in a Batch. Each adds up to two entries to the commit's read set.
const MaxBatchLength = 2048

// Change is a write, append or truncate that has not been applied.
type Change struct{ mutation mutation }

// NewWrite returns the Change of WriteAt. It keeps data, which must not be empty.
func NewWrite(data []byte, offset int64) Change {
	return Change{mutation{kind: kindWrite, offset: offset, data: data}}
}

// NewExtension is NewWrite for a write at the end. Its commit fails with Conflict unless the size is offset.
func NewExtension(data []byte, offset int64) Change {
	return Change{mutation{kind: kindWrite, offset: offset, data: data, mustExtend: true}}
}

// NewAppend returns the Change of Append. It keeps data, which must not be empty.
func NewAppend(data []byte) Change { return Change{mutation{kind: kindAppend, data: data}} }

// NewTruncate returns the Change of Truncate.
func NewTruncate(length int64) Change { return Change{mutation{kind: kindTruncate, offset: length}} }

// IsTruncate reports whether c is from NewTruncate.
func (c Change) IsTruncate() bool { return c.mutation.kind == kindTruncate }

// Validate reports the errors that do not depend on the file.
func (c Change) Validate() error {
	if c.mutation.kind != kindTruncate && len(c.mutation.data) == 0 {
		return errcode.New(errcode.InvalidArgument, "a write or append in a batch has no data")
	}
	return c.mutation.validate()
}

// Clone returns c with its own copy of the data, which is from AcquireData.
func (c Change) Clone() (clone Change, release func()) {
	clone = c
	clone.mutation.data, release = AcquireData(len(c.mutation.data))
	copy(clone.mutation.data, c.mutation.data)
	return clone, release
}

// AcquireData returns size arbitrary bytes for the data of a Change. Calling release is optional, and invalidates them.
// Large sizes come from a pool, because the page faults of new memory take longer than the copy into it.
func AcquireData(size int) (data []byte, release func()) {
	if size < maxCachedBlocks*format.BlockSize || size > rpc.MaxMessageSize {
		return make([]byte, size), func() {}
	}
	buffer := rpc.AcquireBuffer(size)
	return buffer.GetBytes()[:size], buffer.Release
}

// GetBlockCount returns the number of blocks that c touches. An append counts as block-aligned.
func (c Change) GetBlockCount() int64 {
	first, last := c.mutation.getBoundaryBlocks()
	return int64(last-first) + 1
}

// Batch is a sequence of changes to one file.
type Batch []Change

// ReplacesContents reports whether the batch truncates the file to 0 bytes.
func (b Batch) ReplacesContents() bool {
	return slices.ContainsFunc(b, func(c Change) bool { return c.mutation.kind == kindTruncate && c.mutation.offset == 0 })
}

// Commit applies a batch in order, as one generation.
func (s *Store) Commit(ctx context.Context, id format.FileID, batch Batch) error {
	return s.CommitIfUnchanged(ctx, id, batch, 0)
}

// CommitIfUnchanged is like Commit, but fails with Conflict if the plaintext has changed since
// expectedPlaintextGeneration. That must be one that the file has had, or 0 for no condition.
func (s *Store) CommitIfUnchanged(ctx context.Context, id format.FileID, batch Batch, expectedPlaintextGeneration uint64) error {
	return s.commitBatch(ctx, id, batch, generationCondition{plaintextGeneration: expectedPlaintextGeneration})
}

func (s *Store) commitBatch(ctx context.Context, id format.FileID, batch Batch, condition generationCondition) error {
	if len(batch) == 0 {
		return nil
	}
	if len(batch) > MaxBatchLength {
		return errcode.New(errcode.TooLarge, "batch has %d changes, expected at most %d", len(batch), MaxBatchLength)
	}
	mutations := make([]mutation, len(batch))
	for index, change := range batch {
		if err := change.Validate(); err != nil {
			return err
		}
		mutations[index] = change.mutation
	}
	t := s.newTransaction(id, mutations...)
	t.condition, t.isCombiningDisabled = condition, condition.plaintextGeneration != 0 // A combiner would not check it.
	_, err := t.run(ctx)
	return err
}

// Overlay applies b to buffer, which holds the bytes from offset on of a file with the given size, and returns
// the new size. buffer holds zeros past the size, and may be empty.
func (b Batch) Overlay(buffer []byte, offset, size int64) int64 {
	for index := range b {
		m := b[index].mutation
		switch m.kind {
		case kindTruncate:
			clear(buffer[min(max(m.offset-offset, 0), int64(len(buffer))):])
			size = m.offset
			continue
		case kindAppend:
			m.offset = size
		}
		copyOverlap(buffer, offset, m.data, m.offset)
		size = max(size, m.offset+int64(len(m.data)))
	}
	return size
}

// getCoveringRange returns the blocks from the first to the last that mutations name, as far as a range
// can hold them, or nil if all are appends.
func getCoveringRange(mutations []mutation) *wire.BlockRange {
	indices := getBaseIndices(mutations, nil)
	if len(indices) == 0 {
		return nil
	}
	return &wire.BlockRange{FirstBlock: indices[0], BlockCount: uint32(min(indices[len(indices)-1]-indices[0]+1, math.MaxUint32))}
}
