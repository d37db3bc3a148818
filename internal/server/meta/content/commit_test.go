package content

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/meta/session"
)

func TestTrapResentAppendDoesNotConflictWithItself(t *testing.T) {
	f := newFixture(t)
	key := f.createFile(1)
	request := f.newEdgeWrite(key, 0, 2)
	request.SealedResult = []byte("offset")
	f.commit(request)

	response := f.requireStatus(request, wire.CommitResponse_DUPLICATE)
	require.Equal(t, []byte("offset"), response.SealedResult)

	prepared := f.newEdgeWrite(key, 1, 3) // The same operation, prepared again under the new state.
	prepared.Operation = request.Operation
	f.requireStatus(prepared, wire.CommitResponse_DUPLICATE)
	require.EqualValues(t, 2, f.getState(key).Generation)
}

// The block counts select a truncation that is applied at once and one that is a range tombstone.
var truncationSizes = map[string]uint64{"immediate": 10, "range tombstone": 5000}

func TestTrapBlockTruncatedToHoleConflicts(t *testing.T) {
	for name, blockCount := range truncationSizes {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			key := f.createFile(blockCount)
			version := f.readVersion(key, 5)
			f.commit(f.newTruncate(key, 2))
			f.commit(f.newTruncate(key, blockCount))

			write := f.newWrite(key, 5, 6)
			write.ReadSet = []*wire.BlockVersion{version}
			f.requireStatus(write, wire.CommitResponse_CONFLICT)
			require.Empty(t, f.readMap(key, 5, 6))
			write.ReadSet = []*wire.BlockVersion{{BlockIndex: 5}}
			f.commit(write)
		})
	}
}

func TestTrapTruncateThenExtendInOneCommit(t *testing.T) {
	for name, blockCount := range truncationSizes {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			key := f.createFile(blockCount)
			request := f.newEdgeWrite(key, blockCount+5, blockCount+6)
			request.Extents = []*wire.Extent{f.newExtent(1, 2), f.newExtent(4, 5), request.Extents[0]}
			request.Edge.TruncatedBlockCount = 2
			f.commit(request)

			expected := expandExtents(request.Extents)
			expected[0] = format.WriteID(f.readVersion(key, 0).WriteId)
			require.Equal(t, expected, f.readMap(key, 0, blockCount+10))
			f.finishSweeps()
			require.Equal(t, expected, f.readMap(key, 0, blockCount+10))
		})
	}
}

func TestTrapCombinedBatchWithFinishedOperation(t *testing.T) {
	f := newFixture(t)
	key := f.createFile(1)
	first, second := f.newOperation(2), f.newOperation(3)
	own := f.newEdgeWrite(key, 0, 1)
	own.Operation = second
	f.commit(own)

	batch := f.newEdgeWrite(key, 0, 2)
	batch.Combined = []*wire.CombinedOperation{{Operation: first, SealedResult: []byte("first")}, {Operation: second}}
	f.requireStatus(batch, wire.CommitResponse_CONFLICT)
	require.Equal(t, session.Pending, f.getOutcome(first))
	require.Equal(t, session.Pending, f.getOutcome(batch.Operation))

	batch.Combined = batch.Combined[:1]
	f.commit(batch)
	own.Operation = first
	require.Equal(t, []byte("first"), f.requireStatus(own, wire.CommitResponse_DUPLICATE).SealedResult)
}

