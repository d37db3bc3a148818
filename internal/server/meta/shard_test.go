package meta

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/consensus"
	"github.com/blindfs/blindfs/internal/server/kv"
	"github.com/blindfs/blindfs/internal/server/meta/content"
)

const testVolume = 7

var testMachine = shardMachine{content.Shard{Index: 1, ShardCount: 1, PlacementGroupCount: 3}}

func openTestDatabase(t testing.TB, memoryBytes int64) *kv.DB {
	db, err := kv.Open(vfs.NewMem(), "db", kv.Options{MemoryBytes: memoryBytes})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, db.Close()) })
	return db
}

func mustEncodeCommand(t testing.TB, kind commandKind, message rpc.Message) []byte {
	command, err := encodeCommand(kind, message)
	require.NoError(t, err)
	return command
}

func newCommit(file format.FileID, operation *wire.OperationID, firstBlock uint64, blockCount uint32) *wire.CommitRequest {
	writeID := format.NewWriteID()
	return &wire.CommitRequest{
		Volume: testVolume, File: file[:], Operation: operation,
		Extents: []*wire.Extent{{FirstBlock: firstBlock, BlockCount: blockCount, WriteId: writeID[:], KeyEpoch: 1}},
	}
}

func newTruncate(file format.FileID, operation *wire.OperationID, blockCount uint64) *wire.CommitRequest {
	request := newCommit(file, operation, blockCount-1, 1)
	request.Edge = &wire.EdgeChange{BlockCount: blockCount, TruncatedBlockCount: blockCount, SealedLength: make([]byte, 52)}
	return request
}

func newCreation(file format.FileID, operation *wire.OperationID, blockCount uint32) *wire.CommitRequest {
	request := newCommit(file, operation, 0, blockCount)
	request.Create, request.Edge = true, &wire.EdgeChange{BlockCount: uint64(blockCount), SealedLength: make([]byte, 52)}
	return request
}

