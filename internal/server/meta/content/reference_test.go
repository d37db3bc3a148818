package content

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
	"github.com/blindfs/blindfs/internal/server/meta/session"
)

// getFragment returns the fragment that was put for a commit of one extent within a window.
func getFragment(request *wire.CommitRequest) *wire.ResolveFragmentsRequest_Fragment {
	e := request.Extents[0]
	return &wire.ResolveFragmentsRequest_Fragment{
		Operation: request.Operation,
		Range:     &wire.FragmentRange{Volume: request.Volume, File: request.File, WriteId: e.WriteId, FirstBlock: e.FirstBlock, BlockCount: e.BlockCount},
	}
}

func (f *fixture) requireResolution(request *wire.CommitRequest, pending bool, referenced byte) {
	f.Helper()
	resolution := mustQuery(f, f.ResolveFragment, getFragment(request))
	require.Equal(f, pending, resolution.Pending)
	require.Equal(f, []byte{referenced}, resolution.Referenced)
}

func TestTrapSlowUploadStaysPending(t *testing.T) {
	f := newFixture(t)
	f.setLiveSessions(1, 1)
	_, creation := f.newCreation(3)
	creation.Operation.Session = 2
	f.requireResolution(creation, true, 0) // The shard knows neither the file nor the session.
	f.setLiveSessions(3, 2)
	f.requireResolution(creation, true, 0)
	f.commit(creation)
	f.requireResolution(creation, false, 0b111)
}

func TestResolvedFragmentCannotCommit(t *testing.T) {
	for name, finish := range map[string]func(*fixture, *wire.OperationID){
		"expired": func(f *fixture, _ *wire.OperationID) { f.setLiveSessions(testSession) },
		"aborted": func(f *fixture, operation *wire.OperationID) {
			f.update(func(b *Batch) { _, _ = session.Abort(b.tx, operation) })
		},
		"slot reused": func(f *fixture, _ *wire.OperationID) { f.createFile(1) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			request := f.newWrite(f.createFile(10), 2, 4)
			request.ReadSet = []*wire.BlockVersion{{BlockIndex: 2}}
			f.requireStatus(request, wire.CommitResponse_CONFLICT)
			f.requireResolution(request, true, 0)

			finish(f, request.Operation)
			f.requireResolution(request, false, 0)
			request.ReadSet = nil
			_, err := apply(f, (*Batch).Commit, request)
			require.Error(t, err)
		})
	}
}

func TestResolveRefusesFileOfAnotherShard(t *testing.T) {
	f := newFixture(t)
	key, creation := f.newCreation(1)
	other := Shard{Index: 3 - format.GetFileShard(key.File, 2), ShardCount: 2, PlacementGroupCount: 3}
	_, err := query(f, other.ResolveFragment, getFragment(creation))
	require.ErrorIs(t, err, errcode.InvalidArgument)
}

func TestCleanSession(t *testing.T) {
	f := newFixture(t)
	linked, unlinked := f.createFile(2), f.createFile(3)
	pin := f.pin(unlinked, testSession)
	command := &wire.CleanSessionCommand{Session: testSession, Linked: [][]byte{linked.Encode()}, Unlinked: [][]byte{unlinked.Encode()}, Last: true}
	f.update(func(b *Batch) { require.ErrorIs(t, b.CleanSession(command), errcode.InvalidArgument) })

	f.setLiveSessions(testSession)
	_, err := query(f, f.Lookup, newLookup(unlinked, pin.Pin, 0, 1))
	require.ErrorIs(t, err, errcode.SessionExpired)
	f.update(func(b *Batch) {
		require.ElementsMatch(t, []FileKey{linked, unlinked}, ListCreations(b.tx, testSession, FileKey{}, 10))
		command.Pins = ListPins(b.tx, testSession, 10)
		require.NoError(t, b.CleanSession(command))
	})
	f.finishSweeps()
	require.NotNil(t, f.getState(linked))
	require.Nil(t, f.getState(unlinked))
	require.EqualValues(t, 2, view(f, GetReferencedBlocks))
	require.Zero(t, f.countKeys(prefixRelease, prefixSweep))
}

func TestResentPinReturnsPinnedState(t *testing.T) {
	f := newFixture(t)
	key := f.createFile(2)
	request := &wire.PinRequest{Volume: uint64(key.Volume), File: key.File[:], Operation: f.newOperation(2)}
	for range 2 {
		state, err := apply(f, (*Batch).Pin, request)
		require.NoError(t, err)
		require.EqualValues(t, 1, state.Generation)
		f.commit(f.newWrite(key, 0, 1))
	}
	mustApply(f, (*Batch).Unpin, &wire.UnpinRequest{Volume: request.Volume, File: request.File, Pin: &wire.PinID{Session: 2, Sequence: request.Operation.Sequence}})
	_, err := apply(f, (*Batch).Pin, request) // A late duplicate must not pin again.
	require.ErrorIs(t, err, errcode.Conflict)
	f.finishSweeps()
	require.EqualValues(t, 2, view(f, GetReferencedBlocks))
}

