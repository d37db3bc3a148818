// Package workers runs short tasks on goroutines that are reused.
//
// A new goroutine starts with a small stack, which a request handler outgrows and copies several times.
// A reused one keeps its stack (journal/wakeups.md).
package workers

import "sync"

// maxIdleCount bounds the goroutines that wait for a task.
const maxIdleCount = 256

// Group is like a sync.WaitGroup that is used through Go: a task never waits for another. The zero value
// is ready. Its idle goroutines run until Close.
type Group struct {
	mutex sync.Mutex
	// idle is a stack, because the goroutine that finished last is the most likely to be in a CPU cache.
	idle     []chan func()
	isClosed bool
	// goroutineCount includes the idle ones. exited is signaled when it reaches 0.
	goroutineCount int
	exited         sync.Cond
}

// Go runs task on an idle goroutine, or on a new one. It does not block, and may run concurrently with Close.
func (g *Group) Go(task func()) {
	if tasks := g.popIdle(); tasks != nil {
		tasks <- task
		return
	}
	g.startGoroutine(task)
}

// Close waits for all tasks, including those that they start, and ends the goroutines.
func (g *Group) Close() {
	g.mutex.Lock()
	for _, tasks := range g.idle {
		close(tasks)
	}
	g.idle, g.isClosed = nil, true
	if g.exited.L == nil {
		g.exited.L = &g.mutex
	}
	for g.goroutineCount > 0 {
		g.exited.Wait()
	}
	g.mutex.Unlock()
}

func (g *Group) startGoroutine(task func()) {
	tasks := make(chan func(), 1)
	tasks <- task
	g.countGoroutines(1)
	go func() {
		defer g.countGoroutines(-1)
		for task := range tasks {
			task()
			if !g.pushIdle(tasks) {
				return
			}
		}
	}()
}

func (g *Group) countGoroutines(delta int) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.goroutineCount += delta; g.goroutineCount == 0 {
		g.exited.Broadcast()
	}
}

func (g *Group) pushIdle(tasks chan func()) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.isClosed || len(g.idle) == maxIdleCount {
		return false
	}
	g.idle = append(g.idle, tasks)
	return true
}

// popIdle returns nil if no goroutine is idle.
func (g *Group) popIdle() (tasks chan func()) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if last := len(g.idle) - 1; last >= 0 {
		tasks, g.idle = g.idle[last], g.idle[:last]
	}
	return tasks
}
