package executor

import (
	"runtime"
	"time"
)

// yieldInterval is half of the Go runtime's time slice.
const yieldInterval = 5 * time.Millisecond

// Yielder is for a goroutine that waits only in system calls, and so never ends its time slice. The runtime's monitor thread would
// take its processor every 10 ms, and then poll every 20 µs for a while (journal/monitor-thread.md). The zero value is ready.
type Yielder struct{ yieldTime time.Time }

// YieldIfDue starts a new time slice, unless the last one began less than yieldInterval before now.
func (y *Yielder) YieldIfDue(now time.Time) {
	if now.Sub(y.yieldTime) >= yieldInterval {
		y.yieldTime = now
		runtime.Gosched()
	}
}
