package executor

import "sync/atomic"

// Hook is a callback that runs once at the end of a turn, however often it was scheduled.
type Hook struct {
	executor    *Executor
	queue       *queue[*Hook]
	callback    func()
	isScheduled atomic.Bool
}

// NewHook returns a Hook that runs after the turn's requests, timers and tasks.
func (e *Executor) NewHook(callback func()) *Hook {
	return &Hook{executor: e, queue: &e.hooks, callback: callback}
}

// NewFlushHook returns a Hook that runs after those of NewHook, and so can write what they have queued.
func (e *Executor) NewFlushHook(callback func()) *Hook {
	return &Hook{executor: e, queue: &e.flushes, callback: callback}
}

// Schedule makes the callback start after this call, unless the executor is closed. Any goroutine may call it.
func (h *Hook) Schedule() {
	if h.isScheduled.Load() {
		return
	}
	h.executor.mutex.Lock()
	h.scheduleAndUnlock()
}

// TrySchedule is Schedule for work that the caller can also do itself, which it must if the result is false. That is so
// for the first call while the executor sleeps, so a lone request wakes no thread, whereas a batch does.
func (h *Hook) TrySchedule() bool {
	if h.isScheduled.Load() {
		return true
	}
	e := h.executor
	e.mutex.Lock()
	if e.isClosed || e.isSleeping && !e.hasDeclinedFlush {
		e.hasDeclinedFlush = true
		e.mutex.Unlock()
		return false
	}
	h.scheduleAndUnlock()
	return true
}

func (h *Hook) scheduleAndUnlock() {
	if !h.isScheduled.Swap(true) {
		h.queue.pending = append(h.queue.pending, h)
	}
	h.executor.wakeAndUnlock()
}

// runHooks reports whether there were any.
func (e *Executor) runHooks(hooks *queue[*Hook]) bool {
	e.mutex.Lock()
	scheduled := hooks.takeAll()
	e.mutex.Unlock()
	for _, h := range scheduled {
		h.isScheduled.Store(false)
		h.callback()
	}
	clear(scheduled)
	return len(scheduled) > 0
}
