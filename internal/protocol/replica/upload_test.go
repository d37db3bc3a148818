package replica_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/replica"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

func TestExtentGetsLowestPlacementEpochOfItsFragments(t *testing.T) {
	extents := []*wire.Extent{{FirstBlock: format.FragmentBlocks - 1, BlockCount: 3}, {FirstBlock: 1000, BlockCount: 1}}
	upload := replica.NewUpload(&wire.CommitRequest{Extents: extents, SealedBlocks: make([]byte, 4*format.SealedBlockSize)})
	require.Len(t, upload.Puts, 3)
	for index, blockCount := range []int{1, 2, 1} {
		require.Len(t, upload.Puts[index].SealedBlocks, blockCount*format.SealedBlockSize)
		upload.Puts[index].PlacementEpoch = uint64(5 + index)
	}
	upload.RecordPlacement()
	require.Equal(t, []uint64{5, 7}, []uint64{extents[0].PlacementEpoch, extents[1].PlacementEpoch})
}
