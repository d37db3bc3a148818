package mount

import (
	"encoding/binary"
	"maps"
	"os"
	ossignal "os/signal"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

const (
	// watchdogName is the only argument of the child. It lacks the program's name, so that a kill by that name misses it.
	watchdogName = "fuse-watchdog"
	// parentDeathSignal is needed because a blocked thread of the killed mount keeps the watchdog's input open.
	parentDeathSignal = syscall.SIGUSR1
	// watchdogDeviceDescriptor is the first of exec.Cmd.ExtraFiles.
	watchdogDeviceDescriptor = 3
	// deadlinePollInterval applies while a deadline is pending. A timeout does not count a suspension of the machine.
	deadlinePollInterval = 50 * time.Millisecond
	// blockedInvalidationDelay is after how long the invalidation of a file counts as blocked.
	blockedInvalidationDelay = 20 * time.Millisecond
	// maxBlockedPages bounds the threads that wait for one page each.
	maxBlockedPages = 1024
	// finalEvictionTimeout bounds the evictions before the abort, after which the kernel can refuse notifications.
	finalEvictionTimeout = 250 * time.Millisecond
)

// Any program that calls Mount can be its own watchdog, whatever its main function does.
func init() {
	if slices.Equal(os.Args, []string{watchdogName}) {
		runWatchdog()
		os.Exit(0)
	}
}

// watchedFile is an inode whose pages the kernel can have.
type watchedFile struct {
	nodeID   uint64
	deadline time.Duration
	// isExpired is set from the start of the eviction until the next report.
	isExpired bool
	// ranges maps the start of each READ to its end.
	ranges map[uint64]uint64
	// isEvicted is set once the mount has evicted the pages itself.
	isEvicted atomic.Bool
}

// pageEvictor is the state of the watchdog.
type pageEvictor struct {
	files     map[uint64]*watchedFile
	pageSlots chan struct{}
	mount     *os.Process
}

// runWatchdog reads pageReports from standard input until the mount has ended. Standard output is the connection's abort file.
func runWatchdog() {
	e := &pageEvictor{files: map[uint64]*watchedFile{}, pageSlots: make(chan struct{}, maxBlockedPages)}
	e.mount, _ = os.FindProcess(os.Getppid()) // It never fails on Unix.
	defer e.evictAndAbort()
	// The read end of this pipe becomes readable at parentDeathSignal.
	var pipe [2]int
	if unix.Pipe(pipe[:]) != nil {
		return
	}
	parentDeath := make(chan os.Signal, 1)
	ossignal.Notify(parentDeath, parentDeathSignal)
	go func() {
		<-parentDeath
		unix.Close(pipe[1])
	}()
	inputs := []unix.PollFd{{Fd: int32(unix.Stdin), Events: unix.POLLIN}, {Fd: int32(pipe[0]), Events: unix.POLLIN}}
	for timeoutMilliseconds := -1; ; {
		_, err := unix.Poll(inputs, timeoutMilliseconds)
		switch {
		case err != nil: // A signal has interrupted it.
		case inputs[0].Revents != 0: // An unread report can have a later deadline, or the last pages of a killed mount.
			var report pageReport
			if binary.Read(os.Stdin, binary.NativeEndian, &report) != nil {
				return
			}
			e.applyReport(report)
			timeoutMilliseconds = int(deadlinePollInterval.Milliseconds())
		case inputs[1].Revents != 0:
			return
		case !e.evictExpiredFiles():
			timeoutMilliseconds = -1
		}
	}
}

func (e *pageEvictor) applyReport(report pageReport) {
	file := e.files[report.NodeID]
	if file == nil && report.End > 0 {
		file = &watchedFile{nodeID: report.NodeID, ranges: map[uint64]uint64{}}
		e.files[file.nodeID] = file
	}
	switch {
	case file == nil:
	case report.Deadline == 0:
		file.isEvicted.Store(true)
		delete(e.files, file.nodeID)
	default:
		file.deadline, file.isExpired = max(file.deadline, report.Deadline), false
		file.ranges[report.Start] = max(file.ranges[report.Start], report.End)
	}
}

// evictExpiredFiles starts their evictions, and reports whether a deadline is pending.
func (e *pageEvictor) evictExpiredFiles() (isPending bool) {
	now := readBootClock()
	for _, file := range e.files {
		if file.deadline > now {
			isPending = true
		} else if !file.isExpired {
			file.isExpired = true
			go e.evictFile(file, maps.Clone(file.ranges))
		}
	}
	return isPending
}

// evictFile evicts the pages in ranges. An invalidation stops at a page that is dirty or being read until the mount continues. It
// keeps that page locked, which blocks its use, but leaves the later ones. So each of them then gets an invalidation of its own.
func (e *pageEvictor) evictFile(file *watchedFile, ranges map[uint64]uint64) {
	if finishesWithin(blockedInvalidationDelay, func() { invalidatePages(file.nodeID, 0, 0) }) {
		return
	}
	pageSize := uint64(os.Getpagesize())
	for start, end := range ranges {
		for offset := start; offset < end && !file.isEvicted.Load(); offset += pageSize {
			e.acquirePageSlot()
			go func() {
				invalidatePages(file.nodeID, offset, pageSize)
				<-e.pageSlots
			}()
		}
	}
}

// acquirePageSlot continues a stopped mount if every slot is blocked. The remaining pages would otherwise show outdated bytes.
func (e *pageEvictor) acquirePageSlot() {
	for {
		select {
		case e.pageSlots <- struct{}{}:
			return
		case <-time.After(blockedInvalidationDelay):
			_ = e.mount.Signal(syscall.SIGCONT) // It fails only if the mount has exited.
		}
	}
}

// evictAndAbort follows the end of the mount. The abort fails each writeback and READ that an invalidation waits for.
func (e *pageEvictor) evictAndAbort() {
	var invalidations sync.WaitGroup
	for nodeID := range e.files {
		invalidations.Go(func() { invalidatePages(nodeID, 0, 0) })
	}
	finishesWithin(finalEvictionTimeout, invalidations.Wait)
	_, _ = os.Stdout.WriteString("abort") // It fails only if the connection has ended.
	invalidations.Wait()
}

// finishesWithin leaves function running after timeout.
func finishesWithin(timeout time.Duration, function func()) bool {
	finished := make(chan struct{})
	go func() {
		defer close(finished)
		function()
	}()
	select {
	case <-finished:
		return true
	case <-time.After(timeout):
		return false
	}
}

// invalidatePages takes a size of 0 for the rest of the file. It fails only if the inode or the connection is gone.
func invalidatePages(nodeID, offset, size uint64) {
	notification := struct {
		fuse.OutHeader
		fuse.NotifyInvalInodeOut
	}{fuse.OutHeader{Status: -fuse.NOTIFY_INVAL_INODE}, fuse.NotifyInvalInodeOut{Ino: nodeID, Off: int64(offset), Length: int64(size)}}
	notification.OutHeader.Length = uint32(binary.Size(notification))
	message, _ := binary.Append(nil, binary.NativeEndian, notification) // Its type has a fixed size.
	_, _ = unix.Write(watchdogDeviceDescriptor, message)
}
