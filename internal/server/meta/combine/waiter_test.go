package combine

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
	"github.com/blindfs/blindfs/internal/server/meta/content"
)

// recordedCall is a Call without a deadline.
type recordedCall[Response any] struct {
	isAbandoned atomic.Bool

	mutex      sync.Mutex
	replyCount int
	response   *Response
	err        error
}

func (c *recordedCall[Response]) Reply(response *Response, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.replyCount, c.response, c.err = c.replyCount+1, response, err
}

func (c *recordedCall[Response]) ReplyDirectly(response *Response, err error) { c.Reply(response, err) }

func (c *recordedCall[Response]) IsAbandoned() bool { return c.isAbandoned.Load() }

func (*recordedCall[Response]) GetDeadline() (time.Time, bool) { return time.Time{}, false }

// getResponse returns nil while the call waits.
func (c *recordedCall[Response]) getResponse(t *testing.T) *Response {
	synctest.Wait()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	require.LessOrEqual(t, c.replyCount, 1)
	require.NoError(t, c.err)
	return c.response
}

func (c *recordedCall[Response]) getError(t *testing.T) error {
	require.Equal(t, 1, c.replyCount)
	return c.err
}

// storeReplica is a Replica whose Prefetch waits until diskReady is closed.
type storeReplica struct {
	store     *kv.Store
	diskReady chan struct{}
}

func (r storeReplica) ReadLocal(read func(kv.Reader) error) error { return r.store.View(read) }
func (storeReplica) AddTakeoverRefusals(int64)                    {}

func (r storeReplica) TryReadLocal(read func(kv.Reader) error) error { return r.store.TryView(read) }

func (r storeReplica) Prefetch(read func(kv.Reader)) {
	<-r.diskReady
	r.store.Prefetch(read)
}

// queueFixture has a shard with one file, and no outcome in its cache.
type queueFixture struct {
	*Coordinator
	file      format.FileID
	diskReady chan struct{}
}

func newQueueFixture(t *testing.T) *queueFixture {
	db, err := kv.Open(vfs.NewMem(), "state", kv.Options{MemoryBytes: 16 << 20})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, db.Close()) })
	shard, writeID := content.Shard{Index: 1, ShardCount: 1, PlacementGroupCount: 1}, format.WriteID{1}
	f := &queueFixture{file: format.FileID{1}, diskReady: make(chan struct{})}
	f.Coordinator = NewCoordinator(shard, storeReplica{db.Store(1), f.diskReady}, nil)
	require.NoError(t, db.Store(1).Update(1, 1, func(tx kv.Writer) {
		_, err := shard.NewBatch(tx, time.Now()).Commit(&wire.CommitRequest{
			Volume: 1, File: f.file[:], Operation: &wire.OperationID{Session: 99}, Create: true,
			Extents: []*wire.Extent{{BlockCount: 1, WriteId: writeID[:]}}, Edge: &wire.EdgeChange{BlockCount: 1, SealedLength: []byte{1}},
		})
		require.NoError(t, err)
	}))
	return f
}

// submitAlone queues an operation that only its own client can apply.
func (f *queueFixture) submitAlone(session uint64) *recordedCall[wire.SubmitResponse] {
	call := &recordedCall[wire.SubmitResponse]{}
	queued := &wire.QueuedOperation{Operation: &wire.OperationID{Session: session, Sequence: 1}}
	f.Submit(call, &wire.SubmitRequest{Volume: 1, File: f.file[:], Queued: queued}, nil)
	return call
}

func (f *queueFixture) releaseLease(t *testing.T, holder *recordedCall[wire.SubmitResponse]) {
	_, err := f.UpdateLease(&wire.LeaseRequest{Volume: 1, File: f.file[:], Lease: holder.getResponse(t).GetGrant().GetLease(), Release: true})
	require.NoError(t, err)
}

func TestSubmissionsKeepTheirOrderWhileRecordsAreLoaded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newQueueFixture(t)
		calls := []*recordedCall[wire.SubmitResponse]{f.submitAlone(1), f.submitAlone(2), f.submitAlone(3)}
		require.Nil(t, calls[0].getResponse(t))
		close(f.diskReady)
		for index, call := range calls {
			require.NotNil(t, call.getResponse(t).GetGrant(), "call %d", index)
			for _, later := range calls[index+1:] {
				require.Nil(t, later.getResponse(t))
			}
			f.releaseLease(t, call)
		}
		require.Empty(t, f.queues)
	})
}

func TestAbandonedSubmissionGetsNoLease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newQueueFixture(t)
		close(f.diskReady)
		holder, abandoned, live := f.submitAlone(1), f.submitAlone(2), f.submitAlone(3)
		abandoned.isAbandoned.Store(true)
		f.releaseLease(t, holder)
		require.NotNil(t, live.getResponse(t).GetGrant())
		require.Nil(t, abandoned.getResponse(t).Grant)
	})
}

func TestEachSubmissionWaitsForOneProgressInterval(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newQueueFixture(t)
		defer close(f.diskReady)
		first := f.submitAlone(1)
		time.Sleep(time.Second)
		second := f.submitAlone(2)
		time.Sleep(progressInterval - time.Second)
		require.NotNil(t, first.getResponse(t))
		require.Nil(t, second.getResponse(t))
		time.Sleep(time.Second)
		require.NotNil(t, second.getResponse(t))
	})
}
