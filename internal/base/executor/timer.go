package executor

import (
	"container/heap"
	"time"
)

// Timer is a callback at a time. Only callbacks of its executor may use it. It is up to 1 ms late if that sleeps in epoll.
type Timer struct {
	executor *Executor
	callback func()
	dueTime  time.Time
	// index is the position in the executor's heap, or -1.
	index int
}

// NewTimer returns a stopped Timer.
func (e *Executor) NewTimer(callback func()) *Timer {
	return &Timer{executor: e, callback: callback, index: -1}
}

// Reset makes the callback run once, delay after the start of this turn and in a later one. It replaces an earlier Reset.
func (t *Timer) Reset(delay time.Duration) {
	if t.dueTime = t.executor.now.Add(max(delay, 1)); t.index < 0 {
		heap.Push(&t.executor.timers, t)
	} else {
		heap.Fix(&t.executor.timers, t.index)
	}
}

// Stop undoes Reset.
func (t *Timer) Stop() {
	if t.index >= 0 {
		heap.Remove(&t.executor.timers, t.index)
	}
}

// getTimerDelay returns the time until the next timer, or noTimeout.
func (e *Executor) getTimerDelay() time.Duration {
	if len(e.timers) == 0 {
		return noTimeout
	}
	return max(time.Until(e.timers[0].dueTime), 0)
}

func (e *Executor) runTimers() {
	for len(e.timers) > 0 && !e.timers[0].dueTime.After(e.now) {
		heap.Pop(&e.timers).(*Timer).callback()
	}
}

// timerHeap implements heap.Interface.
type timerHeap []*Timer

func (h timerHeap) Len() int           { return len(h) }
func (h timerHeap) Less(i, j int) bool { return h[i].dueTime.Before(h[j].dueTime) }

func (h timerHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].index, h[j].index = i, j
}

func (h *timerHeap) Push(timer any) {
	t := timer.(*Timer)
	t.index, *h = len(*h), append(*h, t)
}

func (h *timerHeap) Pop() any {
	last := len(*h) - 1
	t := (*h)[last]
	t.index, (*h)[last], *h = -1, nil, (*h)[:last]
	return t
}
