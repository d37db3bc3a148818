package combine

import (
	"time"

	"github.com/blindfs/blindfs/internal/protocol/wire"
)

const (
	// standbyTimeout is how long an offer to combine outlasts the lease under which it was made.
	standbyTimeout = 250 * time.Millisecond
	// maxSlowStartRoundTrips is twice the round trips that the largest batch takes on a new connection.
	maxSlowStartRoundTrips = 32
)

// addStandby records a combiner's offer to take the next batch too. A grant is 4 KiB or more per operation,
// so it takes several round trips on a connection in TCP slow start, and one on the last combiner's.
func (q *queue) addStandby(request *wire.SubmitRequest) *entry {
	if q.standby != nil && q.standby.hasOperation(request.Queued.Operation) {
		q.standby.waiterCount++
		return q.standby
	}
	offer := newEntry(request)
	if q.lease == nil || q.lease.id != request.StandbyLease {
		offer.answer(&wire.SubmitResponse{}, nil)
		return offer
	}
	q.declineStandby()
	q.standby = offer
	return offer
}

// isStandbyFaster reports whether there is a standby, and rival is not much nearer. The duration of the last
// batch counts too, because the standby reports its shortest round trip, and its link may have become slow.
func (q *queue) isStandbyFaster(rival *entry) bool {
	if q.standby == nil || rival.getRoundTrip() < q.standby.getRoundTrip()/2 {
		return false
	}
	// Clients report the round trip to their nearest server. To a busy leader it is as long as a proposal.
	return q.batchDuration <= maxSlowStartRoundTrips*max(rival.getRoundTrip(), q.proposalDuration)
}

// scheduleStandbyTimeout declines the current offer, if any, unless it gets a batch within standbyTimeout.
func (q *queue) scheduleStandbyTimeout() {
	if offer := q.standby; offer != nil {
		time.AfterFunc(standbyTimeout, func() {
			q.coordinator.updateQueue(q.key, false, func(q *queue) {
				if q.standby == offer {
					q.declineStandby()
				}
			})
		})
	}
}

func (q *queue) declineStandby() {
	if q.standby != nil {
		q.standby.answer(&wire.SubmitResponse{}, nil)
		q.standby = nil
	}
}
