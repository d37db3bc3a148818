package content

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
)

func newStripeFixture(t testing.TB) *fixture {
	f := newFixture(t)
	f.update((*Batch).EnableStripeRecords)
	return f
}

func (f *fixture) countMapRecords() int { return f.countKeys(prefixPage, prefixPage) }

func TestStripeRecordsAreNotWrittenUntilEnabled(t *testing.T) {
	f := newFixture(t)
	f.createFile(2 * format.StripeBlocks)
	require.Equal(t, 2*stripePages, f.countMapRecords())
}

func TestLargeExtentHasOneRecordPerStripe(t *testing.T) {
	const blockCount = 8 * format.StripeBlocks
	f := newStripeFixture(t)
	key := f.createFile(blockCount)
	require.Equal(t, 8, f.countMapRecords())

	expected, write := f.readMap(key, 0, blockCount), f.newWrite(key, 1500, 1501)
	expected[1500] = format.WriteID(write.Extents[0].WriteId)
	f.commit(write)
	require.Equal(t, 9, f.countMapRecords(), "only the written page leaves the stripe record")
	require.Equal(t, expected, f.readMap(key, 0, blockCount))

	f.commit(f.newWrite(key, format.StripeBlocks, 2*format.StripeBlocks))
	require.Equal(t, 8, f.countMapRecords())
}

func TestAppendsShareStripeRecords(t *testing.T) {
	f := newStripeFixture(t)
	key := f.createFile(1)
	for first := range format.SplitRange(0, 2*format.StripeBlocks, format.FragmentBlocks) {
		f.commit(f.newEdgeWrite(key, first, first+format.FragmentBlocks+1))
	}
	require.Equal(t, 3, f.countMapRecords(), "two stripes and the page of the edge block")
}

func TestExtentsOfOneCommitShareStripeRecord(t *testing.T) {
	f := newStripeFixture(t)
	key, request := f.newCreation(format.StripeBlocks)
	request.Extents = []*wire.Extent{f.newExtent(0, 256), f.newExtent(512, format.StripeBlocks)}
	f.commit(request)
	require.Equal(t, 1, f.countMapRecords())
	require.Equal(t, expandExtents(request.Extents), f.readMap(key, 0, format.StripeBlocks))
	for first, expected := range map[uint64]uint64{100: 100, 256: 512, 700: 700} {
		require.Equal(t, expected, view(f, func(reader kv.Reader) uint64 { return f.FindStoredBlock(reader, key, first, format.MaxBlockCount) }))
	}
}

func TestListingResumesWithinStripeRecordThatChanges(t *testing.T) {
	const blockCount = (maxListExtents + stripePages) * pageBlocks
	f := newStripeFixture(t)
	f.PlacementGroupCount = 1
	key := f.createFile(blockCount)
	f.commit(f.newWrite(key, 1, 2)) // Two more extents end the first response within a stripe.
	f.pin(key, testSession)
	first := f.listGroup(&wire.ListGroupRequest{})
	_, nextBlock, _ := decodePageKey(append(appendGroupPrefix(nil, 0), first.NextPageToken[8:]...))
	require.NotZero(t, nextBlock%format.StripeBlocks)

	f.commit(f.newWrite(key, nextBlock-1, nextBlock+1))
	second := f.listGroup(&wire.ListGroupRequest{PageToken: first.NextPageToken})
	listedCount := uint32(0)
	for _, blocks := range append(first.Ranges, second.Ranges...) {
		listedCount += blocks.BlockCount
	}
	require.EqualValues(t, blockCount+1, listedCount, "the pinned blocks, and the new version of nextBlock")
}
