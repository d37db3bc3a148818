package mount

import (
	"context"
	"sync"
	"time"

	"github.com/blindfs/blindfs/internal/frontend/mount/caller"
)

// killPollInterval is how often a slow, interrupted request checks whether its caller is being killed.
const killPollInterval = 200 * time.Millisecond

// requestContext ends with its request or the mount, or when the calling thread is killed. A handler that never asks for
// that does not block, so the first use starts the timer and calls prepareToBlock.
type requestContext struct {
	connection *connection
	interrupt  <-chan struct{}
	threadID   uint32
	isFlush    bool

	mutex sync.Mutex
	// active is nil until the first use.
	active    context.Context
	cancel    context.CancelFunc
	killTimer *time.Timer
	hasEnded  bool
}

// Deadline implements context.Context.
func (c *requestContext) Deadline() (time.Time, bool) { return time.Time{}, false }

// Done implements context.Context.
func (c *requestContext) Done() <-chan struct{} { return c.activate().Done() }

// Err implements context.Context.
func (c *requestContext) Err() error { return c.activate().Err() }

// Value implements context.Context.
func (c *requestContext) Value(key any) any { return c.activate().Value(key) }

func (c *requestContext) activate() context.Context {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.active != nil {
		return c.active
	}
	if c.active, c.cancel = context.WithCancel(c.connection.lifetime); c.hasEnded {
		c.cancel()
	} else {
		c.killTimer = time.AfterFunc(killPollInterval, c.cancelWhenKilled)
		c.connection.readers.prepareToBlock()
	}
	return c.active
}

// end follows the handler.
func (c *requestContext) end() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.hasEnded = true; c.active != nil {
		c.killTimer.Stop()
		c.cancel()
	}
}

func (c *requestContext) cancelWhenKilled() {
	if !c.isFlush || !caller.IsProcessKilled(c.threadID) { // The kernel interrupts no request of an exiting process.
		waitUntilKilled(c.active, c.interrupt, c.threadID)
	}
	c.cancel()
}
