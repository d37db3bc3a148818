package meta

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/consensus"
	"github.com/blindfs/blindfs/internal/server/kv"
)

// BenchmarkApplyManyShards applies overwrites in short entries, as a follower of a large cluster does. Its keys are in memory, but
// too many for the CPU's caches. apply-ns/op leaves out the encoding of the commands and the write-backs.
func BenchmarkApplyManyShards(b *testing.B) {
	const shardCount, volumeCount, sessionCount, fileCount, blockCount, entrySize, writeBackPeriod = 9, 72, 9000, 10_000, 16, 4, 100_000
	type testFile struct {
		id       format.FileID
		writeIDs [blockCount][]byte
	}
	db := openTestDatabase(b, 2<<30)
	var sequence uint64
	newOperation := func() *wire.OperationID {
		sequence++
		return &wire.OperationID{Session: 1 + rand.Uint64N(sessionCount), Sequence: sequence}
	}
	var applyTime time.Duration
	applyEntry := func(shard int, commands ...[]byte) {
		sequence++
		store, entry, results := db.Store(uint32(shard)), consensus.Entry{Index: sequence, DiscardsResults: true}, make([]any, len(commands))
		start := time.Now()
		err := store.Update(entry.Index, 1, func(tx kv.Writer) { testMachine.Apply(tx, entry, commands, results) })
		applyTime += time.Since(start)
		require.NoError(b, err)
		for _, result := range results {
			require.Nil(b, result, "the result of a successful command")
		}
	}
	sessions := &wire.LiveSessions{Version: 1, HighestId: sessionCount}
	for id := range uint64(sessionCount) {
		sessions.Ids = append(sessions.Ids, id+1)
	}
	files := make([][fileCount]testFile, shardCount)
	for shard := range files {
		applyEntry(shard, mustEncodeCommand(b, kindSetLiveSessions, sessions))
		for index := range fileCount {
			file := &files[shard][index]
			file.id = format.NewFileID()
			creation := newCreation(file.id, newOperation(), blockCount+1)
			creation.Volume = uint64(1 + index%volumeCount)
			applyEntry(shard, mustEncodeCommand(b, kindCommit, creation))
			for block := range blockCount {
				file.writeIDs[block] = creation.Extents[0].WriteId
			}
		}
	}
	applyTime = 0
	b.ResetTimer()
	for first, count := range format.SplitRange(0, uint64(b.N), entrySize) {
		if first%writeBackPeriod == 0 {
			require.NoError(b, db.Persist())
		}
		shard, commands := rand.N(shardCount), make([][]byte, count)
		for i := range commands {
			index, block := rand.N(fileCount), rand.Uint64N(blockCount)
			file := &files[shard][index]
			request := newCommit(file.id, newOperation(), block, 1)
			request.Volume, request.ReadSet = uint64(1+index%volumeCount), []*wire.BlockVersion{{BlockIndex: block, WriteId: file.writeIDs[block]}}
			file.writeIDs[block] = request.Extents[0].WriteId
			commands[i] = mustEncodeCommand(b, kindCommit, request)
		}
		applyEntry(shard, commands...)
	}
	b.ReportMetric(float64(applyTime)/float64(b.N), "apply-ns/op")
}
