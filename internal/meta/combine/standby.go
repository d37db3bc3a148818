package combine

import (
	"time"

	"github.com/blindfs/blindfs/internal/wire"
)

// standbyTimeout is how long an offer to combine waits for a batch.
const standbyTimeout = 500 * time.Millisecond

// addStandby records a combiner's offer to take the next batch too. A grant is 4 KiB or more per operation,
// which takes a connection in TCP slow start several round trips, and the last combiner's only one.
func (q *queue) addStandby(request *wire.SubmitRequest) *entry {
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
// batch counts too, because the standby's own estimate lags behind a link that has just become slow.
func (q *queue) isStandbyFaster(rival *entry) bool {
	return q.standby != nil && rival.getRoundTrip() >= max(q.standby.getRoundTrip()/2, q.batchDuration/8)
}

func (q *queue) declineStandby() {
	if q.standby != nil {
		q.standby.answer(&wire.SubmitResponse{}, nil)
		q.standby = nil
	}
}
