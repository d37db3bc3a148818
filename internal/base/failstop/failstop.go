// Package failstop ends a server process whose shared state a recovered panic may have left half changed.
//
// A server recovers a request handler's panic, because a malformed request would otherwise stop each server that it is
// sent to. That is safe only if the handler held no Mutex. If it held one, the Mutex stays locked, so nobody uses its
// state. The caller gets an error that it does not retry, and the process ends when another goroutine needs that state.
package failstop

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"
)

// lockTimeout is far above the duration of any critical section. It applies only after a recovered panic.
var lockTimeout = 5 * time.Second

var hasRecoveredPanic atomic.Bool

// RecordPanic must be called by whoever recovers a panic that may have crossed a critical section.
func RecordPanic() { hasRecoveredPanic.Store(true) }

// ResumePanic continues the panic that a deferred function has recovered instead of unlocking a Mutex.
func ResumePanic(value any) {
	RecordPanic() // An outer deferred function may wait for the Mutex.
	panic(value)
}

// Mutex is a sync.Mutex that a panic does not unlock.
type Mutex struct{ mutex sync.Mutex }

// Lock ends the process if it waits for lockTimeout after a call of RecordPanic.
func (m *Mutex) Lock() {
	if hasRecoveredPanic.Load() {
		m.lockWithTimeout()
		return
	}
	m.mutex.Lock()
}

func (m *Mutex) lockWithTimeout() {
	if m.TryLock() {
		return
	}
	timer := time.AfterFunc(lockTimeout, func() {
		panic(fmt.Sprintf("failstop: a mutex has stayed locked for %v after a recovered panic", lockTimeout))
	})
	m.mutex.Lock()
	timer.Stop()
}

// TryLock is sync.Mutex.TryLock.
func (m *Mutex) TryLock() bool { return m.mutex.TryLock() }

// Unlock leaves m locked if it is the deferred call of a function that panics.
func (m *Mutex) Unlock() {
	if value := recover(); value != nil {
		ResumePanic(value)
	}
	m.mutex.Unlock()
}
