package combine

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// offerCandidate reports whether a client with the given round trip becomes the combiner, if it commits while another waits.
func offerCandidate(q *queue, roundTrip time.Duration) bool {
	request := newSubmission(1, nil)
	request.CandidateId, request.RoundTripUs = uint64(roundTrip), uint32(roundTrip.Microseconds())
	q.entries = map[slotKey]*entry{{slot: 1}: newEntry(request), {slot: 2}: newEntry(request)}
	if q.electCandidate(newEntry(request)); q.candidate != nil {
		q.endCandidacy(true)
	}
	return q.hasCombiner(request.CandidateId)
}

func TestCombinerYieldsOnlyToAMuchNearerClient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := newBlockedQueue()
		require.True(t, offerCandidate(q, 100*time.Millisecond))
		require.False(t, offerCandidate(q, 50*time.Millisecond))
		require.True(t, offerCandidate(q, 30*time.Millisecond))
		require.False(t, offerCandidate(q, 4*time.Millisecond), "the last change was too recent")
		time.Sleep(preemptionInterval)
		require.True(t, offerCandidate(q, 4*time.Millisecond))
		time.Sleep(preemptionInterval)
		require.False(t, offerCandidate(q, 100*time.Microsecond), "both are on the local network")
	})
}

// With a backlog, each batch is as large as the limit. The limit must settle at one value from any start.
func TestBatchLimitHasOneStableValue(t *testing.T) {
	for name, test := range map[string]struct {
		fixedDelay                    time.Duration
		bytesPerSecond, expectedLimit int64
	}{
		"fast link":                       {time.Millisecond, 100 << 20, maxBatchBytes},
		"slow link":                       {time.Millisecond, 1 << 20, 2 << 20},
		"overloaded leader":               {1500 * time.Millisecond, 100 << 20, maxBatchBytes},
		"slow link and overloaded leader": {time.Second, 1 << 20, 1 << 20},
	} {
		for _, firstLimit := range []int64{minBatchBytes, maxBatchBytes} {
			c := &combiner{batchByteLimit: firstLimit, idleTimer: time.NewTimer(time.Hour)}
			queued := newEntry(newSubmission(1, nil))
			for range 20 {
				c.recordCommit(&lease{
					batch:    slices.Repeat([]*entry{queued}, int(c.batchByteLimit/queued.getSize())),
					duration: test.fixedDelay + time.Duration(c.batchByteLimit)*time.Second/time.Duration(test.bytesPerSecond),
				})
			}
			require.InEpsilon(t, test.expectedLimit, c.batchByteLimit, 0.02, name)
		}
	}
}

func TestTermStartsBeforeTheCandidateCommits(t *testing.T) {
	for name, test := range map[string]struct {
		copyNumber                uint32
		result                    leaseResult
		isAnnounced, hasTermAfter bool
	}{
		"commit":          {0, leaseCommitted, true, true},
		"failure":         {1, leaseFailed, true, false},
		"no space":        {0, leaseRefused, true, false},
		"few copies left": {maxProvisionalCopyCount, leaseCommitted, false, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			q, entries := newBlockedQueue(), make([]*entry, 2)
			for index := range entries {
				request := newSubmission(1, nil)
				request.CandidateId, request.Queued.Operation.Slot, request.Queued.CopyNumber = uint64(index+1), uint32(index), test.copyNumber
				var err error
				entries[index], err = q.addEntry(request, nil)
				require.NoError(t, err)
			}
			held := q.startLease(nil)
			held.owner, held.combinerID, q.waiting = entries[0], 1, nil
			q.updateUnsealed()
			require.Equal(t, test.isAnnounced, entries[1].response.GetCombinerId() == 1, name)

			q.endLease(held, test.result)
			require.Equal(t, test.hasTermAfter, q.hasCombiner(1), name)
			require.EqualValues(t, 1, entries[1].response.GetCombinerId(), name)
		})
	}
}