// FuzzApply applies two arbitrary commands amid a valid history. No bytes may panic a replica or
// make two replicas differ.
func FuzzApply(f *testing.F) {
	file := format.FileID{1}
	fileKeys := [][]byte{content.FileKey{Volume: testVolume, File: file}.Encode()}
	newOperation := func(sequence uint64) *wire.OperationID { return &wire.OperationID{Session: 1, Sequence: sequence} }
	unpin := &wire.UnpinRequest{Volume: testVolume, File: file[:], Pin: &wire.PinID{Session: 1, Sequence: 2}}
	combined := newCommit(file, newOperation(4), 60, 10)
	combined.Combined = []*wire.CombinedOperation{{Operation: &wire.OperationID{Session: 2, Sequence: 1}}}
	combined.ReadSet = []*wire.BlockVersion{{BlockIndex: 5000}}
	punch := newCommit(file, newOperation(5), 10, 1)
	punch.Hole = &wire.BlockRange{FirstBlock: 11, BlockCount: 70}
	holder, leases := &wire.LeaseHolder{Volume: testVolume, Id: 1}, []*wire.ReadLease{{File: file[:], IsContents: true, Token: 1, Version: 2}}
	enableStripeRecords := mustEncodeCommand(f, kindEnableStripeRecords, &wire.Empty{})
	before := [][]byte{
		mustEncodeCommand(f, kindCommit, newCreation(file, newOperation(1), 4000)),
		mustEncodeCommand(f, kindPin, &wire.PinRequest{Volume: testVolume, File: file[:], Operation: newOperation(2)}),
		mustEncodeCommand(f, kindCommit, newTruncate(file, newOperation(3), 100)),
	}
	after := [][]byte{
		mustEncodeCommand(f, kindUnpin, unpin),
		mustEncodeCommand(f, kindDeleteFiles, &wire.DeleteFilesCommand{SourceShard: 1, Cursor: 1, FileKeys: fileKeys}),
		mustEncodeCommand(f, kindSweep, &wire.SweepCommand{FileKeys: fileKeys}),
	}
	seeds := append([][]byte{
		{},
		{byte(firstNamespaceKind)},
		mustEncodeCommand(f, kindCommit, combined),
		mustEncodeCommand(f, kindCommit, punch),
		mustEncodeCommand(f, kindUpdateLocks, &wire.UpdateLocksRequest{Volume: testVolume, File: file[:], Operation: newOperation(6), SealedLocks: []byte{1}}),
		mustEncodeCommand(f, kindDropLocks, &wire.DropLocksCommand{Session: 1, FileKeys: fileKeys}),
		mustEncodeCommand(f, kindAbort, &wire.AbortRequest{Operation: newOperation(4)}),
		mustEncodeCommand(f, kindSetLiveSessions, &wire.LiveSessions{Version: 1, HighestId: 2, Ids: []uint64{2}}),
		mustEncodeCommand(f, kindCleanSession, &wire.CleanSessionCommand{Session: 1, Pins: []*wire.UnpinRequest{unpin}, Unlinked: fileKeys, Last: true}),
		mustEncodeCommand(f, kindFencePlacement, &wire.FencePlacementCommand{MapEpoch: 1, GroupEpochs: []uint64{0, 1, 0}}),
		mustEncodeCommand(f, kindFollowAccess, &wire.FollowAccessCommand{Changes: []*wire.AccessChange{{Version: 1, Volume: testVolume, KeyEpoch: 2}}}),
		mustEncodeCommand(f, kindPurgeVolume, &wire.PurgeVolumeCommand{Version: 2, Volume: testVolume + 1}),
		mustEncodeCommand(f, kindTrimFeed, &wire.TrimFeedCommand{FirstSequence: 1, RecordCount: 5}),
		mustEncodeCommand(f, kindAcquireReadLeases, &wire.AcquireReadLeasesRequest{Shard: 1, Holder: holder, Requested: leases}),
		mustEncodeCommand(f, kindRevokeReadLeases, &wire.RevokeReadLeasesCommand{Holder: holder, Leases: leases}),
	}, slices.Concat(before, after)...)
	for i, seed := range seeds {
		f.Add(seed, seeds[(i+1)%len(seeds)], false)
		f.Add(seed, seeds[(i+1)%len(seeds)], true)
	}

	f.Fuzz(func(t *testing.T, first, second []byte, hasStripeRecords bool) {
		before := before
		if hasStripeRecords {
			before = slices.Concat([][]byte{enableStripeRecords}, before)
		}
		db := openTestDatabase(t, 1<<20)
		var states [2][][]byte
		for replica := range states {
			store := db.Store(uint32(replica))
			for index, commands := range [][][]byte{before, {first, second}, {second}, after} {
				entry := consensus.Entry{Index: uint64(index + 1), Time: time.Unix(1, 0)}
				if replica == 1 {
					store.StartPrefetch(len(commands), func(reader kv.Reader, i int) { testMachine.Prefetch(reader, commands[i]) })()
				}
				require.NoError(t, store.Update(entry.Index, 1, func(tx kv.Writer) {
					testMachine.Apply(tx, entry, commands, make([]any, len(commands)))
				}))
			}
			require.NoError(t, store.View(func(reader kv.Reader) error {
				reader.Scan(nil, nil, func(key, value []byte) bool {
					states[replica] = append(states[replica], key, value)
					return true
				})
				return nil
			}))
		}
		require.True(t, slices.EqualFunc(states[0], states[1], bytes.Equal), "the replicas differ")
	})
}

