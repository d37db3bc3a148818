// Package executor runs callbacks to completion on one goroutine, so that the work of many requests shares one wakeup, one
// disk write and one write per connection (journal/executors.md).
//
// A turn runs, in this order:
//
//  1. the callbacks of the ready descriptors;
//  2. the due timers;
//  3. the posted tasks, and the mailboxes;
//  4. the scheduled hooks;
//  5. the scheduled flushes.
//
// No callback may block, because it would delay all others. An idle executor sleeps: in epoll once it watches a descriptor,
// and otherwise on a channel, so it also runs in a testing/synctest bubble.
package executor

import (
	"runtime"
	"sync"
	"time"
)

const (
	// maxDefaultCount bounds GetDefaultCount. More executors make smaller batches.
	maxDefaultCount = 16
	// maxHookRounds bounds the chain of hooks that schedule hooks in one turn. The rest runs in the next turn.
	maxHookRounds = 4
	// noTimeout makes a wait end only with an event.
	noTimeout time.Duration = -1
)

// GetDefaultCount returns how many executors a server should run. They leave processors to the workers and the garbage collector.
func GetDefaultCount() int { return min(max(runtime.GOMAXPROCS(0)/2, 1), maxDefaultCount) }

// Executor is one goroutine with its queues. Its methods are safe for concurrent use, unless they say otherwise.
type Executor struct {
	wakeups chan struct{}
	stopped chan struct{}

	// The executor's goroutine owns these.
	now        time.Time
	timers     timerHeap
	sleepTimer *time.Timer
	ready      []readyWatch
	// pacer is nil unless a Pacer has created the executor.
	pacer *turnPacer

	mutex          sync.Mutex
	tasks          queue[func()]
	hooks, flushes queue[*Hook]
	// poller is nil until the first descriptor is watched.
	poller  *poller
	watches map[int]func(Events)
	// isSleeping is set from the decision to wait until the first wakeup. sleepPoller is what it waits on, or nil.
	isSleeping  bool
	sleepPoller *poller
	// hasDeclinedFlush is set once TrySchedule has returned false during this sleep.
	hasDeclinedFlush bool
	isClosed         bool
}

// queue is a double buffer.
type queue[T any] struct{ pending, taken []T }

// takeAll returns the pending items, which are valid until the next call. The caller clears them.
func (q *queue[T]) takeAll() []T {
	q.pending, q.taken = q.taken[:0], q.pending
	return q.taken
}

// New starts an Executor, which the caller must close.
func New() *Executor { return start(nil) }

func start(pacer *turnPacer) *Executor {
	e := &Executor{pacer: pacer, wakeups: make(chan struct{}, 1), stopped: make(chan struct{}), watches: map[int]func(Events){}}
	go e.run()
	return e
}

// Close runs a last turn, with everything that was posted or scheduled before, and waits for it. No callback may call it.
func (e *Executor) Close() {
	e.mutex.Lock()
	e.isClosed = true
	e.wakeAndUnlock()
	<-e.stopped
}

// Post makes task run on the executor, after the tasks that were posted before. It reports false, and drops task, after Close.
// The caller bounds the number of its tasks.
func (e *Executor) Post(task func()) bool {
	e.mutex.Lock()
	if e.isClosed {
		e.mutex.Unlock()
		return false
	}
	e.tasks.pending = append(e.tasks.pending, task)
	e.wakeAndUnlock()
	return true
}

// Now returns the time at which the turn began. Only a callback may call it.
func (e *Executor) Now() time.Time { return e.now }

// wakeAndUnlock signals outside the mutex, on which the woken executor would block at once.
func (e *Executor) wakeAndUnlock() {
	wasSleeping, poller := e.isSleeping, e.sleepPoller
	e.isSleeping = false
	e.mutex.Unlock()
	switch {
	case !wasSleeping:
	case poller != nil:
		poller.interruptWait()
	default:
		select {
		case e.wakeups <- struct{}{}:
		default:
		}
	}
}

func (e *Executor) run() {
	defer close(e.stopped)
	for isLastTurn := false; !isLastTurn; {
		isLastTurn = e.waitForWork()
		e.now = time.Now()
		var minInterval time.Duration
		if e.pacer != nil {
			minInterval = e.pacer.recordTurn(e.now, e.ready)
		}
		for _, watch := range e.ready {
			watch.callback(watch.events)
		}
		clear(e.ready)
		e.runTimers()
		e.runTasks()
		for range maxHookRounds {
			if !e.runHooks(&e.hooks) {
				break
			}
		}
		e.runHooks(&e.flushes)
		if minInterval > 0 {
			sleepPrecisely(minInterval - time.Since(e.now))
		}
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.poller != nil {
		e.poller.close()
	}
}

// waitForWork fills e.ready, and reports whether the executor is closed.
func (e *Executor) waitForWork() (isClosed bool) {
	timeout := e.getTimerDelay()
	e.mutex.Lock()
	if e.isClosed || len(e.tasks.pending)+len(e.hooks.pending)+len(e.flushes.pending) > 0 {
		timeout = 0
	}
	poller := e.poller
	e.isSleeping, e.sleepPoller, e.hasDeclinedFlush = timeout != 0, poller, false
	e.mutex.Unlock()

	if e.ready = e.ready[:0]; poller != nil {
		e.ready = poller.wait(timeout, e.ready)
	} else if timeout != 0 {
		e.waitOnChannel(timeout)
	}

	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.isSleeping = false
	e.resolveWatchesLocked()
	return e.isClosed
}

func (e *Executor) waitOnChannel(timeout time.Duration) {
	switch {
	case timeout == noTimeout:
		<-e.wakeups
		return
	case e.sleepTimer == nil:
		e.sleepTimer = time.NewTimer(timeout)
	default:
		e.sleepTimer.Reset(timeout)
	}
	select {
	case <-e.wakeups:
		e.sleepTimer.Stop()
	case <-e.sleepTimer.C:
	}
}

func (e *Executor) runTasks() {
	e.mutex.Lock()
	tasks := e.tasks.takeAll()
	e.mutex.Unlock()
	for _, task := range tasks {
		task()
	}
	clear(tasks)
}
