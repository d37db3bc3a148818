package executor

import (
	"runtime"
	"time"
)

// yieldInterval is half of the Go runtime's time slice.
const yieldInterval = 5 * time.Millisecond

// Yielder is for a goroutine that waits only in system calls, and so never ends its time slice. The runtime's monitor thread would
// take its processor every 10 ms, and then poll every 20 µs for a while (journal/monitor-thread.md). The zero value is ready.
type Yielder struct{ sliceStartTime time.Time }

// YieldIfDue starts a new time slice if the last one is yieldInterval old.
func (y *Yielder) YieldIfDue() {
	if time.Since(y.sliceStartTime) >= yieldInterval {
		runtime.Gosched()
		y.RecordNewSlice()
	}
}

// RecordNewSlice follows a wait in the runtime, which makes a yield needless.
func (y *Yielder) RecordNewSlice() { y.sliceStartTime = time.Now() }