// BenchmarkApplyCommit applies encoded one-block overwrites with a read set, in entries of 32. They
// go to 64 files in which every block becomes an extent, from 9,000 live sessions.
func BenchmarkApplyCommit(b *testing.B) {
	const fileCount, blockCount, sessionCount, entrySize = 64, 1024, 9000, 32
	store := openTestDatabase(b, 512<<20).Store(1)
	var entry consensus.Entry
	results := make([]any, entrySize)
	applyEntry := func(commands ...[]byte) {
		entry.Index++
		require.NoError(b, store.Update(entry.Index, 1, func(tx kv.Writer) { testMachine.Apply(tx, entry, commands, results) }))
	}
	sessions := &wire.LiveSessions{Version: 1, HighestId: sessionCount}
	for id := range uint64(sessionCount) {
		sessions.Ids = append(sessions.Ids, id+1)
	}
	applyEntry(mustEncodeCommand(b, kindSetLiveSessions, sessions))

	var sequence uint64
	newOperation := func() *wire.OperationID {
		sequence++
		return &wire.OperationID{Session: 1 + rand.Uint64N(sessionCount), Sequence: sequence}
	}
	var files [fileCount]format.FileID
	var writeIDs [fileCount][blockCount][]byte
	for i := range files {
		files[i] = format.NewFileID()
		creation := newCreation(files[i], newOperation(), blockCount+1)
		applyEntry(mustEncodeCommand(b, kindCommit, creation))
		for block := range blockCount {
			writeIDs[i][block] = creation.Extents[0].WriteId
		}
	}
	commands := make([][]byte, b.N)
	for i := range commands {
		file, block := rand.N(fileCount), rand.Uint64N(blockCount)
		request := newCommit(files[file], newOperation(), block, 1)
		request.ReadSet = []*wire.BlockVersion{{BlockIndex: block, WriteId: writeIDs[file][block]}}
		writeIDs[file][block] = request.Extents[0].WriteId
		commands[i] = mustEncodeCommand(b, kindCommit, request)
	}
	b.ReportAllocs()
	b.ResetTimer()
	for batch := range slices.Chunk(commands, entrySize) {
		applyEntry(batch...)
		if response, err := convertResult[wire.CommitResponse](results[0], nil); response.GetStatus() != wire.CommitResponse_COMMITTED {
			b.Fatalf("commit: response %v, error %v", response, err)
		}
	}
}

func TestPrefetchedCommitReadsNothingFromPebble(t *testing.T) {
	fs, file := vfs.NewMem(), format.FileID{1}
	applyCommit := func(store *kv.Store, request *wire.CommitRequest) {
		results := make([]any, 1)
		require.NoError(t, store.Update(request.Operation.Sequence, 1, func(tx kv.Writer) {
			testMachine.Apply(tx, consensus.Entry{}, [][]byte{mustEncodeCommand(t, kindCommit, request)}, results)
		}))
		require.Equal(t, wire.CommitResponse_COMMITTED, results[0].(*wire.CommitResponse).Status)
	}
	db, err := kv.Open(fs, "db", kv.Options{MemoryBytes: 16 << 20})
	require.NoError(t, err)
	applyCommit(db.Store(1), newCreation(file, &wire.OperationID{Session: 1, Sequence: 1}, 1000))
	require.NoError(t, db.Persist())
	require.NoError(t, db.Close())

	db, err = kv.Open(fs, "db", kv.Options{MemoryBytes: 16 << 20})
	require.NoError(t, err)
	defer db.Close()
	store := db.Store(1)
	// This caches the keys that every commit reads.
	applyCommit(store, newCreation(format.FileID{2}, &wire.OperationID{Session: 1, Sequence: 2}, 1))
	request := newCommit(file, &wire.OperationID{Session: 1, Sequence: 3}, 500, 1)
	command, missCount := mustEncodeCommand(t, kindCommit, request), store.GetMissCount()
	store.StartPrefetch(1, func(reader kv.Reader, _ int) { testMachine.Prefetch(reader, command) })()
	require.Equal(t, missCount+2, store.GetMissCount())
	applyCommit(store, request)
	require.Equal(t, missCount+2, store.GetMissCount())
}
