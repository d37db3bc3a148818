package mount

import (
	"cmp"
	"context"
	"math"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// refetchDelay is how long a fetched READ waits for a renewal. The next fetch then reports what prevents one.
const refetchDelay = 5 * time.Second

// pageRead is a READ into the page cache. The kernel has locked its pages, from start to end.
type pageRead struct {
	start, end uint64
	needsPin   bool
	// isSplice is set before requestPin, if the pages are not for a mapping.
	isSplice bool
	// isWritable is set likewise if they may be the destination of direct I/O, which an eviction would discard.
	isWritable bool
	// needsOwnership is set likewise if a mapping may store into them.
	needsOwnership bool
	// isLoadOnly is set by waitForZeroing if no store into the pages may be committed.
	isLoadOnly bool
	// pinCount is the number of leases that were acquired while it was pending.
	pinCount int
	// err is the failure to acquire one.
	err error
	// leaseEndTime is the time of readBootClock until which the lease had been renewed at the admission.
	leaseEndTime time.Duration
}

func (r *pageRead) isReadAhead() bool { return r.end-r.start > uint64(os.Getpagesize()) }

// errDeferredReadAhead makes the kernel read the faulting page alone.
const errDeferredReadAhead = errnoError(syscall.EAGAIN)

// refuseLastPage returns the error of a READ whose last page may not be cached, for the reason err.
func (r *pageRead) refuseLastPage(err error) error {
	if r.isReadAhead() {
		return errDeferredReadAhead
	}
	return err
}

func isClosed(signal <-chan struct{}) bool {
	select {
	case <-signal:
		return true
	default:
		return false
	}
}

// signal wakes the waiters for a state that a mutex guards. The zero value is ready for use.
type signal struct{ channel chan struct{} }

func (s *signal) subscribe() <-chan struct{} {
	if s.channel == nil {
		s.channel = make(chan struct{})
	}
	return s.channel
}

func (s *signal) notifyWaiters() {
	if s.channel != nil {
		close(s.channel)
		s.channel = nil
	}
}

// pageGate decides when a READ into the page cache of one file may be answered. It makes no system call.
type pageGate struct {
	workingSet workingSet

	mutex sync.Mutex
	// hasWorker is set while pageCache.runPageLeases runs.
	hasWorker bool
	pin       *pagePin
	// epoch rises with each event that outdates what has been fetched.
	epoch uint64
	// pendingReads are sorted by start.
	pendingReads []*pageRead
	// readers has the open handles that have had a READ.
	readers []uint64
	// hasPages is set from the admission of a READ, the last of which was at admissionTime, until an eviction.
	hasPages      bool
	admissionTime time.Time
	// idleTime is when the pages are evicted unless another READ arrives.
	idleTime   time.Time
	isEvicting bool
	// holdCount is the number of truncates and probes that hold READs back.
	holdCount int
	// stateChanged follows a change of pin, isEvicting or holdCount, and readsChanged one of pendingReads or readers.
	stateChanged, readsChanged signal
}

// addRead precedes every wait of a READ.
func (g *pageGate) addRead(in *fuse.ReadIn) *pageRead {
	read := &pageRead{start: in.Offset &^ uint64(os.Getpagesize()-1), end: roundUpToPage(in.Offset + uint64(in.Size))}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	index, _ := slices.BinarySearchFunc(g.pendingReads, read, func(a, b *pageRead) int { return cmp.Compare(a.start, b.start) })
	g.pendingReads = slices.Insert(g.pendingReads, index, read)
	if !slices.Contains(g.readers, in.Fh) {
		g.readers = append(g.readers, in.Fh)
	}
	g.readsChanged.notifyWaiters()
	return read
}

// requestPin reports whether the caller must start pageCache.runPageLeases.
func (g *pageGate) requestPin(read *pageRead) (needsWorker bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	needsWorker, g.hasWorker, read.needsPin = !g.hasWorker, true, true
	return needsWorker
}

// removeRead precedes the reply to a READ.
func (g *pageGate) removeRead(read *pageRead) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.removeReadLocked(read)
}

func (g *pageGate) removeReadLocked(read *pageRead) {
	if index := slices.Index(g.pendingReads, read); index >= 0 {
		g.pendingReads = slices.Delete(g.pendingReads, index, index+1)
		g.readsChanged.notifyWaiters()
	}
}

// removeReader follows the release of a handle.
func (g *pageGate) removeReader(handleID uint64) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if index := slices.Index(g.readers, handleID); index >= 0 {
		g.readers = slices.Delete(g.readers, index, index+1)
		g.readsChanged.notifyWaiters()
	}
}

// listReads returns the pending READs, and a channel that is closed after they change.
func (g *pageGate) listReads() ([]*pageRead, <-chan struct{}) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return slices.Clone(g.pendingReads), g.readsChanged.subscribe()
}

func hasCommonRead(a, b []*pageRead) bool {
	return slices.ContainsFunc(a, func(read *pageRead) bool { return slices.Contains(b, read) })
}

// waitForPendingReads returns once the READs that have arrived have been answered, or after timeout.
func (g *pageGate) waitForPendingReads(timeout time.Duration) {
	reads, changed := g.listReads()
	for pending, expiry := reads, time.After(timeout); hasCommonRead(pending, reads); pending, changed = g.listReads() {
		select {
		case <-changed:
		case <-expiry:
			return
		}
	}
	if len(reads) > 0 {
		time.Sleep(faultDelay)
	}
}

