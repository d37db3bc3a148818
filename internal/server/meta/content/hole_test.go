package content

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

func (f *fixture) commitWithHoleLimit(request *wire.CommitRequest, maxExtentCount uint32) {
	command := &wire.LimitedCommitCommand{Commit: request, ShardLimitBlocks: math.MaxUint64, MaxHoleExtents: maxExtentCount}
	response, err := apply(f, (*Batch).CommitWithinLimit, command)
	require.NoError(f, err)
	require.Equal(f, wire.CommitResponse_COMMITTED, response.Status)
}

func TestHoleOverManyExtentsIsLeftToTheSweep(t *testing.T) {
	const blockCount, first, end = 10 * format.StripeBlocks, 70, 9*format.StripeBlocks + 5
	f := newFixture(t)
	key := f.createFile(blockCount)
	request := f.newWrite(key, 0, 1)
	for block := uint64(2); block < blockCount-1; block += 2 {
		request.Extents = append(request.Extents, f.newExtent(block, block+1))
	}
	f.commit(request)
	pin, before := f.pin(key, testSession), f.readMap(key, 0, blockCount)
	keyCount := f.countKeys(0, 0xfe)

	request = f.newWrite(key, 0, 1)
	request.Hole = &wire.BlockRange{FirstBlock: first, BlockCount: end - first}
	f.commitWithHoleLimit(request, MaxImmediateHoleExtents)
	require.Less(t, f.countKeys(0, 0xfe)-keyCount, 20, "keys that the commit has added")
	requireMaps := func() {
		require.Empty(t, f.readMap(key, first, end))
		require.Len(t, f.readMap(key, 0, blockCount), blockCount-(end-first))
		require.Equal(t, before, expandExtents(mustQuery(f, f.Lookup, newLookup(key, pin.Pin, 0, blockCount)).Extents))
	}
	requireMaps()
	require.Greater(t, f.finishSweeps(), 1)
	requireMaps()
	mustApply(f, (*Batch).Unpin, pin)
	f.finishSweeps()
	require.EqualValues(t, blockCount-(end-first), f.getState(key).StoredBlockCount)
}

func TestWriteOverManyExtentsLeavesThemToTheSweep(t *testing.T) {
	const blockCount, limit = 6 * format.StripeBlocks, 128
	for _, isPinned := range []bool{false, true} {
		for _, truncates := range []bool{false, true} {
			f := newFixture(t)
			key := f.createFile(blockCount)
			request := f.newWrite(key, 0, 1)
			for block := uint64(2); block < blockCount-1; block += 2 {
				request.Extents = append(request.Extents, f.newExtent(block, block+1))
			}
			f.commit(request)
			reused := request.Extents[len(request.Extents)-1]
			pin, before := f.pin(key, testSession), f.readMap(key, 0, blockCount)
			if !isPinned {
				mustApply(f, (*Batch).Unpin, pin)
			}
			keyCount := f.countKeys(0, 0xfe)

			request = f.newWrite(key, 0, blockCount-1)
			if request.RefuseReusedWriteIds, request.ListFingerprints = true, true; truncates {
				request.Extents[0].BlockCount++
				request.Edge = &wire.EdgeChange{BlockCount: blockCount, TruncatedBlockCount: 1, SealedLength: []byte{1}, ExpectedWriteId: f.getState(key).EdgeWriteId}
			}
			f.commitWithHoleLimit(request, limit)
			require.Less(t, f.countKeys(0, 0xfe)-keyCount, 4*(limit+pageBlocks)+2*blockCount/pageBlocks, "keys that the commit has added")
			require.Greater(t, view(f, GetReferencedBlocks), uint64(2*blockCount-2*limit), "the blocks stay until the sweep")
			requirePinnedMap := func() {
				if isPinned {
					require.Equal(t, before, expandExtents(mustQuery(f, f.Lookup, newLookup(key, pin.Pin, 0, blockCount)).Extents))
				}
			}
			requirePinnedMap()
			request = f.newWrite(key, reused.FirstBlock, reused.FirstBlock+1)
			request.Extents[0], request.RefuseReusedWriteIds = reused, true
			_, err := apply(f, (*Batch).Commit, request)
			require.ErrorContains(t, err, "already referenced")

			require.Greater(t, f.finishSweeps(), 1)
			requirePinnedMap()
			mustApply(f, (*Batch).Unpin, pin)
			f.finishSweeps()
			require.EqualValues(t, blockCount, f.getState(key).StoredBlockCount)
			require.EqualValues(t, blockCount, view(f, GetReferencedBlocks))
		}
	}
}
