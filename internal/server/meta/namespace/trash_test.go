package namespace

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// generateTrashCommand is generateCommand at feature level 3. It runs the steps of restores in any order.
func (s *testShard) generateTrashCommand(random *rand.Rand) *wire.NamespaceCommand {
	tree, command := treeReader{s, testVolume}, &wire.NamespaceCommand{HasTrash: true, ShardCount: testShardCount}
	records := tree.scanTrash(0, cleanupBatchSize)
	if len(records) == 0 || random.IntN(8) > 0 {
		wire.MustUnmarshal(command, s.generateCommand(random)[1:])
		if trim := command.GetTrimTombstones(); trim != nil {
			trim.BlockCounts = []uint64{3, 5, 7}
			_, trim.ThroughSequence = getTombstoneQueue(trim.TargetShard).getBounds(s)
		}
		return command
	}
	record := records[random.IntN(len(records))]
	selected := &wire.NamespaceCommand_TrashRecords{Volume: testVolume, Ids: []uint64{record.Id}}
	switch random.IntN(4) {
	case 0:
		command.Command = &wire.NamespaceCommand_PurgeTrash{PurgeTrash: selected}
	case 1:
		command.Command = &wire.NamespaceCommand_BeginRestore{BeginRestore: selected}
	default:
		link := &wire.ChangeNamespaceRequest_Link{Key: makeKey(1, byte(random.IntN(3))), Value: &wire.EntryValue{Child: record.Child, SealedName: []byte{4}}, TrashId: record.Id}
		wire.MustUnmarshal(command, s.encodeChange(0, link)[1:])
		command.UntrashedVersion = tree.findInode(format.FileID(record.Child)).TrashVersion
	}
	return command
}

func (s *testShard) checkTrashInvariants(t *testing.T) {
	tree, recordCounts := treeReader{s, testVolume}, map[format.FileID]uint32{}
	summary := tree.loadTrashSummary()
	records := tree.scanTrash(summary.FirstId, len(s.records))
	require.Len(t, records, int(summary.RecordCount))
	for _, record := range records {
		require.NotNil(t, tree.findInode(format.FileID(record.Child)))
		recordCounts[format.FileID(record.Child)]++
	}
	var blockCount uint64
	for key, value := range s.listRecords(prefixInode, prefixInode) {
		inode := wire.DecodeStored[wire.Inode](value)
		require.Equal(t, recordCounts[decodeAddress([]byte(key[1:])).file], inode.TrashCount)
		require.True(t, inode.LinkCount == 0 || inode.TrashState == wire.Inode_NOT_TRASHED)
		require.True(t, inode.TrashBlockCount == 0 || inode.TrashState == wire.Inode_TRASHED && inode.TrashCount > 0)
		blockCount += inode.TrashBlockCount
	}
	require.Equal(t, []uint64{blockCount, blockCount}, []uint64{summary.BlockCount, GetTrashBlocks(s)})
}

func TestRandomTrashCommandsKeepInvariants(t *testing.T) {
	var restoreCount, maxBlockCount uint64
	for seed := range uint64(20) {
		s, random := newTestShard(), rand.New(rand.NewPCG(seed, 0))
		for range 1000 {
			command := s.generateTrashCommand(random)
			if s.applyCommand(encodeCommand(command)).err == nil && command.GetChange().GetLink().GetTrashId() != 0 {
				restoreCount++
			}
			s.checkInvariants(t)
			s.checkTrashInvariants(t)
			maxBlockCount = max(maxBlockCount, GetTrashBlocks(s))
		}
		for cursor := []byte{}; cursor != nil; {
			cursor = PurgeVolume(s, testVolume, cursor)
		}
		require.Empty(t, s.listRecords(prefixTrashRecord, prefixTrashSnapshot))
		require.Zero(t, GetTrashBlocks(s))
	}
	require.Greater(t, restoreCount, uint64(20))
	require.NotZero(t, maxBlockCount)
}