// fragmentFile overwrites every other block in [0, blockCount), so that each block is an extent.
func (f *fixture) fragmentFile(key FileKey, blockCount uint64) {
	for first, count := range format.SplitRange(0, blockCount, 2*MaxCommitEntries) {
		request := f.newWrite(key, first, first+1)
		for block := first + 2; block < first+count; block += 2 {
			request.Extents = append(request.Extents, f.newExtent(block, block+1))
		}
		f.commit(request)
	}
}

// The largest commit replaces so many extents that its changes exceed the size of one message.
func TestLargestCommitIsReadInPages(t *testing.T) {
	f := newFixture(t)
	key := f.createFile(MaxCommitBlocks)
	const fragmentedBlocks = 200_000
	f.fragmentFile(key, fragmentedBlocks)
	cursor := view(f, GetFeedSequence)
	f.commit(f.newEdgeWrite(key, 0, MaxCommitBlocks))

	blockCounts, totalSize := map[wire.Change_Kind]int{}, 0
	for more := true; more; {
		response := f.readChanges(cursor)
		require.Less(t, response.SizeVT(), rpc.MaxMessageSize)
		for _, change := range response.Changes {
			blockCounts[change.Kind] += int(change.Range.BlockCount)
		}
		cursor, more, totalSize = response.Cursor, response.More, totalSize+response.SizeVT()
	}
	require.Greater(t, totalSize, rpc.MaxMessageSize)
	require.Equal(t, map[wire.Change_Kind]int{wire.Change_ADDED: MaxCommitBlocks, wire.Change_SUPERSEDED: MaxCommitBlocks}, blockCounts)
}

func TestListingSpansChangesBetweenPages(t *testing.T) {
	f := newFixture(t)
	f.PlacementGroupCount = 1
	const blockCount = 3 * maxListExtents
	key := f.createFile(blockCount + 1)
	f.fragmentFile(key, blockCount)
	expected := f.readMap(key, 0, blockCount+1)
	f.pin(key, testSession)

	actual := map[uint64]format.WriteID{}
	request, pageCount := new(wire.ListGroupRequest), uint64(0)
	for ; pageCount == 0 || request.PageToken != nil; pageCount++ {
		response := f.listGroup(request)
		require.Zero(t, response.GroupEpoch, "a fence after the first page must not be reported")
		for _, listed := range response.Ranges {
			actual[listed.FirstBlock] = format.WriteID(listed.WriteId)
		}
		request.PageToken = response.NextPageToken
		// The extents move from pages to retained records while they are listed.
		f.deleteFile(key)
		f.finishSweeps()
		mustApply(f, (*Batch).FencePlacement, &wire.FencePlacementCommand{MapEpoch: 1, GroupEpochs: []uint64{1}})
	}
	require.GreaterOrEqual(t, pageCount, uint64(3))
	require.Equal(t, expected, actual)
}

func TestTrimFeed(t *testing.T) {
	f := newFixture(t)
	key := f.createFile(2)
	for range 99 {
		f.commit(f.newWrite(key, 0, 1))
	}
	planTrim := func(expiredSequence, maxBytes uint64) *wire.TrimFeedCommand {
		return view(f, func(reader kv.Reader) *wire.TrimFeedCommand { return PlanTrim(reader, expiredSequence, maxBytes) })
	}
	require.Nil(t, planTrim(0, math.MaxUint64))

	mustApply(f, (*Batch).TrimFeed, planTrim(40, math.MaxUint64))
	require.Len(t, f.readChanges(40).Changes, 2*60)
	response := f.readChanges(39)
	require.True(t, response.Trimmed)
	require.EqualValues(t, 100, response.Cursor)
	require.Empty(t, f.readChanges(math.MaxUint64).Changes)

	recordSize := view(f, func(reader kv.Reader) int { return len(reader.Get(makeIntegerKey(prefixFeed, 100))) })
	mustApply(f, (*Batch).TrimFeed, planTrim(0, uint64(10*recordSize)))
	require.Equal(t, 10, f.countKeys(prefixFeed, prefixFeed))
}

func TestTruncateReportsOldEdgeAsTruncated(t *testing.T) {
	f := newFixture(t)
	f.commit(f.newTruncate(f.createFile(3), 2))
	truncatedCount := 0
	for _, change := range f.readChanges(1).Changes {
		if change.Kind == wire.Change_TRUNCATED {
			truncatedCount += int(change.Range.BlockCount)
		}
	}
	require.Equal(t, 2, truncatedCount)
}
