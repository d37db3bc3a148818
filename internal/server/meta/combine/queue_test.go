package combine

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// newBlockedQueue returns a queue that grants no lease.
func newBlockedQueue() *queue { return &queue{coordinator: &Coordinator{}, directCommitCount: 1} }

func newSubmission(sequence uint64, blocks *wire.BlockRange) *wire.SubmitRequest {
	queued := &wire.QueuedOperation{Operation: &wire.OperationID{Session: 1, Sequence: sequence}, SealedOperation: make([]byte, 4096)}
	return &wire.SubmitRequest{Queued: queued, Range: blocks}
}

func TestReplacedOperationsLeaveTheQueue(t *testing.T) {
	q := newBlockedQueue()
	for sequence := range uint64(100) {
		_, err := q.addEntry(newSubmission(sequence, nil), nil)
		require.NoError(t, err)
	}
	require.Len(t, q.waiting, 1)
	require.Equal(t, q.waiting[0].getSize(), q.coordinator.queuedBytes.Load())
}

func TestCommitsThatOverlapAQueuedWriteConflict(t *testing.T) {
	q := newBlockedQueue()
	_, err := q.addEntry(newSubmission(1, &wire.BlockRange{FirstBlock: 10, BlockCount: 2}), nil)
	require.NoError(t, err)
	for firstBlock, expected := range map[uint64]bool{0: false, 7: false, 8: true, 11: true, 12: false} {
		write := &wire.CommitRequest{Extents: []*wire.Extent{{FirstBlock: firstBlock, BlockCount: 3}}}
		require.Equal(t, expected, q.conflictsWith(write), "write at block %d", firstBlock)
		punch := &wire.CommitRequest{Hole: &wire.BlockRange{FirstBlock: firstBlock, BlockCount: 3}}
		require.Equal(t, expected, q.conflictsWith(punch), "hole at block %d", firstBlock)
	}
}

func TestExpiryExtendsOnlyTheLeasesOfALongQueue(t *testing.T) {
	for length, expected := range map[uint64]time.Duration{longQueueLength - 1: LeaseTimeout, longQueueLength: extendedLeaseTimeout} {
		synctest.Test(t, func(t *testing.T) {
			q := newBlockedQueue()
			var last *entry
			for session := range length {
				request := newSubmission(1, nil)
				request.Queued.Operation.Session = session
				var err error
				last, err = q.addEntry(request, nil)
				require.NoError(t, err)
			}
			expired := q.startLease(nil)
			q.recallWaiters()
			last.recallID = q.recallID
			q.observeSubmission(last)
			require.Empty(t, q.entries)
			require.Equal(t, LeaseTimeout, q.getLeaseTimeout(), "the holder may have crashed")
			q.observeLateRenewal(&wire.LeaseRequest{Lease: expired.grant.Lease})
			require.Equal(t, expected, q.getLeaseTimeout())
			time.Sleep(extensionPeriod)
			require.Equal(t, LeaseTimeout, q.getLeaseTimeout())
		})
	}
}
