package namespace

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// A purge deletes the inodes before the entries that name them, and a read that has passed the gate can run between its batches.
func TestEntryWithoutInodeDuringPurgeIsAnError(t *testing.T) {
	s := newTestShard()
	keys := make([]*wire.EntryKey, cleanupBatchSize)
	for index := range keys {
		keys[index] = makeKey(1, 'a')
		copy(keys[index].NameHash[wire.NameHashSize-2:], []byte{byte(index >> 8), byte(index)})
		require.NoError(t, s.applyChange(makeCreate(2+index, wire.Inode_DIRECTORY, keys[index])))
	}
	reader := treeReader{s, testVolume}
	require.NotNil(t, PurgeVolume(s, testVolume, nil))
	require.False(t, s.hasInode(2))
	require.NotNil(t, s.Get(reader.encodeEntryKey(keys[0])))
	child, err := reader.findEntry(keys[0])
	require.ErrorIs(t, err, errcode.FileDeleted)
	require.Nil(t, child)
}
