package mount

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/blindfs/blindfs/internal/base/periodic"
	"github.com/blindfs/blindfs/internal/client/content"
	"github.com/blindfs/blindfs/internal/client/readlease"
	"github.com/blindfs/blindfs/internal/frontend/mount/caller"
)

// The kernel uses a cached page without a request. So it has pages of a file only while the mount pins a read lease on
// the file, and they are evicted before that lease is released or runs out.

const (
	// evictionMargin is the remaining time of a lease at which the eviction starts.
	evictionMargin = 400 * time.Millisecond
	// pageIdleTimeout is how long pages outlast the last READ, so that an idle mount stops renewing.
	pageIdleTimeout = time.Minute
	// splicedPageIdleTimeout replaces it for sendfile and splice, which use a page once.
	splicedPageIdleTimeout = 250 * time.Millisecond
	// A recall waits for the READs that the lease was acquired for, or a busy file could never be read. That wait starts at
	// minReadTimeout, and doubles up to maxReadTimeoutShift times with each lease that a READ has outlasted.
	minReadTimeout      = 64 * time.Millisecond
	maxReadTimeoutShift = 6
	// faultDelay then lets the callers of those READs use their pages.
	faultDelay = 2 * time.Millisecond
	// stalledEvictionDelay is after how long an eviction lets the READs proceed once. A read-ahead of several requests
	// locks pages whose READ has not arrived.
	stalledEvictionDelay = 250 * time.Millisecond
	// evictedStoresTimeout bounds the wait of a recall for the commits of dirty pages.
	evictedStoresTimeout = 3 * time.Second
	// truncateArrivalTimeout ends the hold for a truncate that the kernel has refused without a request.
	truncateArrivalTimeout = 250 * time.Millisecond
)

// pagePin is the pin under which the kernel has pages of a file.
type pagePin struct {
	*readlease.Pin
	// ownership is nil if no store into those pages can be committed.
	ownership *ownership
	// firstState is the file's state before the first READ that has needed the ownership.
	firstState     atomic.Pointer[content.Info]
	isEndRequested atomic.Bool
}

// GetStatus counts pageGate.requestEnd as a recall.
func (p *pagePin) GetStatus() readlease.PinStatus {
	status := p.Pin.GetStatus()
	status.IsEnding = status.IsEnding || p.isEndRequested.Load()
	return status
}

// readUnderLease calls fetch for a READ into the page cache, until its result can be the reply.
func (c *pageCache) readUnderLease(ctx context.Context, file *node, read *pageRead, fetch func(*pagePin) error) error {
	if file.pages.requestPin(read) {
		go c.runPageLeases(file)
	}
	for {
		pin, epoch, err := file.pages.waitForPin(ctx, read)
		if err == nil {
			endRead := file.pages.workingSet.beginRead(read.start)
			err = fetch(pin)
			endRead()
		}
		if err != nil {
			return err
		}
		if isAdmitted, err := file.pages.admitRead(ctx, read, epoch); err != nil {
			return err
		} else if isAdmitted {
			c.mappings.recordPageRead(file.id)
			c.watchdog.reportPages(file.nodeID, read.leaseEndTime, read.start, read.end)
			return nil
		}
	}
}

// runPageLeases acquires one lease after another, until no READ waits for one.
func (c *pageCache) runPageLeases(file *node) {
	for {
		needsPin, needsOwnership := file.pages.needsPin()
		if !needsPin {
			return
		}
		recallDelay, err := c.runPageLease(file, needsOwnership)
		if err != nil {
			file.pages.failReads(err)
		}
		_ = periodic.Sleep(c.lifetime, recallDelay) // The writers get a turn that is as long. An error recurs above.
	}
}

