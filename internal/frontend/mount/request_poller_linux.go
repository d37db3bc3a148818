package mount

// A path walk sends two requests per component, and most of their time is the wakeups of the reader and the caller.
// So the only reader polls briefly before it blocks, for as long as that finds requests (journal/mount-latency.md).

import (
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// requestPollTimeout exceeds the time in which a caller on an idle CPU wakes and sends its next request.
	requestPollTimeout = 150 * time.Microsecond
	// A timeout doubles pollBackoff.penalty, up to maxPollPenalty. It costs about as much as five successful polls
	// save, so each of those multiplies the penalty by penaltyDecay.
	maxPollPenalty = 1024
	penaltyDecay   = 0.87
)

type pollResult int

const (
	// pollUnnecessary means that a request was waiting, as when its caller has preempted the reader.
	pollUnnecessary pollResult = iota
	pollSucceeded
	pollTimedOut
)

// pollBackoff skips polls after timeouts, as when the caller computes, or waits for the CPU of the polling reader.
type pollBackoff struct {
	penalty   float64
	skipCount int
}

// requestPoller has a pollBackoff for the opcode of the last request.
type requestPoller struct {
	// mutex is held during a poll.
	mutex    sync.Mutex
	backoffs map[uint32]pollBackoff
}

// pollAfterRequest calls poll, unless it has been timing out after requests with opcode.
func (p *requestPoller) pollAfterRequest(opcode uint32, poll func() pollResult) {
	if !p.mutex.TryLock() {
		return
	}
	defer p.mutex.Unlock()
	backoff := p.backoffs[opcode]
	if backoff.skipCount > 0 {
		backoff.skipCount--
	} else if result := poll(); result == pollSucceeded {
		backoff.penalty *= penaltyDecay
	} else if result == pollTimedOut {
		backoff.penalty, backoff.skipCount = min(2*backoff.penalty+1, maxPollPenalty), int(backoff.penalty)
	}
	p.backoffs[opcode] = backoff
}

// pollForRequest keeps its CPU until a read would not block, for at most requestPollTimeout.
func (d *fuseDevice) pollForRequest() (result pollResult) {
	_, _ = d.useDescriptor(func(descriptor int) (int, error) { // The read reports a closed descriptor.
		entry, timeout := unix.PollFd{Fd: int32(descriptor), Events: unix.POLLIN}, unix.Timespec{}
		for start := time.Now(); time.Since(start) < requestPollTimeout; result = pollSucceeded {
			// A raw call does not wake the runtime's monitor thread. An error leaves Revents 0.
			_, _, _ = unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&entry)), 1, uintptr(unsafe.Pointer(&timeout)), 0, 0, 0)
			if entry.Revents != 0 {
				return 0, nil
			}
		}
		result = pollTimedOut
		return 0, nil
	})
	return result
}
