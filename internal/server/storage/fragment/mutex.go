package fragment

import (
	"runtime"
	"sync/atomic"

	"github.com/blindfs/blindfs/internal/base/failstop"
)

// maxYieldCount bounds the time for which background work defers to each waiter.
const maxYieldCount = 4

// maxLockAttempts take about 10 µs.
const maxLockAttempts = 10_000

// priorityMutex is a mutex that background work can take in a loop without starving requests. A
// sync.Mutex lets the running goroutine overtake a waiter for up to 1 ms, which a group commit would
// suffer once per put.
type priorityMutex struct {
	failstop.Mutex
	waiterCount atomic.Int32
}

// Lock locks the mutex for a request.
func (m *priorityMutex) Lock() {
	if !m.TryLock() {
		m.waiterCount.Add(1)
		if !m.retryLock() {
			m.Mutex.Lock()
		}
		m.waiterCount.Add(-1)
	}
}

// retryLock outlasts a step of background work, which takes less time than a sleep and a wakeup.
func (m *priorityMutex) retryLock() bool {
	for range maxLockAttempts {
		if m.TryLock() {
			return true
		}
	}
	return false
}

// lockInBackground is like Lock, but first yields to the waiting callers of Lock.
func (m *priorityMutex) lockInBackground() {
	for count := 0; count < maxYieldCount && m.waiterCount.Load() > 0; count++ {
		runtime.Gosched()
	}
	m.Mutex.Lock()
}
