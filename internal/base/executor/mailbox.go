package executor

import "sync"

// Mailbox passes items from any goroutine to an executor, which gets all that have accumulated in one batch. Its owner bounds it.
type Mailbox[T any] struct {
	executor *Executor
	// deliver is allocated once.
	deliver func()

	mutex sync.Mutex
	items queue[T]
}

// NewMailbox returns a Mailbox whose receive runs on e, and must not keep the slice batch.
func NewMailbox[T any](e *Executor, receive func(batch []T)) *Mailbox[T] {
	m := &Mailbox[T]{executor: e}
	m.deliver = func() {
		m.mutex.Lock()
		batch := m.items.takeAll()
		m.mutex.Unlock()
		receive(batch)
		clear(batch)
	}
	return m
}

// Send queues items in order. It reports false, and drops them, if the executor is closed.
func (m *Mailbox[T]) Send(items ...T) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if len(items) > 0 && len(m.items.pending) == 0 && !m.executor.Post(m.deliver) {
		return false
	}
	m.items.pending = append(m.items.pending, items...)
	return true
}