// waitForPin returns the pin and the epoch for a fetch that starts afterwards. A read-ahead does not wait for the end of a
// pin that it cannot use: it can have locked pages whose READ has not arrived, and the eviction would wait for those.
func (g *pageGate) waitForPin(ctx context.Context, read *pageRead) (pin *pagePin, epoch uint64, err error) {
	for ctx.Err() == nil {
		g.mutex.Lock()
		isOpen, changed := g.pin != nil && !g.isEvicting && g.holdCount == 0, g.stateChanged.subscribe()
		pin, epoch, err = g.pin, g.epoch, read.err
		g.mutex.Unlock()
		if pin != nil && pin.ownership == nil && read.needsOwnership {
			if isOpen = false; read.isReadAhead() {
				err = errDeferredReadAhead
			}
			g.requestEnd(pin)
		}
		if isOpen || err != nil {
			return pin, epoch, err
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
	return nil, 0, ctx.Err()
}

// admitRead waits until what was fetched in epoch may be the reply. It reports false if the fetch must be repeated.
func (g *pageGate) admitRead(ctx context.Context, read *pageRead, epoch uint64) (isAdmitted bool, err error) {
	timeout := time.After(refetchDelay)
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for isWaiting := true; isWaiting && g.epoch == epoch && ctx.Err() == nil; {
		status, endTime := getLeaseEndTime(g.pin)
		if status.RemainingTime > evictionMargin && !g.isEvicting && g.holdCount == 0 {
			g.hasPages, g.admissionTime, read.leaseEndTime = true, time.Now(), endTime
			idleTime := g.admissionTime.Add(pageIdleTimeout)
			if read.isSplice {
				idleTime = g.admissionTime.Add(splicedPageIdleTimeout)
			} else if read.isWritable {
				idleTime = g.admissionTime.Add(math.MaxInt64 / 2)
			}
			if idleTime.After(g.idleTime) {
				g.idleTime = idleTime
			}
			g.removeReadLocked(read)
			return true, nil
		}
		changed := g.stateChanged.subscribe()
		g.mutex.Unlock()
		select {
		case <-changed:
		case <-status.Changed:
		case <-ctx.Done():
		case <-timeout:
			isWaiting = false
		}
		g.mutex.Lock()
	}
	return false, ctx.Err()
}

// canAdmitReads reports whether only an eviction holds READs back.
func (g *pageGate) canAdmitReads() bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.pin != nil && g.holdCount == 0 && g.pin.GetStatus().RemainingTime > evictionMargin
}

func (g *pageGate) hasUsablePin() bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.pin != nil && g.pin.GetStatus().RemainingTime > 0
}

// needsPin reports whether a READ waits for a lease. Otherwise the worker must end.
func (g *pageGate) needsPin() (needsPin, needsOwnership bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.hasWorker = slices.ContainsFunc(g.pendingReads, func(read *pageRead) bool { return read.needsPin && read.err == nil })
	return g.hasWorker, slices.ContainsFunc(g.pendingReads, func(read *pageRead) bool { return read.needsPin && read.needsOwnership })
}

// requestEnd ends pin as a recall does.
func (g *pageGate) requestEnd(pin *pagePin) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if !pin.isEndRequested.Swap(true) {
		g.readsChanged.notifyWaiters()
	}
}

func (g *pageGate) mayHavePages() bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.hasPages
}

func (g *pageGate) hasReaders() bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return len(g.readers) > 0
}

func (g *pageGate) failReads(err error) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for _, read := range g.pendingReads {
		read.err = err
	}
	g.stateChanged.notifyWaiters()
}

// setPin returns the pending READs. pin is nil before a release.
func (g *pageGate) setPin(pin *pagePin) []*pageRead {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.pin, g.epoch = pin, g.epoch+1
	if pin != nil {
		for _, read := range g.pendingReads {
			read.pinCount++
		}
	}
	g.stateChanged.notifyWaiters()
	return slices.Clone(g.pendingReads)
}

// getIdleDelay returns after how long the lease is no longer needed, unless the channel is closed before.
func (g *pageGate) getIdleDelay() (time.Duration, <-chan struct{}) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	var delay time.Duration
	if len(g.pendingReads) > 0 {
		delay = pageIdleTimeout
	} else if g.hasPages && len(g.readers) > 0 {
		delay = time.Until(g.idleTime)
	}
	return delay, g.readsChanged.subscribe()
}

func (g *pageGate) getAdmissionTime() time.Time {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.admissionTime
}

// beginEviction holds READs back until endEviction, and reports whether the kernel can have pages.
func (g *pageGate) beginEviction() (hasPages bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.isEvicting = true
	g.stateChanged.notifyWaiters()
	return g.hasPages
}

func (g *pageGate) endEviction(isEvicted bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.isEvicting = false; isEvicted {
		g.hasPages, g.idleTime = false, time.Time{}
	}
	g.stateChanged.notifyWaiters()
}

// watchEviction reports whether an eviction is in progress, and returns a channel that is closed once that can have changed.
func (g *pageGate) watchEviction() (bool, <-chan struct{}) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.isEvicting, g.stateChanged.subscribe()
}

// holdReads keeps new pages out of the cache until release, and reports whether it can have older ones.
// If isChange is set, the READs in progress then fetch again.
func (g *pageGate) holdReads(isChange bool) (release func(), hasPages bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.holdCount++
	return sync.OnceFunc(func() {
		g.mutex.Lock()
		defer g.mutex.Unlock()
		if g.holdCount--; isChange {
			g.epoch++
		}
		g.stateChanged.notifyWaiters()
	}), g.hasPages
}
