package session

import (
	"context"
	"maps"
	"slices"
	"sync"
)

// Guard holds state that ends with a session and that operations depend on, namely locks.
type Guard interface {
	// CheckSession precedes each operation of sessionID. It fails if the call that has ctx depends on state
	// that was lost with an earlier session.
	CheckSession(ctx context.Context, sessionID uint64) error
	// RecoverSession runs in the background when sessionID has replaced an earlier session.
	RecoverSession(ctx context.Context, sessionID uint64)
}

// SetGuard installs guard. It must precede the first call that opens a session.
func (c *Client) SetGuard(guard Guard) { c.guard = guard }

type unguardedKey struct{}

// WithoutGuard returns a context whose operations depend on no lock, and so skip Guard.CheckSession.
func WithoutGuard(ctx context.Context) context.Context {
	return context.WithValue(ctx, unguardedKey{}, true)
}

func (c *Client) checkGuard(ctx context.Context, sessionID uint64) error {
	if c.guard == nil || ctx.Value(unguardedKey{}) != nil {
		return nil
	}
	return c.guard.CheckSession(ctx, sessionID)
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

// WaitForAborts returns when no operation that was abandoned before the call can apply any more. It precedes
// the release of a lock: the last write of a killed process must not apply after its lock has passed to another.
func (c *Client) WaitForAborts() {
	c.aborts.mutex.Lock()
	pending := slices.Collect(maps.Keys(c.aborts.pending))
	c.aborts.mutex.Unlock()
	for _, done := range pending {
		<-done
	}
}
