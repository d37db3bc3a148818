package disk

import (
	"errors"
	"io"

	"github.com/blindfs/blindfs/internal/base/failstop"
)

// ErrAbandoned is the result of every operation on a drive whose Guard is abandoned. It says nothing about the data.
var ErrAbandoned = errors.New("the drive does not complete its operations")

// Guard runs the operations of one drive on goroutines and buffers of their own. A system call cannot be canceled,
// but its caller can then stop waiting for it, so a hung drive becomes one that returns errors.
type Guard struct {
	abandoned chan struct{}
	drained   chan struct{} // closed once the guard is abandoned and no operation runs

	mutex failstop.Mutex
	// ages has the number of calls of AgeOperations that each running operation has lasted.
	ages         map[chan struct{}]int
	closingCount int // of the files that are closed in the background
}

// NewGuard returns a Guard that is not abandoned.
func NewGuard() *Guard {
	return &Guard{abandoned: make(chan struct{}), drained: make(chan struct{}), ages: map[chan struct{}]int{}}
}

// AgeOperations returns the number of its own calls that the oldest running operation has lasted. It reads no clock,
// so a pause of the process ages nothing.
func (g *Guard) AgeOperations() (maxAge int) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for operation := range g.ages {
		g.ages[operation]++
		maxAge = max(maxAge, g.ages[operation])
	}
	return maxAge
}

// Abandon makes the running and all later operations return ErrAbandoned. The running ones may still take effect.
func (g *Guard) Abandon() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if !g.IsAbandoned() {
		close(g.abandoned)
		g.checkDrained()
	}
}

// IsAbandoned reports whether Abandon was called.
func (g *Guard) IsAbandoned() bool {
	select {
	case <-g.abandoned:
		return true
	default:
		return false
	}
}

// IsIdle reports whether no operation, abandoned or not, can still change the drive.
func (g *Guard) IsIdle() bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return len(g.ages) == 0 && g.closingCount == 0
}

// checkDrained is called with the mutex held.
func (g *Guard) checkDrained() {
	if len(g.ages) == 0 && g.IsAbandoned() {
		close(g.drained)
	}
}

// startOperation returns a channel that is closed after run, or nil if the guard is abandoned.
func (g *Guard) startOperation(run func()) <-chan struct{} {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.IsAbandoned() {
		return nil
	}
	finished := make(chan struct{})
	g.ages[finished] = 0
	go func() {
		run()
		g.mutex.Lock()
		delete(g.ages, finished)
		g.checkDrained()
		g.mutex.Unlock()
		close(finished)
	}()
	return finished
}

// runGuarded returns the result of operation, or ErrAbandoned. In that case it closes a result that is an io.Closer.
func runGuarded[Result any](g *Guard, operation func() (Result, error)) (zero Result, _ error) {
	var result Result
	var err error
	finished := g.startOperation(func() { result, err = operation() })
	select {
	case <-finished:
		return result, err
	case <-g.abandoned:
	}
	if finished != nil {
		g.closeWhenDrained(func() error {
			if closer, ok := any(result).(io.Closer); ok && err == nil {
				return closer.Close()
			}
			return nil
		})
	}
	return zero, ErrAbandoned
}

func (g *Guard) runOperation(operation func() error) error {
	_, err := runGuarded(g, func() (struct{}, error) { return struct{}{}, operation() })
	return err
}

// runClose always calls closeFile. On an abandoned drive it does so after the last operation has returned, so that
// none finds its descriptor reused, and so that a lock outlasts every write.
func (g *Guard) runClose(closeFile func() error) error {
	var err error
	finished := g.startOperation(func() { err = closeFile() })
	if finished == nil {
		g.closeWhenDrained(closeFile)
	}
	select {
	case <-finished:
		return err
	case <-g.abandoned:
		return nil // Nothing relies on unsynced contents.
	}
}

func (g *Guard) closeWhenDrained(closeFile func() error) {
	addCount := func(delta int) {
		g.mutex.Lock()
		defer g.mutex.Unlock()
		g.closingCount += delta
	}
	addCount(1)
	go func() {
		defer addCount(-1)
		<-g.drained
		_ = closeFile()
	}()
}
