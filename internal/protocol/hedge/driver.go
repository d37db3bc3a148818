package hedge

import (
	"sync"
	"time"

	"github.com/blindfs/blindfs/internal/base/progress"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
)

// maxIdleWaiterCount bounds the memory that a burst of concurrent calls leaves behind.
const maxIdleWaiterCount = 256

// Driver is what the calls through one pool share. It is safe for concurrent use, and needs no Close.
type Driver struct {
	pool *rpc.Pool

	mutex       sync.Mutex
	idleWaiters []*waiter
}

// NewDriver returns a Driver that sends through pool.
func NewDriver(pool *rpc.Pool) *Driver { return &Driver{pool: pool} }

// waiter is the channel and the timer on which a call blocks. Calls reuse it one after another.
type waiter struct {
	events chan struct{}
	// timer is nil until a call needs it.
	timer *time.Timer
}

func (d *Driver) acquireWaiter() *waiter {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if len(d.idleWaiters) == 0 {
		return &waiter{events: make(chan struct{}, 1)}
	}
	w := d.idleWaiters[len(d.idleWaiters)-1]
	d.idleWaiters = d.idleWaiters[:len(d.idleWaiters)-1]
	return w
}

func (d *Driver) releaseWaiter(w *waiter) {
	select {
	case <-w.events:
	default:
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if len(d.idleWaiters) < maxIdleWaiterCount {
		d.idleWaiters = append(d.idleWaiters, w)
	}
}

// signal does nothing on a nil waiter. A late signal costs the waiter's next call one needless step.
func (w *waiter) signal() {
	if w == nil {
		return
	}
	select {
	case w.events <- struct{}{}:
	default:
	}
}

// wait returns after a signal, after signals.Canceled is closed, or at wakeTime unless that is zero.
func (w *waiter) wait(signals progress.EndSignals, wakeTime time.Time) {
	var expiry <-chan time.Time
	if !wakeTime.IsZero() {
		if w.timer == nil {
			w.timer = time.NewTimer(time.Until(wakeTime))
		} else {
			w.timer.Reset(time.Until(wakeTime))
		}
		defer w.timer.Stop()
		expiry = w.timer.C
	}
	select {
	case <-w.events:
	case <-expiry:
	case <-signals.Canceled:
	}
}
