package content

import (
	"context"
	"encoding/binary"

	"github.com/blindfs/blindfs/internal/client/seal"
	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

const (
	// maxQueuedSize is the most data that a client hands to a combiner. It applies more by itself.
	maxQueuedSize = 64 << 10
	// queuedHeaderSize covers the kind (1 byte), the offset (8) and the data size (4).
	queuedHeaderSize = 13
	// mustExtendFlag is added to the kind of a write with mustExtend. Earlier clients use 0x80 for a weaker
	// condition. A combiner leaves out an operation with the other flag, which its own client then applies.
	mustExtendFlag = 0x40
)

// getEncodedSize returns the size of the plaintext of a queued operation. The padding makes it depend only
// on the number of blocks that a write touches, or that an append's data would fill.
func (m *mutation) getEncodedSize() int {
	var blockCount uint64
	switch first, last := m.getBoundaryBlocks(); m.kind {
	case kindWrite:
		blockCount = last - first + 1
	case kindAppend:
		blockCount = format.GetBlockCount(int64(len(m.data)))
	}
	return queuedHeaderSize + int(blockCount)*format.BlockSize
}

// encodeInto overwrites encoded, which has getEncodedSize bytes.
func (m *mutation) encodeInto(encoded []byte) {
	encoded[0] = byte(m.kind)
	if m.mustExtend {
		encoded[0] |= mustExtendFlag
	}
	binary.BigEndian.PutUint64(encoded[1:], uint64(m.offset))
	binary.BigEndian.PutUint32(encoded[9:], uint32(len(m.data)))
	clear(encoded[queuedHeaderSize+copy(encoded[queuedHeaderSize:], m.data):])
}

// decodeMutation parses the result of encodeInto, which the mutation's data then aliases.
func decodeMutation(encoded []byte) (mutation, error) {
	if len(encoded) < queuedHeaderSize {
		return mutation{}, errcode.New(errcode.Corrupt, "queued operation has %d bytes, expected at least %d", len(encoded), queuedHeaderSize)
	}
	m := mutation{kind: mutationKind(encoded[0]), offset: int64(binary.BigEndian.Uint64(encoded[1:]))}
	if m.kind == kindWrite|mustExtendFlag {
		m.kind, m.mustExtend = kindWrite, true
	}
	size, padded := uint64(binary.BigEndian.Uint32(encoded[9:])), encoded[queuedHeaderSize:]
	if m.kind < kindWrite || m.kind > kindTruncate || size > uint64(len(padded)) || (size == 0) != (m.kind == kindTruncate) {
		return mutation{}, errcode.New(errcode.Corrupt, "queued operation has kind %d and an invalid size", m.kind)
	}
	m.data = padded[:size]
	first, last := m.getBoundaryBlocks()
	m.includesEnd = m.kind == kindWrite && m.getEnd()%format.BlockSize == 0 && uint64(len(padded))/format.BlockSize > last-first+1
	return m, m.validate()
}

// isQueueable reports whether another client may apply m. It depends on block counts alone.
func (m *mutation) isQueueable() bool {
	if m.kind == kindWrite {
		first, last := m.getBoundaryBlocks()
		return last-first < maxQueuedSize/format.BlockSize
	}
	return m.kind <= kindTruncate && len(m.data) < maxQueuedSize
}

// getCopyContext returns the associated data that binds a copy of an operation to its combiner.
func getCopyContext(id *wire.OperationID, combinerID uint64, copyNumber uint32) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(session.GetSealContext(id), combinerID), copyNumber)
}

// sealCopy returns the transaction's only mutation, sealed for a combiner. That counts as a disclosure, unless it
// replaces t.staleCopy: both then have one copy number, which the combiner drafts only once. It invalidates the previous result.
func (t *transaction) sealCopy(combinerID uint64) *wire.QueuedOperation {
	id, copyNumber := t.operation.ID, t.staleCopy.GetCopyNumber()
	if !t.hasStaleCopy(combinerID) {
		t.disclosures.count++
		copyNumber = uint32(t.disclosures.count)
	}
	t.staleCopy = nil
	sealed := t.buffers.acquireCopyBuffer(t.mutations[0].getEncodedSize() + format.SealOverhead)
	t.mutations[0].encodeInto(seal.GetPlaintextRange(sealed))
	t.file.GetKeys().SealInPlace(seal.PurposeOperation, sealed, getCopyContext(id, combinerID, copyNumber))
	return &wire.QueuedOperation{Operation: id, SealedOperation: sealed, CombinerId: combinerID, CopyNumber: copyNumber}
}

// hasStaleCopy reports whether t.staleCopy is a copy of the current operation for the given combiner.
func (t *transaction) hasStaleCopy(combinerID uint64) bool {
	return combinerID != 0 && t.staleCopy.GetCombinerId() == combinerID && t.staleCopy.Operation == t.operation.ID
}

// openCopy authenticates a result of sealCopy for the given combiner, and decrypts it in place.
func (f *file) openCopy(ctx context.Context, queued *wire.QueuedOperation, combinerID uint64) (m mutation, err error) {
	err = f.UseKeys(ctx, func(keys *seal.FileKeys) error {
		encoded, err := keys.OpenInPlace(seal.PurposeOperation, queued.SealedOperation, getCopyContext(queued.Operation, combinerID, queued.CopyNumber))
		if err == nil {
			m, err = decodeMutation(encoded)
		}
		return err
	})
	m.operation = queued.Operation
	return m, err
}
