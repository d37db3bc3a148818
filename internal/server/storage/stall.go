package storage

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"
)

// stallDetector notices a disk that holds puts without failing them. It counts puts in cohorts, so
// that the put path takes no lock and reads no clock.
type stallDetector struct {
	// open receives new puts.
	open atomic.Pointer[putCohort]
	// closed receives no more puts, and is replaced once its own have finished. Only checkDiskStall uses it.
	closed     *putCohort
	closedTime time.Time
	isStalled  atomic.Bool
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

// checkDiskStall sets isStalled while a put is older than DiskTimeout. It clears it only after a whole
// cohort has finished in time, so a disk that is persistently too slow stays marked.
func (s *Server) checkDiskStall(context.Context) error {
	d := &s.stalls
	isLate := time.Since(d.closedTime) >= s.config.DiskTimeout
	if d.closed.activeCount.Load() == 0 {
		if !isLate && d.isStalled.Swap(false) {
			s.config.Logger.Info("the disk completes puts again")
		}
		d.closed, d.closedTime = d.open.Swap(new(putCohort)), time.Now()
	} else if isLate {
		d.isStalled.Store(true)
	}
	return s.getStallError()
}

func (s *Server) getStallError() error {
	if !s.stalls.isStalled.Load() {
		return nil
	}
	return fmt.Errorf("its disk has held a put for more than %v", s.config.DiskTimeout)
}