// runPageLease returns the result of usePin.
func (c *pageCache) runPageLease(file *node, needsOwnership bool) (recallDelay time.Duration, err error) {
	_ = c.stores.waitForFile(c.lifetime, file.id) // Their commits would recall the lease. An error recurs below.
	pin := &pagePin{}
	if needsOwnership {
		pin.ownership, err = c.acquireOwnership(file.id)
		defer c.releaseOwnership(file, pin.ownership)
	}
	if err == nil {
		pin.Pin, err = c.volume.PinLease(c.lifetime, file.id)
	}
	if err != nil {
		return 0, err
	}
	defer pin.Release()
	if needsOwnership {
		ctx, cancel := context.WithCancel(c.lifetime)
		defer cancel()
		go func() {
			if pin.ownership.waitForRequest(ctx) == nil {
				file.pages.requestEnd(pin)
			}
		}()
	}
	<-c.started
	c.pagesInUse.RLock()
	defer c.pagesInUse.RUnlock()
	file.pages.workingSet.beginTurn()
	defer c.watchdog.reportRenewals(file.nodeID, pin)()
	return c.usePin(file, pin, file.pages.setPin(pin)), nil
}

// usePin returns once pin has to end and the pages are evicted. firstReads have waited for it.
// recallDelay is how long a recall has waited for the end of the turn.
func (c *pageCache) usePin(file *node, pin *pagePin, firstReads []*pageRead) (recallDelay time.Duration) {
	for {
		idleDelay, changed := file.pages.getIdleDelay()
		status := pin.GetStatus()
		if status.IsEnding || idleDelay <= 0 || c.lifetime.Err() != nil {
			break
		}
		delay := status.RemainingTime - evictionMargin
		if delay <= 0 { // A renewal can restore the lease, and with it the results of the READs in progress.
			c.evictPages(file, pin, func() {})
			delay = idleDelay
		}
		select {
		case <-status.Changed:
		case <-changed:
		case <-time.After(min(delay, idleDelay, evictionMargin/4)): // Go's timers do not count a suspension of the machine.
		case <-c.lifetime.Done():
		}
	}
	var shift int
	for _, read := range firstReads {
		shift = max(shift, min(read.pinCount-1, maxReadTimeoutShift))
	}
	c.waitForReads(file, pin, firstReads, minReadTimeout<<shift)
	recallDelay = file.pages.workingSet.finishTurn(c.lifetime, func() bool {
		status := pin.GetStatus()
		idleDelay, _ := file.pages.getIdleDelay()
		return status.IsEnding && !status.IsQueued && status.RemainingTime > evictionMargin && idleDelay > 0
	})
	c.evictPages(file, pin, func() { file.pages.setPin(nil) })
	c.waitForEvictedStores(file, pin)
	return recallDelay
}

// waitForEvictedStores lets the stores in evicted pages precede a change that recalls pin, unless they wait for it.
// A pin that a refused commit has left without remaining time still delays that change.
func (c *pageCache) waitForEvictedStores(file *node, pin *pagePin) {
	ctx, cancel := context.WithTimeout(c.lifetime, evictedStoresTimeout)
	defer cancel()
	go func() {
		defer cancel()
		_ = c.stores.waitForFile(ctx, file.id) // It fails only once ctx has ended.
	}()
	for status := pin.GetStatus(); ctx.Err() == nil && !status.IsQueued; status = pin.GetStatus() {
		select {
		case <-status.Changed:
		case <-ctx.Done():
		}
	}
}

// waitForReads returns once reads have been answered, or after timeout, or when pin has no time to spare.
func (c *pageCache) waitForReads(file *node, pin *pagePin, reads []*pageRead, timeout time.Duration) {
	for deadline := time.Now().Add(timeout); ; {
		status := pin.GetStatus()
		pending, changed := file.pages.listReads()
		delay := min(status.RemainingTime-evictionMargin, time.Until(deadline))
		if delay <= 0 {
			return
		}
		if !hasCommonRead(pending, reads) {
			time.Sleep(faultDelay - time.Since(file.pages.getAdmissionTime()))
			return
		}
		select {
		case <-status.Changed:
		case <-changed:
		case <-time.After(delay):
		}
	}
}

