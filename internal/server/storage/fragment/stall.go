package fragment

import (
	"sync/atomic"
	"time"
)

// stallDetector notices a disk that holds puts without failing them. It counts puts in cohorts, so
// that the put path takes no lock and reads no clock.
type stallDetector struct {
	// open receives new puts.
	open atomic.Pointer[putCohort]
	// closed receives no more puts, and is replaced once its own have finished. Only CheckStall uses the fields below.
	closed     *putCohort
	closedTime time.Time
	isSlow     bool
}

type putCohort struct{ activeCount atomic.Int64 }

func (d *stallDetector) initialize() {
	d.open.Store(new(putCohort))
	d.closed = new(putCohort)
}

// beginPut returns the cohort whose finishPut must follow.
func (d *stallDetector) beginPut() *putCohort {
	cohort := d.open.Load()
	cohort.activeCount.Add(1)
	return cohort
}

func (c *putCohort) finishPut() { c.activeCount.Add(-1) }

// CheckStall must be called periodically, by one goroutine. isLate is set while a put is older than timeout. isSlow
// stays set from then until a whole cohort has finished in time, so a disk that is persistently too slow stays marked.
func (s *Store) CheckStall(timeout time.Duration) (isLate, isSlow bool) {
	d := &s.stalls
	isLate = time.Since(d.closedTime) >= timeout
	if d.closed.activeCount.Load() > 0 {
		d.isSlow = d.isSlow || isLate
		return isLate, d.isSlow
	}
	d.closed, d.closedTime, d.isSlow = d.open.Swap(new(putCohort)), time.Now(), d.isSlow && isLate
	return false, d.isSlow
}
