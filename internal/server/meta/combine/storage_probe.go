package combine

import (
	"time"

	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// A client that reaches no storage quorum blocks the file for about 1 s per lease, and a partition rarely cuts off only
// one. So for probePeriod after such a lease, clients probe the storage servers, in parallel and outside the queue,
// before they get a lease.
const probePeriod = 10 * time.Second

// requireProbes starts or extends the probe period.
func (q *queue) requireProbes() {
	q.probePeriodEnd = time.Now().Add(probePeriod)
	if q.probeTimer == nil {
		q.probeTimer = time.AfterFunc(probePeriod, func() { q.tryUpdate(func(*queue) {}) })
	}
	q.probeTimer.Reset(probePeriod)
}

func (q *queue) isInProbePeriod() bool { return time.Now().Before(q.probePeriodEnd) }

// needsProbe reports whether the client of e must probe the storage servers before it gets a lease.
func (q *queue) needsProbe(e *entry) bool { return e.request.CanProbeStorage && q.isInProbePeriod() }

// requestProbe answers e with a block that it would write to the file in the given state.
func (q *queue) requestProbe(e *entry, state *wire.FileState) {
	index := state.GetBlockCount() - 1
	if e.request.Range != nil {
		index = e.request.Range.FirstBlock
	}
	q.removeEntry(e, &wire.SubmitResponse{ProbeBlock: &wire.BlockRange{FirstBlock: index, BlockCount: 1}}, nil)
}
