package combine

// Clients that each submit again as soon as they are answered split into two groups, whose batches alternate. So each
// operation waits for two commits. If the clients of the last batch have all come back sooner than a commit takes, the
// next batch waits for them, and the groups merge.

import (
	"slices"
	"time"
)

const (
	// maxLingerDuration bounds what a wrong prediction costs. It is also at most the duration of the last lease.
	maxLingerDuration = 4 * time.Millisecond
	// maxLingerOperations is the size of a batch above which its replies take too long.
	maxLingerOperations = maxInlineBatchOperations
)

// linger follows the clients of the last committed batch.
type linger struct {
	// awaitedSessions has a session for each operation of that batch that no submission has followed before deadline.
	awaitedSessions []uint64
	deadline        time.Time
	// isComplete is set once all have. isPredicted is its value for the batch before.
	isComplete, isPredicted bool
	// timer ends the wait. It is nil while it is not running.
	timer *time.Timer
}

func (l *linger) recordCommit(committed *lease) {
	if l.timer != nil {
		l.timer.Stop()
	}
	*l = linger{awaitedSessions: l.awaitedSessions[:0], isPredicted: l.isComplete}
	if len(committed.batch) > maxLingerOperations {
		return
	}
	l.deadline = time.Now().Add(min(time.Since(committed.grantedAt), maxLingerDuration))
	for _, e := range committed.batch {
		l.awaitedSessions = append(l.awaitedSessions, e.getSlot().session)
	}
}

func (l *linger) recordSubmission(e *entry) {
	if index := slices.Index(l.awaitedSessions, e.getSlot().session); index >= 0 && time.Now().Before(l.deadline) {
		l.awaitedSessions = slices.Delete(l.awaitedSessions, index, index+1)
		l.isComplete = len(l.awaitedSessions) == 0
	}
}

// shouldLinger reports whether batch must return to the queue. A submission or a timer then dispatches it again.
func (q *queue) shouldLinger(batch []*entry) bool {
	l := &q.linger
	if !l.isPredicted || len(l.awaitedSessions) == 0 || len(batch) == 0 || len(q.waiting) > 0 || batch[0].isCombiningDisabled || !time.Now().Before(l.deadline) {
		return false
	}
	if l.timer == nil {
		l.timer = time.AfterFunc(time.Until(l.deadline), func() { q.tryUpdate((*queue).dispatchBatch) })
	}
	return true
}
