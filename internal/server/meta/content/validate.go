package content

import (
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/meta/session"
)

// Limits of one request.
const (
	// MaxCommitBlocks covers an unaligned write of format.MaxWriteSize and the edge block after it.
	MaxCommitBlocks = format.MaxWriteSize/format.BlockSize + 2
	// MaxCommitEntries limits each of a commit's extents, read set and combined operations.
	MaxCommitEntries = 8192
	// MaxSealedSize limits a sealed length or a sealed result, in bytes.
	MaxSealedSize = 256
	// MaxLookupBlocks limits the blocks in all ranges of a lookup.
	MaxLookupBlocks = 65536
	// MaxLookupRanges limits the ranges of a lookup. Each can cost a disk read while commits wait.
	MaxLookupRanges = 8192
)

func newInvalidError(format string, arguments ...any) error {
	return errcode.New(errcode.InvalidArgument, format, arguments...)
}

func checkLimit[N int | uint64](name string, value, limit N) error {
	if value > limit {
		return errcode.New(errcode.TooLarge, "%s is %d, expected at most %d", name, value, limit)
	}
	return nil
}

// rangeValidator checks that block ranges are ascending, disjoint and within the largest file.
type rangeValidator struct{ end, blockCount uint64 }

func (v *rangeValidator) addRange(firstBlock uint64, blockCount uint32) error {
	switch {
	case blockCount == 0:
		return newInvalidError("range at block %d has block_count 0", firstBlock)
	case firstBlock < v.end:
		return newInvalidError("range starts at block %d, before the previous one ends at %d", firstBlock, v.end)
	case firstBlock > format.MaxBlockCount-uint64(blockCount):
		return errcode.New(errcode.TooLarge, "range of %d blocks at block %d ends past %d", blockCount, firstBlock, uint64(format.MaxBlockCount))
	}
	v.end = firstBlock + uint64(blockCount)
	v.blockCount += uint64(blockCount)
	return nil
}

func validateRanges(ranges []*wire.BlockRange) error {
	if err := checkLimit("lookup range count", len(ranges), MaxLookupRanges); err != nil {
		return err
	}
	var validator rangeValidator
	for _, blocks := range ranges {
		if err := validator.addRange(blocks.FirstBlock, blocks.BlockCount); err != nil {
			return err
		}
	}
	return checkLimit("lookup block count", validator.blockCount, MaxLookupBlocks)
}

// validateWriteID checks a write ID that is not a hole.
func validateWriteID(field []byte) error {
	writeID, err := format.ParseID[format.WriteID](field)
	if err == nil && writeID == (format.WriteID{}) {
		return newInvalidError("write ID is zero")
	}
	return err
}

// ValidateCommit checks everything about a commit that does not depend on the shard's state, and
// returns its file.
func ValidateCommit(request *wire.CommitRequest) (FileKey, error) {
	key, err := NewFileKey(request.Volume, request.File)
	if err != nil {
		return key, err
	}
	entryCount := max(len(request.Extents), len(request.ReadSet), len(request.Combined))
	if err := checkLimit("the length of extents, read_set or combined", entryCount, MaxCommitEntries); err != nil {
		return key, err
	}
	if err := validateOperations(request); err != nil {
		return key, err
	}
	if err := validateHole(request); err != nil {
		return key, err
	}
	if size := len(request.TrashVersion); size != 0 && size != format.IDSize {
		return key, newInvalidError("trash_version has %d bytes, expected 0 or %d", size, format.IDSize)
	}
	for _, version := range request.ReadSet {
		if size := len(version.WriteId); size != 0 && size != format.IDSize {
			return key, newInvalidError("read_set write ID of block %d has %d bytes, expected 0 or %d", version.BlockIndex, size, format.IDSize)
		}
	}
	var validator rangeValidator
	for _, e := range request.Extents {
		if err := validator.addRange(e.FirstBlock, e.BlockCount); err != nil {
			return key, err
		}
		if err := validateWriteID(e.WriteId); err != nil {
			return key, err
		}
	}
	if err := checkLimit("commit block count", validator.blockCount, MaxCommitBlocks); err != nil {
		return key, err
	}
	return key, validateEdge(request, validator.end)
}

func validateOperations(request *wire.CommitRequest) error {
	if err := validateOutcome(request.Operation, request.SealedResult); err != nil || len(request.Combined) == 0 {
		return err
	}
	identify := func(operation *wire.OperationID) [3]uint64 {
		return [3]uint64{operation.Session, uint64(operation.Slot), operation.Sequence}
	}
	seen := make(map[[3]uint64]bool, len(request.Combined)+1)
	seen[identify(request.Operation)] = true
	for _, combined := range request.Combined {
		operation := combined.Operation
		if err := validateOutcome(operation, combined.SealedResult); err != nil {
			return err
		}
		if seen[identify(operation)] {
			return newInvalidError("commit holds operation %d of session %d twice", operation.Sequence, operation.Session)
		}
		seen[identify(operation)] = true
	}
	return nil
}

func validateOutcome(operation *wire.OperationID, sealedResult []byte) error {
	if err := session.Validate(operation); err != nil {
		return err
	}
	return checkLimit("sealed_result size", len(sealedResult), MaxSealedSize)
}

// validateHole checks the hole of a commit, if it has one.
func validateHole(request *wire.CommitRequest) error {
	hole := request.Hole
	if hole == nil {
		return nil
	}
	if request.Create || request.Edge.GetTruncatedBlockCount() > 0 {
		return newInvalidError("a commit with a hole creates or truncates the file")
	}
	if err := new(rangeValidator).addRange(hole.FirstBlock, hole.BlockCount); err != nil {
		return err
	}
	return checkLimit("hole block count", uint64(hole.BlockCount), MaxCommitBlocks)
}

// validateEdge checks the edge change of a commit whose last extent ends at extentsEnd.
func validateEdge(request *wire.CommitRequest, extentsEnd uint64) error {
	edge := request.Edge
	if edge == nil {
		if request.Create {
			return newInvalidError("a creation has no edge")
		}
		return nil
	}
	hasExpected := len(edge.ExpectedWriteId) > 0
	switch {
	case edge.BlockCount == 0 || edge.BlockCount != extentsEnd:
		return newInvalidError("the last extent ends at block %d, but block_count is %d; the commit must write the edge block", extentsEnd, edge.BlockCount)
	case edge.TruncatedBlockCount > edge.BlockCount:
		return newInvalidError("truncated_block_count %d exceeds block_count %d", edge.TruncatedBlockCount, edge.BlockCount)
	case len(edge.SealedLength) == 0:
		return newInvalidError("sealed_length is empty")
	case request.Create && hasExpected:
		return newInvalidError("a creation has an expected_write_id")
	case !request.Create && !hasExpected && edge.TruncatedBlockCount != edge.BlockCount:
		return newInvalidError("expected_write_id is empty, but truncated_block_count %d differs from block_count %d", edge.TruncatedBlockCount, edge.BlockCount)
	case hasExpected && len(edge.ExpectedWriteId) != format.IDSize:
		return newInvalidError("expected_write_id has %d bytes, expected %d", len(edge.ExpectedWriteId), format.IDSize)
	}
	return checkLimit("sealed_length size", len(edge.SealedLength), MaxSealedSize)
}