func TestCommitCheck(t *testing.T) {
	f := newFixture(t)
	key := f.createFile(10)
	staleAppend, truncate := f.newEdgeWrite(key, 9, 11), f.newTruncate(key, 4)
	truncate.ReadSet = []*wire.BlockVersion{f.readVersion(key, 3)}
	f.requireStatus(f.newWrite(key, 8, 10), wire.CommitResponse_CONFLICT) // It touches the edge block.
	f.commit(f.newWrite(key, 8, 9))
	f.commit(f.newEdgeWrite(key, 9, 12))

	staleAppend.Operation = f.newOperation(testSession)
	staleAppend.ReadSet = []*wire.BlockVersion{{BlockIndex: 11}, {BlockIndex: 8}, {BlockIndex: 8}, {BlockIndex: math.MaxUint64}}
	f.requireStatus(staleAppend, wire.CommitResponse_CONFLICT)
	require.EqualValues(t, 12, f.getState(key).BlockCount)
	require.Len(t, f.readMap(key, 8, 12), 4)
	staleAppend.ReadSet = nil
	f.requireStatus(staleAppend, wire.CommitResponse_CONFLICT)

	truncate.Operation = f.newOperation(testSession)
	f.commit(truncate) // A pure truncate does not depend on the old edge.
	f.requireStatus(f.newWrite(key, 5, 6), wire.CommitResponse_CONFLICT)

	_, creation := f.newCreation(1)
	creation.File = key.File[:]
	f.requireFailure(creation, errcode.Exists)
	f.deleteFile(key)
	f.requireFailure(f.newWrite(key, 0, 1), errcode.FileDeleted)
}

func TestInvalidCommitChangesNothing(t *testing.T) {
	f := newFixture(t)
	key := f.createFile(10)
	type request = wire.CommitRequest
	for name, test := range map[string]struct {
		corrupt  func(*request)
		expected errcode.Code
	}{
		"no volume":                 {func(r *request) { r.Volume = 0 }, errcode.InvalidArgument},
		"short file ID":             {func(r *request) { r.File = r.File[1:] }, errcode.InvalidArgument},
		"no operation":              {func(r *request) { r.Operation = nil }, errcode.InvalidArgument},
		"slot":                      {func(r *request) { r.Operation.Slot = format.MaxSlots }, errcode.InvalidArgument},
		"long result":               {func(r *request) { r.SealedResult = make([]byte, MaxSealedSize+1) }, errcode.TooLarge},
		"read set write ID":         {func(r *request) { r.ReadSet = []*wire.BlockVersion{{WriteId: []byte{1}}} }, errcode.InvalidArgument},
		"long read set":             {func(r *request) { r.ReadSet = make([]*wire.BlockVersion, MaxCommitEntries+1) }, errcode.TooLarge},
		"empty extent":              {func(r *request) { r.Extents[0].BlockCount = 0 }, errcode.InvalidArgument},
		"zero write ID":             {func(r *request) { clear(r.Extents[0].WriteId) }, errcode.InvalidArgument},
		"overlap":                   {func(r *request) { r.Extents = append(r.Extents, r.Extents[0]) }, errcode.InvalidArgument},
		"overflow":                  {func(r *request) { r.Extents[0].FirstBlock = math.MaxUint64 }, errcode.TooLarge},
		"too many blocks":           {func(r *request) { r.Extents[0].BlockCount = MaxCommitBlocks + 1 }, errcode.TooLarge},
		"edge not written":          {func(r *request) { r.Edge.BlockCount++ }, errcode.InvalidArgument},
		"no extents":                {func(r *request) { r.Extents, r.Edge.BlockCount = nil, 0 }, errcode.InvalidArgument},
		"truncation past the end":   {func(r *request) { r.Edge.TruncatedBlockCount = 13 }, errcode.InvalidArgument},
		"shrink without truncation": {func(r *request) { r.Extents[0].FirstBlock, r.Edge.BlockCount = 0, 3 }, errcode.InvalidArgument},
		"unchecked edge":            {func(r *request) { r.Edge.ExpectedWriteId = nil }, errcode.InvalidArgument},
		"no sealed length":          {func(r *request) { r.Edge.SealedLength = nil }, errcode.InvalidArgument},
		"creation, no edge":         {func(r *request) { r.Create, r.Edge = true, nil }, errcode.InvalidArgument},
		"combines itself":           {func(r *request) { r.Combined = []*wire.CombinedOperation{{Operation: r.Operation}} }, errcode.InvalidArgument},
	} {
		commit := f.newEdgeWrite(key, 9, 12)
		test.corrupt(commit)
		_, err := apply(f, (*Batch).Commit, commit)
		require.ErrorIs(t, err, test.expected, name)
	}
	require.EqualValues(t, 1, f.getState(key).Generation)
	require.EqualValues(t, 1, view(f, GetFeedSequence))
}

