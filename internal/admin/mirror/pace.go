package mirror

import (
	"sync"
	"time"
)

// minPacedRate is the lowest rate of a paced round, in blocks per second. A smaller round burdens no cluster.
const minPacedRate = 2048

// pacer spreads a round over an interval, because the requests of clients would queue behind a burst. A nil pacer never waits.
type pacer struct {
	expectedBlockCount int
	interval           time.Duration
	// deadline ends all waits, which bounds the lag that pacing adds.
	deadline time.Time

	mutex      sync.Mutex
	nextTime   time.Time
	blockCount int
}

func newPacer(expectedBlockCount int, interval time.Duration) *pacer {
	return &pacer{expectedBlockCount: expectedBlockCount, interval: interval, deadline: time.Now().Add(interval)}
}

// reserveBlocks returns the delay of a request that costs as much as reading blockCount blocks.
func (p *pacer) reserveBlocks(blockCount int) time.Duration {
	if p == nil {
		return 0
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	// The expected blocks take three quarters of the interval. Beyond them, the rate grows exponentially.
	excess := max(p.blockCount-p.expectedBlockCount, 0)
	rate := max(float64(p.expectedBlockCount)/0.75/p.interval.Seconds(), minPacedRate) + 4*float64(excess)/p.interval.Seconds()
	delay := max(time.Until(p.nextTime), 0)
	p.nextTime, p.blockCount = time.Now().Add(delay+time.Duration(float64(blockCount)/rate*float64(time.Second))), p.blockCount+blockCount
	return min(delay, time.Until(p.deadline))
}
