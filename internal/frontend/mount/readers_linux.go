package mount

// Some worker must read requests while others are blocked, or no caller could be killed: that takes an INTERRUPT and a
// FLUSH, which can be behind any request. But the kernel wakes waiting readers in turn, so that a lone program would
// get another thread and CPU for each request. Its requests therefore have one reader. Another starts only for a request
// that arrives while a handler blocks (requestContext), or has not returned for stallTimeout (journal/mount-latency.md).

import (
	"runtime"
	"sync"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sync/errgroup"
)

const (
	// maxReaderCount bounds the idle workers, each of which holds a thread and a buffer.
	maxReaderCount = 16
	stallTimeout   = 2 * time.Millisecond

	// A change of the calling thread adds switchWeight to readerSet.switchScore, and any other request subtracts 1.
	switchWeight          = 8
	concurrentSwitchScore = 3 * switchWeight
	maxSwitchScore        = 8 * switchWeight
)

// readerSet starts the workers of a requestLoop, and decides which of them read.
type readerSet struct {
	workers errgroup.Group

	mutex     sync.Mutex
	runWorker func() error
	// readerCount is 0 only while a worker answers a request.
	readerCount, maxReaderCount int
	lastThreadID                uint32
	switchScore                 int

	// watcher is armed only while readerCount is 0.
	watcher requestWatcher
	isArmed bool
	// stallTimer is reset by each request and reply.
	stallTimer *time.Timer
}

// run returns the first error of runWorker, once every worker has returned. A new worker counts as a reader.
func (s *readerSet) run(runWorker func() error, watcher requestWatcher) error {
	s.mutex.Lock()
	s.runWorker, s.watcher, s.maxReaderCount = runWorker, watcher, min(runtime.GOMAXPROCS(0)+1, maxReaderCount)
	s.stallTimer = time.AfterFunc(stallTimeout, s.prepareToBlock)
	s.startReaderIfNone()
	s.mutex.Unlock()
	var watching sync.WaitGroup
	defer func() {
		watching.Wait()
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.disarmWatcher()
		s.watcher = nil // The caller closes it, and stallTimer can still fire.
	}()
	defer watcher.stop()
	watching.Go(func() {
		for watcher.waitForRequest() {
			s.mutex.Lock()
			if s.isArmed {
				s.startReaderIfNone()
			}
			s.mutex.Unlock()
		}
	})
	return s.workers.Wait()
}

// beginRead reports whether a worker that has answered a request reads the next one. Otherwise it must return.
func (s *readerSet) beginRead() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.readerCount > 0 && s.switchScore < concurrentSwitchScore || s.readerCount >= s.maxReaderCount {
		return false
	}
	s.readerCount++
	s.disarmWatcher()
	return true
}

// endRead takes the request that a reader has got.
func (s *readerSet) endRead(header *fuse.InHeader) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.readerCount--
	s.stallTimer.Reset(stallTimeout)
	switch header.Opcode {
	case opcodeForget, opcodeBatchForget, opcodeRelease, opcodeReleaseDir:
		return // No thread waits for these, and a burst of them would start every worker.
	}
	if header.Pid == s.lastThreadID {
		s.switchScore = max(s.switchScore-1, 0)
	} else {
		s.lastThreadID, s.switchScore = header.Pid, min(s.switchScore+switchWeight, maxSwitchScore)
	}
	if s.switchScore >= concurrentSwitchScore {
		s.startReaderIfNone()
	} else if !isUsuallyLocal(header.Opcode) {
		s.armWatcher()
	}
}

// isUsuallyLocal reports whether the mount can answer a request from its memory.
func isUsuallyLocal(opcode uint32) bool {
	switch opcode {
	case opcodeLookup, opcodeGetAttr, opcodeGetXAttr, opcodeAccess, opcodeOpen, opcodeRead, opcodeWrite, opcodeFlush, opcodeFsync, opcodeOpenDir, opcodeReadDir:
		return true
	}
	return false
}

// prepareToBlock lets other requests proceed while the caller waits.
func (s *readerSet) prepareToBlock() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.armWatcher()
}

// hasLoneCaller reports whether one thread sends nearly all requests, and one worker reads them.
func (s *readerSet) hasLoneCaller() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.switchScore < concurrentSwitchScore && s.readerCount == 1
}

// prepareToReply keeps the caller's next request, which can precede beginRead, from starting another reader.
func (s *readerSet) prepareToReply() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.stallTimer.Reset(stallTimeout) // The write of the reply can block too.
	s.disarmWatcher()
}

// startReaderIfNone needs the mutex.
func (s *readerSet) startReaderIfNone() {
	if s.readerCount == 0 {
		s.readerCount++
		s.disarmWatcher()
		s.workers.Go(s.runWorker)
	}
}

// armWatcher needs the mutex.
func (s *readerSet) armWatcher() {
	if s.readerCount == 0 && s.watcher != nil && !s.isArmed {
		if s.isArmed = s.watcher.arm() == nil; !s.isArmed {
			s.startReaderIfNone()
		}
	}
}

// disarmWatcher needs the mutex.
func (s *readerSet) disarmWatcher() {
	if s.isArmed {
		s.isArmed = false
		s.watcher.disarm()
	}
}
