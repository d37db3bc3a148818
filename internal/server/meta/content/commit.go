package content

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/meta/readlease"
	"github.com/blindfs/blindfs/internal/server/meta/session"
)

// Commit checks a commit as wire.CommitRequest specifies and, if it passes, issues the file's next
// generation.
func (b *Batch) Commit(request *wire.CommitRequest) (*wire.CommitResponse, error) {
	key, err := ValidateCommit(request)
	if err != nil {
		return nil, err
	}
	if err := b.shard.checkOwner(key); err != nil {
		return nil, err
	}
	result, duplicate, err := session.Begin(b.tx, request.Operation)
	if err != nil {
		return nil, err
	}
	if duplicate {
		return &wire.CommitResponse{Status: wire.CommitResponse_DUPLICATE, SealedResult: result, AppliedGeneration: GetPlaintextGeneration(b.tx, key)}, nil
	}

	e := b.editForCommit(key)
	if err := e.openForCommit(request); err != nil {
		return nil, err
	}
	if err := checkRequiredGeneration(e.record, key, request.RequiredGeneration); err != nil {
		return nil, err
	}
	if err := e.checkNotFrozen(); err != nil {
		return nil, err
	}
	fence := LoadVolumeFence(b.tx, key.Volume)
	if err := fence.CheckNotFrozen(); err != nil {
		return nil, err
	}
	if err := e.checkFences(request.Extents, fence.GetLowestNewKeyEpoch()); err != nil {
		return nil, err
	}
	if expected := request.ExpectedFreezes; expected != nil && expected.Count != e.record.FreezeCount {
		return &wire.CommitResponse{Status: wire.CommitResponse_CONFLICT, ActualFreezes: &wire.FreezeCount{Count: e.record.FreezeCount}}, nil
	}
	if request.AttributeVersion != 0 && request.AttributeVersion < e.record.ModeVersion {
		return &wire.CommitResponse{Status: wire.CommitResponse_CONFLICT, ModeVersion: e.record.ModeVersion}, nil
	}
	if check := request.LockCheck; check != nil && isLockCheckOutdated(b.tx, key, request.Operation.Session, check) {
		return &wire.CommitResponse{Status: wire.CommitResponse_CONFLICT, HasLaterLocks: true}, nil
	}
	if e.hasConflict(request) {
		return &wire.CommitResponse{Status: wire.CommitResponse_CONFLICT}, nil
	}
	if err := e.checkWriteIDsUnused(request); err != nil {
		return nil, err
	}
	reservedGrowth, unreservedGrowth := e.splitGrowth(request)
	if err := e.checkQuota(unreservedGrowth); err != nil {
		return nil, err
	}
	if err := cmp.Or(e.checkTruncation(request.Edge), e.checkHole(request)); err != nil {
		return nil, err
	}

	if err := readlease.Check(b.tx, key.Volume, request.OwnLeases, readlease.Object{File: key.File, IsContents: true}); err != nil {
		return nil, err
	}
	e.preserveState(&fence)
	if len(request.TrashVersion) > 0 {
		e.advanceTrashVersion(request)
	}
	e.skipLostGenerations()
	e.startRetainedIndex(request)
	e.applyCommit(request)
	b.consumeQuotaReservation(request.Operation.Session, key.Volume, reservedGrowth)
	session.Record(b.tx, request.Operation, request.SealedResult)
	for _, combined := range request.Combined {
		session.Record(b.tx, combined.Operation, combined.SealedResult)
	}
	if b.OmitsCommitResponses {
		return nil, nil //nolint:nilnil // The caller has asked for no response.
	}
	return &wire.CommitResponse{Status: wire.CommitResponse_COMMITTED, State: e.record.State, FragmentedPages: e.fragmentedPages}, nil
}

// openForCommit checks that the file exists or, for a creation, starts it at generation 0.
func (e *editor) openForCommit(request *wire.CommitRequest) error {
	if !request.Create {
		return cmp.Or(e.checkComplete(), e.checkNotTrashed(request))
	}
	if e.record.State != nil {
		return errcode.New(errcode.Exists, "file ID %s is in use", e.key.File)
	}
	e.record.State = new(wire.FileState)
	e.record.Creator, e.record.IsTrashed = request.Operation.Session, isTrashCopyCommit(request)
	return nil
}

