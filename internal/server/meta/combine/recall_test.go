package combine

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/meta/content"
)

// submitAfterRecall is submitAlone for session 2, whose client returns the ID of each recall.
func (f *queueFixture) submitAfterRecall(recallID uint64) *recordedCall[wire.SubmitResponse] {
	call := &recordedCall[wire.SubmitResponse]{}
	queued := &wire.QueuedOperation{Operation: &wire.OperationID{Session: 2, Sequence: 1}}
	f.Submit(call, &wire.SubmitRequest{Volume: 1, File: f.file[:], Queued: queued, RecallId: &recallID}, nil)
	return call
}

func TestDelayedCopyOfSubmissionDoesNotEndOverdueLease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newQueueFixture(t)
		close(f.diskReady)
		_, waiting := f.submitAlone(1), f.submitAfterRecall(0)
		time.Sleep(LeaseTimeout)
		recallID := waiting.getResponse(t).GetRecallId()
		require.NotZero(t, recallID)
		require.Nil(t, f.submitAfterRecall(0).getResponse(t).GetGrant())
		answer := f.submitAfterRecall(recallID)
		require.NotNil(t, answer.getResponse(t).GetGrant())
		f.releaseLease(t, answer)
	})
}

func TestExpiryOfAnotherLeaseEndsOnlyTheTermOfASilentCombiner(t *testing.T) {
	for _, isRenewing := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			f := newQueueFixture(t)
			close(f.diskReady)
			require.NotNil(t, f.submitAlone(1).getResponse(t).GetGrant())
			waiting, q := f.submitAfterRecall(0), f.getQueue(content.FileKey{Volume: 1, File: f.file}, false)
			q.tryUpdate(func(q *queue) {
				q.combiner = &combiner{id: 7, session: 3, contactTime: time.Now(), idleTimer: time.NewTimer(time.Hour)}
				q.combiner.expectedSlots = map[slotKey]int{}
			})
			for range 4 {
				if time.Sleep(LeaseTimeout / 4); isRenewing {
					_, err := f.UpdateLease(&wire.LeaseRequest{Volume: 1, File: f.file[:], CombinerId: 7})
					require.NoError(t, err)
				}
			}
			require.NotNil(t, f.submitAfterRecall(waiting.getResponse(t).GetRecallId()).getResponse(t).GetGrant())
			require.Equal(t, isRenewing, q.hasCombiner(7))
			f.Reset()
		})
	}
}