func TestFences(t *testing.T) {
	f := newFixture(t)
	key := f.createFile(3 * format.StripeBlocks)
	moved := format.GetPlacementGroup(key.File, format.StripeBlocks, f.PlacementGroupCount)
	fence := &wire.FencePlacementCommand{MapEpoch: 5, GroupEpochs: make([]uint64, 3)}
	fence.GroupEpochs[moved] = 5
	mustApply(f, (*Batch).FencePlacement, fence)
	mustApply(f, (*Batch).FencePlacement, &wire.FencePlacementCommand{MapEpoch: 4, GroupEpochs: make([]uint64, 3)})
	require.EqualValues(t, 5, f.listGroup(&wire.ListGroupRequest{Group: moved}).GroupEpoch)

	f.commit(f.newWrite(key, 0, format.StripeBlocks))
	request := f.newWrite(key, format.StripeBlocks-1, format.StripeBlocks+1)
	request.Extents[0].PlacementEpoch = 4
	f.requireFailure(request, errcode.StalePlacement)
	request.Extents[0].PlacementEpoch = 5
	f.commit(request)

	mustApply(f, (*Batch).FollowAccess, &wire.FollowAccessCommand{Changes: []*wire.AccessChange{{Version: 1, Volume: uint64(key.Volume), KeyEpoch: 2}}})
	f.requireStatus(request, wire.CommitResponse_DUPLICATE)
	request = f.newWrite(key, 0, 1)
	f.requireFailure(request, errcode.StaleKeyEpoch)
	request.Extents[0].KeyEpoch = 2
	f.commit(request)
}

func TestLargestSparseFile(t *testing.T) {
	f := newFixture(t)
	key := f.createFile(1)
	f.commit(f.newTruncate(key, format.MaxBlockCount))
	f.commit(f.newWrite(key, 1<<40, 1<<40+100))
	require.Len(t, f.readMap(key, format.MaxBlockCount-100, format.MaxBlockCount), 1)
	f.requireFailure(f.newTruncate(key, format.MaxBlockCount+1), errcode.TooLarge)

	f.deleteFile(key)
	require.Equal(t, 1, f.finishSweeps())
	require.Zero(t, view(f, GetReferencedBlocks))
	require.Zero(t, f.countKeys(prefixFile, prefixSweep))
}

func TestRangeTombstonesAreBounded(t *testing.T) {
	f := newFixture(t)
	key := f.createFile(5000)
	const farBlock = 1 << 20
	for range 2 * maxRangeTombstoneCount { // Each of these tombstones absorbs the previous one.
		f.commit(f.newTruncate(key, farBlock))
		f.commit(f.newTruncate(key, 2))
	}
	for i := range uint64(maxRangeTombstoneCount - 2) {
		f.commit(f.newTruncate(key, farBlock))
		f.commit(f.newTruncate(key, 3+i))
	}
	f.commit(f.newTruncate(key, farBlock))
	request := f.newTruncate(key, 1000)
	f.requireFailure(request, errcode.Overloaded)
	f.finishSweeps()
	f.commit(request)
}

func TestInvalidLookup(t *testing.T) {
	f := newFixture(t)
	request := newLookup(f.createFile(1), nil, 0, 1)
	for name, test := range map[string]struct {
		ranges   []*wire.BlockRange
		expected errcode.Code
	}{
		"empty range":     {[]*wire.BlockRange{{}}, errcode.InvalidArgument},
		"descending":      {[]*wire.BlockRange{{FirstBlock: 5, BlockCount: 1}, {BlockCount: 1}}, errcode.InvalidArgument},
		"overflow":        {[]*wire.BlockRange{{FirstBlock: math.MaxUint64, BlockCount: 2}}, errcode.TooLarge},
		"too many blocks": {[]*wire.BlockRange{{BlockCount: MaxLookupBlocks + 1}}, errcode.TooLarge},
		"too many ranges": {make([]*wire.BlockRange, MaxLookupRanges+1), errcode.TooLarge},
	} {
		request.Ranges = test.ranges
		_, err := query(f, f.Lookup, request)
		require.ErrorIs(t, err, test.expected, name)
	}
}