// hasConflict is the commit check. A commit passes only if the generation and the edge block are those that it
// expects, it stays below the edge block unless it changes it, its read set is current, and no operation
// that it combines has finished.
func (f *file) hasConflict(request *wire.CommitRequest) bool {
	state := f.record.State
	if request.ExpectedGeneration != 0 && !hasExpectedGeneration(state, request) {
		return true
	}
	if edge := request.Edge; edge != nil {
		if len(edge.ExpectedWriteId) > 0 && !bytes.Equal(edge.ExpectedWriteId, state.EdgeWriteId) {
			return true
		}
	} else if count := len(request.Extents); count > 0 {
		if last := request.Extents[count-1]; last.FirstBlock+uint64(last.BlockCount) >= state.BlockCount {
			return true
		}
	}
	if hole := request.Hole; hole != nil && hole.FirstBlock+uint64(hole.BlockCount) >= state.BlockCount {
		return true
	}
	for _, version := range request.ReadSet {
		var expected format.WriteID
		copy(expected[:], version.WriteId)
		if f.getWriteID(version.BlockIndex) != expected {
			return true
		}
	}
	return slices.ContainsFunc(request.Combined, func(combined *wire.CombinedOperation) bool {
		outcome, _ := session.GetOutcome(f.reader, combined.Operation)
		return outcome != session.Pending
	})
}

func hasExpectedGeneration(state *wire.FileState, request *wire.CommitRequest) bool {
	expected, current := request.ExpectedGeneration, state.Generation-state.ResealCount
	if !request.AllowOwnChanges || state.WriterSession != request.Operation.Session {
		return expected == current
	}
	return state.PreviousWriterGeneration <= expected && expected <= current && !format.IsRecoveryBetweenGenerations(expected, current)
}

// recordWriter precedes a change of the plaintext.
func recordWriter(state *wire.FileState, request *wire.CommitRequest) {
	if !request.RecordWriter {
		state.ClearWriter()
	} else if writer := request.GetWriterSession(); writer == 0 || writer != state.WriterSession {
		state.WriterSession, state.PreviousWriterGeneration = writer, state.Generation-state.ResealCount
	}
}

// checkTruncation refuses a commit that shrinks the file without a truncation, or whose range tombstone does not fit.
func (f *file) checkTruncation(edge *wire.EdgeChange) error {
	switch blockCount := f.record.State.BlockCount; {
	case edge == nil:
	case edge.TruncatedBlockCount == 0 && edge.BlockCount < blockCount:
		return newInvalidError("block_count %d is below the current %d, but truncated_block_count is 0", edge.BlockCount, blockCount)
	case edge.TruncatedBlockCount > 0 && f.needsRangeTombstone(edge.TruncatedBlockCount) && len(f.record.RangeTombstones) >= maxRangeTombstoneCount:
		return errcode.New(errcode.Overloaded, "file %s has %d truncations that are not yet swept", f.key.File, len(f.record.RangeTombstones))
	}
	return nil
}

func (e *editor) applyCommit(request *wire.CommitRequest) {
	state, edge := e.record.State, request.Edge
	generation := state.Generation + 1
	kind := wire.Change_SUPERSEDED
	if edge.GetTruncatedBlockCount() > 0 {
		// The old version of the new edge block holds truncated bytes too.
		kind = wire.Change_TRUNCATED
		e.truncateBlocks(edge.TruncatedBlockCount, generation)
	}
	if request.Hole != nil {
		kind = wire.Change_TRUNCATED
		e.punchHole(request, generation)
	}
	for _, committed := range request.Extents {
		e.insertExtent(committed, generation, kind)
	}
	if request.Reseal {
		state.ResealCount++
	} else {
		recordWriter(state, request)
		state.CommitTimeNs, state.ResealCount = e.batch.timeNs, 0
	}
	state.Generation = generation
	if edge != nil {
		e.recordResize(edge.BlockCount)
		state.BlockCount, state.SealedLength = edge.BlockCount, edge.SealedLength
		state.EdgeWriteId = request.Extents[len(request.Extents)-1].WriteId
	}
	if request.Create {
		e.batch.tx.Set(makeCreationKey(e.record.Creator, e.key), []byte{})
	}
	e.save()
}
