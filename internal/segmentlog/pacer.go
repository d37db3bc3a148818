package segmentlog

import "time"

const (
	// rateWindow is the least time over which the rate of records is measured.
	rateWindow = 50 * time.Millisecond
	// Group commits are spaced from minPacedRate records per second on, by an interval that grows with
	// the rate and reaches Options.MaxCommitInterval at fullyPacedRate.
	minPacedRate   = 6_000
	fullyPacedRate = 20_000
	// maxPacedBatchSize is the batch size from which the fixed cost of a sync no longer dominates.
	maxPacedBatchSize = 256 << 10
)

// pacer spaces the group commits of a busy log, because each costs as much CPU time as several
// records. The interval depends on the rate and not on the batch size: a longer interval makes
// batches larger, but lowers the rate of writers that wait for their records, and so limits itself.
// See journal/storage-speed.md.
type pacer struct {
	maxInterval time.Duration
	interval    time.Duration
	commitTime  time.Time // at which the last group commit began
	windowStart time.Time
	recordCount int // since windowStart
}

// getDelay returns the time for which a batch of size bytes should wait for more records.
func (p *pacer) getDelay(now time.Time, size int) time.Duration {
	if size >= maxPacedBatchSize {
		return 0
	}
	return max(p.commitTime.Add(p.interval).Sub(now), 0)
}

// recordCommit notes that a group commit of recordCount records begins.
func (p *pacer) recordCommit(now time.Time, recordCount int) {
	p.commitTime = now
	p.recordCount += recordCount
	elapsed := now.Sub(p.windowStart)
	if elapsed < rateWindow {
		return
	}
	p.interval = 0
	if rate := float64(p.recordCount) / elapsed.Seconds(); rate >= minPacedRate {
		p.interval = time.Duration(float64(p.maxInterval) * min(rate/fullyPacedRate, 1))
	}
	p.windowStart, p.recordCount = now, 0
}
