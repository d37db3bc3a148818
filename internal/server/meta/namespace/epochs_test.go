package namespace

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/meta/content"
)

func TestNameEpochsAreListedOnlyAtTheFence(t *testing.T) {
	s := newTestShard()
	for index, epoch := range []uint32{4, 1, 4, 2, 5} {
		key := makeKey(1, byte(index))
		copy(key.NameHash, format.AppendNameEpoch(nil, epoch))
		require.NoError(t, s.applyChange(makeCreate(2+index, wire.Inode_FILE, key)))
	}
	batch := content.Shard{Index: 1, ShardCount: testShardCount, PlacementGroupCount: 1}.NewBatch(s, time.Unix(1, 0))
	require.NoError(t, batch.FollowAccess(&wire.FollowAccessCommand{Changes: []*wire.AccessChange{{Version: 1, Volume: testVolume, KeyEpoch: 5}}}))

	reader := treeReader{s, testVolume}
	epochs, err := reader.scanNameEpochs(format.RootID, 5)
	require.NoError(t, err)
	require.Equal(t, []uint32{1, 2, 4}, epochs)
	_, err = reader.scanNameEpochs(format.RootID, 4)
	require.ErrorIs(t, err, errcode.StaleKeyEpoch)
	_, err = reader.scanNameEpochs(format.RootID, 6)
	require.ErrorIs(t, err, errcode.Unavailable, "a client of epoch 5 can still add names")
}

func TestRetiredHashesAreLimited(t *testing.T) {
	makeStep := func(byteCount int) *wire.EntryKey {
		key := makeKey(1, 'a')
		key.RetiredHashes = bytes.Repeat([]byte{1}, byteCount)
		return key
	}
	half := makeStep(wire.MaxRetiredHashes / 2 * wire.NameHashSize)
	require.NoError(t, validateSteps([]*wire.EntryKey{half, half}))
	require.ErrorIs(t, validateSteps([]*wire.EntryKey{half, half, makeStep(wire.NameHashSize)}), errcode.InvalidArgument)
	require.ErrorIs(t, validateSteps([]*wire.EntryKey{makeStep(wire.NameHashSize - 1)}), errcode.InvalidArgument)
	require.ErrorIs(t, validateEntryKey(makeStep(2*wire.NameHashSize)), errcode.InvalidArgument)
}