// evictPages calls finish while the kernel has no page of a file. It waits for no commit, since that can wait for the
// change that has recalled pin: READs are held back, and the commits of dirty pages are deferred.
func (c *pageCache) evictPages(file *node, pin *pagePin, finish func()) {
	for {
		isEvicted := !file.pages.beginEviction() || c.dropUnlockedPages(file, stalledEvictionDelay)
		if isEvicted {
			c.watchdog.reportEviction(file.nodeID)
			finish()
		}
		if file.pages.endEviction(isEvicted); isEvicted {
			return
		}
		reads, _ := file.pages.listReads()
		c.waitForReads(file, pin, reads, stalledEvictionDelay)
	}
}

// dropUnlockedPages drops all pages but those of the pending READs, which have no contents yet and which the caller holds back.
// It reports false if there are such READs and it has not finished after timeout.
//
// An invalidation waits for each locked page. One that meets a newer READ is therefore left to wait, and another starts.
func (c *pageCache) dropUnlockedPages(file *node, timeout time.Duration) bool {
	isDropped, isOver := make(chan struct{}), make(chan struct{})
	defer close(isOver)
	timer := time.NewTicker(timeout)
	defer timer.Stop()
	for {
		reads, changed := file.pages.listReads()
		go func() {
			var offset uint64
			for _, read := range reads {
				if read.start > offset {
					c.kernel.InodeNotify(file.nodeID, int64(offset), int64(read.start-offset))
				}
				offset = max(offset, read.end)
			}
			c.kernel.InodeNotify(file.nodeID, int64(offset), 0)
			select {
			case isDropped <- struct{}{}:
			case <-isOver:
			}
		}()
		for isCurrent := true; isCurrent; {
			select {
			case <-isDropped:
				return true
			case <-changed:
				isCurrent = false
			case <-timer.C:
				if len(reads) > 0 && file.pages.canAdmitReads() {
					return false
				}
			}
		}
	}
}

// prepareTruncate precedes the reply to the kernel's last request before a program's truncate or write. The kernel zeroes the
// rest of the new last page, even in a pipe, and no dirty page can be evicted during a truncate. So none may be cached by then.
func (c *pageCache) prepareTruncate(file *node, threadID uint32) {
	if !file.kernel.hasCachedPages.Load() {
		return
	}
	call, isTraced := caller.WaitForDataCall(c.lifetime, threadID)
	if isTraced && call.IsWrite() {
		return
	}
	file.pages.waitForPendingReads(stalledEvictionDelay) // Otherwise repeated truncates would starve them.
	release, hasPages := file.pages.holdReads(false)
	if hasPages {
		timer := time.AfterFunc(stalledEvictionDelay, release)
		c.dropUnlockedPages(file, stalledEvictionDelay)
		timer.Stop()
	}
	if !call.IsTruncate() {
		release()
		return
	}
	time.AfterFunc(truncateArrivalTimeout, release)
	if previous := file.releaseTruncateHold.Swap(&release); previous != nil {
		(*previous)()
	}
}

// isTruncatingCachedFile reports whether file can have cached pages, and the caller of its current request is known to truncate it.
func (c *pageCache) isTruncatingCachedFile(file *node, threadID uint32) bool {
	if !file.kernel.hasCachedPages.Load() {
		return false
	}
	call, _ := caller.WaitForDataCall(c.lifetime, threadID)
	return call.IsTruncate()
}

// holdReadsDuringTruncate takes over the hold of prepareTruncate.
func (n *node) holdReadsDuringTruncate() (release func()) {
	release, _ = n.pages.holdReads(true)
	if previous := n.releaseTruncateHold.Swap(nil); previous != nil {
		(*previous)()
	}
	return release
}

// waitForEviction follows the end of c.lifetime. Mappings outlast a detached mount, and must not keep their pages.
func (c *pageCache) waitForEviction(ctx context.Context) error {
	evicted := make(chan struct{})
	go func() {
		c.pagesInUse.Lock()
		defer c.pagesInUse.Unlock()
		close(evicted)
	}()
	select {
	case <-evicted:
		return nil
	case <-ctx.Done():
		return fmt.Errorf("the kernel has not written back and dropped all mapped pages: %w", context.Cause(ctx))
	}
}
