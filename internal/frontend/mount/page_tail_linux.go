package mount

import (
	"context"
	"os"
	"slices"
	"sync"
	"time"
)

// A thread that lowers the kernel's size later zeroes the rest of the new last page, even if that has newer bytes by then and is in
// a pipe. So that page is not cached until the size is lowered, and the size is not raised until the thread has finished.

// loweringTimeout ends a deadlock between a raise and a probe that waits for a page.
const loweringTimeout = 2 * time.Second

// loweringProbes counts the probes that can lower the size of a file.
type loweringProbes struct {
	mutex   sync.Mutex
	count   int
	changed signal
}

func (p *loweringProbes) addToCount(delta int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.count += delta
	p.changed.notifyWaiters()
}

// runExclusively calls function once there is no such probe. None begins meanwhile.
func (p *loweringProbes) runExclusively(function func()) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for deadline := time.Now().Add(loweringTimeout); p.count > 0 && time.Now().Before(deadline); p.mutex.Lock() {
		changed := p.changed.subscribe()
		p.mutex.Unlock()
		select {
		case <-changed:
		case <-time.After(time.Until(deadline)):
		}
	}
	function()
}

// excludeLastPage keeps the page that ends a file of size out of the cache until release.
func (c *pageCache) excludeLastPage(ctx context.Context, file *node, size uint64) (release func()) {
	release, hasPages := file.pages.holdReads(false)
	if !hasPages || size%uint64(os.Getpagesize()) == 0 {
		return release
	}
	var dropped chan struct{}
	for {
		reads, changed := file.pages.listReads()
		if slices.ContainsFunc(reads, func(read *pageRead) bool { return read.start <= size && size < read.end }) {
			return release
		}
		if dropped == nil {
			dropped = make(chan struct{})
			go func() {
				defer close(dropped)
				c.kernel.InodeNotify(file.nodeID, int64(size), 1)
			}()
		}
		select {
		case <-changed:
		case <-dropped:
			return release
		case <-ctx.Done():
			return release
		}
	}
}
