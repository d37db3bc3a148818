package rpc

import (
	"sync"
	"sync/atomic"

	"github.com/blindfs/blindfs/internal/base/progress"
)

// maxIdleWaiterCount bounds the memory that a burst of concurrent calls leaves behind.
const maxIdleWaiterCount = 256

// waiterStack has the idle waiters of a Pool.
type waiterStack struct {
	// newest spares a client with one call at a time the mutex.
	newest   atomic.Pointer[progress.Waiter]
	isClosed atomic.Bool
	mutex    sync.Mutex
	idle     []*progress.Waiter
}

// AcquireWaiter returns a Waiter for a caller that blocks on its requests. It may receive a late signal of an earlier caller.
func (p *Pool) AcquireWaiter() *progress.Waiter {
	s := &p.waiters
	if w := s.newest.Swap(nil); w != nil {
		return w
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.idle) == 0 {
		return progress.NewWaiter()
	}
	w := s.idle[len(s.idle)-1]
	s.idle = s.idle[:len(s.idle)-1]
	return w
}

// ReleaseWaiter follows AcquireWaiter.
func (p *Pool) ReleaseWaiter(w *progress.Waiter) {
	w.DiscardSignal()
	s := &p.waiters
	if s.newest.CompareAndSwap(nil, w) {
		if s.isClosed.Load() {
			s.close()
		}
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed.Load() || len(s.idle) == maxIdleWaiterCount {
		w.Close()
	} else {
		s.idle = append(s.idle, w)
	}
}

func (s *waiterStack) close() {
	s.isClosed.Store(true)
	if w := s.newest.Swap(nil); w != nil {
		w.Close()
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, w := range s.idle {
		w.Close()
	}
	s.idle = nil
}
