package combine

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/meta/content"
)

func TestLeaseOutlastsACommitThatItsHolderRepeats(t *testing.T) {
	for name, test := range map[string]struct {
		response   *wire.CommitResponse
		err        error
		isRepeated bool
	}{
		"not relayed":     {&wire.CommitResponse{Status: wire.CommitResponse_NOT_RELAYED}, nil, true},
		"stale placement": {nil, errcode.StalePlacement, true},
		"overloaded":      {nil, errcode.Overloaded, true},
		"conflict":        {&wire.CommitResponse{Status: wire.CommitResponse_CONFLICT}, nil, false},
		"deleted file":    {nil, errcode.FileDeleted, false},
	} {
		c, key, request := NewCoordinator(content.Shard{}, nil, nil), content.FileKey{}, &wire.CommitRequest{}
		c.updateQueue(key, true, func(q *queue) { request.Lease = q.startLease(nil).grant.Lease })
		replied := make(chan struct{})
		finish, admitted := c.Admit(key, request, func(*wire.CommitResponse, error) { close(replied) })
		require.True(t, admitted)
		finish(test.response, test.err)
		<-replied
		assert.Equal(t, test.isRepeated, c.getQueue(key, false) != nil, name)
	}
}

func TestRepeatedCommitGetsTheNextBatch(t *testing.T) {
	c, key, next := NewCoordinator(content.Shard{}, nil, nil), content.FileKey{}, &wire.Grant{}
	queued := newEntry(newSubmission(1, nil))
	request := &wire.CommitRequest{Combined: []*wire.CombinedOperation{{Operation: queued.request.Queued.Operation}}}
	c.updateQueue(key, true, func(q *queue) {
		q.directCommitCount = 1 // The test grants the leases itself.
		require.True(t, offerCandidate(q, time.Millisecond))
		committed := q.startLease(nil)
		committed.batch, request.Lease = []*entry{queued}, committed.grant.Lease
		q.endLease(committed, leaseCommitted)
		granted := q.startLease(nil)
		granted.combinerID, next = q.combiner.id, granted.grant
		committed.combinerID = q.combiner.id
	})
	replies := make(chan *wire.CommitResponse, 1)
	finish, admitted := c.Admit(key, request, func(response *wire.CommitResponse, _ error) { replies <- response })
	require.True(t, admitted)
	finish(&wire.CommitResponse{Status: wire.CommitResponse_DUPLICATE}, nil)
	require.Same(t, next, (<-replies).Next)
}

func TestRepeatedCommitIsAdmittedAfterItsBatchHasLeftTheQueue(t *testing.T) {
	c, key, queued := NewCoordinator(content.Shard{}, nil, nil), content.FileKey{}, newEntry(newSubmission(1, nil))
	request := &wire.CommitRequest{Combined: []*wire.CombinedOperation{{Operation: queued.request.Queued.Operation}}}
	c.updateQueue(key, true, func(q *queue) {
		q.directCommitCount = 1 // The test takes the batches itself.
		committed := q.startLease(nil)
		committed.batch, request.Lease = []*entry{queued}, committed.grant.Lease
		q.endLease(committed, leaseCommitted)
		q.removeEntry(queued, nil, nil)
		require.Empty(t, q.takeBatch(nil))
		require.Empty(t, q.waiting)
	})
	_, admitted := c.Admit(key, request, nil)
	require.True(t, admitted)
}
