package session

import (
	"context"
	"maps"
	"slices"
	"sync"
)

// Guard precedes an operation of sessionID. It fails if the operation depends on state, such as a lock, that was lost
// with an earlier session.
type Guard func(ctx context.Context, sessionID uint64) error

// AcceptAnySession is the Guard of an operation that depends on no earlier session.
func AcceptAnySession(context.Context, uint64) error { return nil }

// SetSessionRecovery makes recoverSession run in the background whenever sessionID has replaced an earlier session. It
// must precede the first call that opens a session.
func (c *Client) SetSessionRecovery(recoverSession func(ctx context.Context, sessionID uint64)) {
	c.recoverSession = recoverSession
}

// abortSet has a channel for each abandoned operation that can still apply. The zero value is empty.
type abortSet struct {
	mutex   sync.Mutex
	pending map[chan struct{}]bool
}

// add makes WaitForAborts wait until finish is called.
func (s *abortSet) add() (finish func()) {
	done := make(chan struct{})
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.pending == nil {
		s.pending = map[chan struct{}]bool{}
	}
	s.pending[done] = true
	return func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		delete(s.pending, done)
		close(done)
	}
}

// WaitForAborts returns when no operation that was abandoned before the call can apply any more, or ctx has ended. It precedes
// the release of a lock: the last write of a killed process must not apply after its lock has passed to another.
func (c *Client) WaitForAborts(ctx context.Context) {
	c.aborts.mutex.Lock()
	pending := slices.Collect(maps.Keys(c.aborts.pending))
	c.aborts.mutex.Unlock()
	for _, done := range pending {
		select {
		case <-done:
		case <-ctx.Done():
		}
	}
}
