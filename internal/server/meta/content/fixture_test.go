package content

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
	"github.com/blindfs/blindfs/internal/server/meta/session"
)

const testSession = 1

// fixture is a shard on an in-memory disk. Each update is one Raft entry.
type fixture struct {
	testing.TB
	Shard
	db      *kv.DB
	store   *kv.Store
	counter uint64

	feedCache *FeedCache
}

func newFixture(t testing.TB) *fixture {
	return openFixture(t, vfs.NewMem(), "db", kv.Options{MemoryBytes: 16 << 20})
}

func openFixture(t testing.TB, fs vfs.FS, directory string, options kv.Options) *fixture {
	db, err := kv.Open(fs, directory, options)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, db.Close()) })
	return &fixture{TB: t, Shard: Shard{Index: 1, ShardCount: 1, PlacementGroupCount: 3}, db: db, store: db.Store(1)}
}

func (f *fixture) update(apply func(*Batch)) {
	f.counter++
	require.NoError(f, f.store.Update(f.counter, 1, func(tx kv.Writer) {
		batch := f.NewBatch(tx, time.Unix(0, int64(f.counter)))
		apply(batch)
		batch.Flush()
	}))
}

// apply runs a method of Batch in an entry of its own.
func apply[Request, Response any](f *fixture, method func(*Batch, Request) (Response, error), request Request) (response Response, err error) {
	f.update(func(b *Batch) { response, err = method(b, request) })
	return response, err
}

// mustApply is apply for a command that has no response and must succeed.
func mustApply[Command any](f *fixture, method func(*Batch, Command) error, command Command) {
	var err error
	f.update(func(b *Batch) { err = method(b, command) })
	require.NoError(f, err)
}

func view[Result any](f *fixture, read func(kv.Reader) Result) (result Result) {
	require.NoError(f, f.store.View(func(reader kv.Reader) error {
		result = read(reader)
		return nil
	}))
	return result
}

func query[Request, Response any](f *fixture, method func(kv.Reader, Request) (Response, error), request Request) (response Response, err error) {
	err = f.store.View(func(reader kv.Reader) error {
		response, err = method(reader, request)
		return err
	})
	return response, err
}

func mustQuery[Request, Response any](f *fixture, method func(kv.Reader, Request) (Response, error), request Request) Response {
	response, err := query(f, method, request)
	require.NoError(f, err)
	return response
}

func (f *fixture) newID() (id [format.IDSize]byte) {
	f.counter++
	binary.BigEndian.PutUint64(id[:], f.counter*0x9e3779b97f4a7c15)
	binary.BigEndian.PutUint64(id[8:], f.counter)
	return id
}

func (f *fixture) newOperation(sessionID uint64) *wire.OperationID {
	f.counter++
	return &wire.OperationID{Session: sessionID, Sequence: f.counter, Nonce: 7}
}

func (f *fixture) newExtent(first, end uint64) *wire.Extent {
	writeID := f.newID()
	return &wire.Extent{FirstBlock: first, BlockCount: uint32(end - first), WriteId: writeID[:], KeyEpoch: 1}
}

// newWrite returns an interior write of the blocks [first, end).
func (f *fixture) newWrite(key FileKey, first, end uint64) *wire.CommitRequest {
	return &wire.CommitRequest{
		Volume: uint64(key.Volume), File: key.File[:], Operation: f.newOperation(testSession),
		Extents: []*wire.Extent{f.newExtent(first, end)},
	}
}

// newEdgeWrite returns a write that ends the file at block end, prepared under its current state.
func (f *fixture) newEdgeWrite(key FileKey, first, end uint64) *wire.CommitRequest {
	request := f.newWrite(key, first, end)
	request.Edge = &wire.EdgeChange{ExpectedWriteId: f.getState(key).GetEdgeWriteId(), BlockCount: end, SealedLength: []byte("length")}
	return request
}

func (f *fixture) newTruncate(key FileKey, blockCount uint64) *wire.CommitRequest {
	request := f.newEdgeWrite(key, blockCount-1, blockCount)
	request.Edge.ExpectedWriteId, request.Edge.TruncatedBlockCount = nil, blockCount
	return request
}

func (f *fixture) newCreation(blockCount uint64) (FileKey, *wire.CommitRequest) {
	key := FileKey{Volume: 9, File: f.newID()}
	request := f.newEdgeWrite(key, 0, blockCount)
	request.Create = true
	return key, request
}

func (f *fixture) createFile(blockCount uint64) FileKey {
	key, request := f.newCreation(blockCount)
	f.commit(request)
	return key
}

func (f *fixture) commit(request *wire.CommitRequest) {
	f.Helper()
	f.requireStatus(request, wire.CommitResponse_COMMITTED)
}

func (f *fixture) requireStatus(request *wire.CommitRequest, expected wire.CommitResponse_Status) *wire.CommitResponse {
	f.Helper()
	response, err := apply(f, (*Batch).Commit, request)
	require.NoError(f, err)
	require.Equal(f, expected, response.Status)
	return response
}

func (f *fixture) requireFailure(request *wire.CommitRequest, expected error) {
	f.Helper()
	_, err := apply(f, (*Batch).Commit, request)
	require.ErrorIs(f, err, expected)
}

func (f *fixture) getState(key FileKey) *wire.FileState {
	return view(f, func(reader kv.Reader) *wire.FileState { return GetState(reader, key) })
}

func (f *fixture) getOutcome(operation *wire.OperationID) session.State {
	return view(f, func(reader kv.Reader) session.State {
		state, _ := session.GetOutcome(reader, operation)
		return state
	})
}

func newLookup(key FileKey, pin *wire.PinID, first, end uint64) *wire.LookupRequest {
	return &wire.LookupRequest{
		Volume: uint64(key.Volume), File: key.File[:], Pin: pin,
		Ranges: []*wire.BlockRange{{FirstBlock: first, BlockCount: uint32(end - first)}},
	}
}

func expandExtents(extents []*wire.Extent) map[uint64]format.WriteID {
	blocks := map[uint64]format.WriteID{}
	for _, e := range extents {
		for i := range uint64(e.BlockCount) {
			blocks[e.FirstBlock+i] = format.WriteID(e.WriteId)
		}
	}
	return blocks
}

// readMap returns the write IDs of the blocks in [first, end) that are not holes.
func (f *fixture) readMap(key FileKey, first, end uint64) map[uint64]format.WriteID {
	return expandExtents(mustQuery(f, f.Lookup, newLookup(key, nil, first, end)).Extents)
}

func (f *fixture) readVersion(key FileKey, block uint64) *wire.BlockVersion {
	version := &wire.BlockVersion{BlockIndex: block}
	if writeID, found := f.readMap(key, block, block+1)[block]; found {
		version.WriteId = writeID[:]
	}
	return version
}

// pin returns the request that releases the new pin.
func (f *fixture) pin(key FileKey, sessionID uint64) *wire.UnpinRequest {
	operation := f.newOperation(sessionID)
	_, err := apply(f, (*Batch).Pin, &wire.PinRequest{Volume: uint64(key.Volume), File: key.File[:], Operation: operation})
	require.NoError(f, err)
	return &wire.UnpinRequest{Volume: uint64(key.Volume), File: key.File[:], Pin: &wire.PinID{Session: sessionID, Sequence: operation.Sequence}}
}

func (f *fixture) deleteFile(key FileKey) {
	mustApply(f, (*Batch).DeleteFiles, &wire.DeleteFilesCommand{SourceShard: 1, FileKeys: [][]byte{key.Encode()}})
}

func (f *fixture) listSweeps() []FileKey {
	return view(f, func(reader kv.Reader) []FileKey { return ListSweeps(reader, FileKey{}, 8) })
}

// finishSweeps returns the number of steps that it took.
func (f *fixture) finishSweeps() (stepCount int) {
	for keys := f.listSweeps(); len(keys) > 0; keys = f.listSweeps() {
		command := new(wire.SweepCommand)
		for _, key := range keys {
			command.FileKeys = append(command.FileKeys, key.Encode())
		}
		mustApply(f, (*Batch).Sweep, command)
		stepCount++
	}
	return stepCount
}

func (f *fixture) setLiveSessions(highestID uint64, ids ...uint64) {
	mustApply(f, func(b *Batch, sessions *wire.LiveSessions) error { return session.SetLiveSessions(b.tx, sessions) },
		&wire.LiveSessions{Version: f.counter + 1, HighestId: highestID, Ids: ids})
}

func (f *fixture) readChanges(cursor uint64) *wire.ReadChangesResponse {
	if f.feedCache == nil {
		f.feedCache = f.NewFeedCache(1 << 16)
	}
	response, err := f.feedCache.ReadChanges(f.store.View, &wire.ReadChangesRequest{Cursor: cursor, Groups: []uint32{0, 1, 2}})
	require.NoError(f, err)
	return response
}

// countKeys returns the number of keys with prefixes from first to last.
func (f *fixture) countKeys(first, last byte) int {
	return view(f, func(reader kv.Reader) (count int) {
		reader.Scan([]byte{first}, []byte{last + 1}, func(_, _ []byte) bool {
			count++
			return true
		})
		return count
	})
}

func (f *fixture) listGroup(request *wire.ListGroupRequest) *wire.ListGroupResponse {
	response, err := f.ListGroup(f.store.View, request)
	require.NoError(f, err)
	return response
}
