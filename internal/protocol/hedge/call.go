// Package hedge drives a call that may take several attempts on several servers: a put, a get or a metadata request.
//
// A Policy decides what to send, and Call.Run is the only loop that waits. It runs a step of the policy after the result of
// an attempt, after a change of a peer.Status that concerns an attempt in flight, and at the time that the last
// step has requested from its timing.Schedule. Nothing polls, and a call starts no goroutine and creates no timer.
package hedge

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/blindfs/blindfs/internal/base/progress"
	"github.com/blindfs/blindfs/internal/base/timing"
	"github.com/blindfs/blindfs/internal/protocol/peer"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
)

// Policy is the state machine of one kind of call. Its methods run on the goroutine of Call.Run.
type Policy interface {
	// HandleResult takes an attempt that has ended.
	HandleResult(ctx context.Context, attempt *Attempt)
	// Advance sends the attempts that are due. It must test every condition on time through the Call's Schedule.
	Advance(ctx context.Context)
	// HandleTimeout returns the error of a call whose ctx has ended.
	HandleTimeout(ctx context.Context) error
}

// LateResultHandler is a Policy that also learns from the attempts that end after its call.
type LateResultHandler interface {
	// HandleLateResult runs on any goroutine, but never concurrently with another method of the policy. It must not block or use the Call.
	HandleLateResult(attempt *Attempt)
}

// Call is meant to be embedded in its Policy. The zero value is ready for one Run.
type Call struct {
	timing.Schedule
	// AttemptCount is the Number of the last attempt.
	AttemptCount int

	pool       *rpc.Pool
	policy     Policy
	isFinished bool
	err        error
	// handledCount is the number of results that Run has passed to the policy.
	handledCount int
	// waiter is nil outside Run.
	waiter atomic.Pointer[progress.Waiter]
	// isRedundant is set by MarkRedundant.
	isRedundant atomic.Bool

	mutex    sync.Mutex
	hasEnded bool
	// firstResult and lastResult are the queue of the ended attempts that the policy has not seen.
	firstResult, lastResult *Attempt
	isNextSuccessDeferred   bool

	firstAttempt Attempt
}

// IsReusable reports whether no attempt refers to a Call whose Run has returned. It may then be zeroed for another.
func (c *Call) IsReusable() bool { return c.handledCount == c.AttemptCount }

// Start runs the first step, for a caller that has other work to do before Run or Abandon. No step runs until then.
func (c *Call) Start(ctx context.Context, pool *rpc.Pool, policy Policy) {
	c.pool, c.policy, c.Now = pool, policy, time.Now()
	policy.Advance(ctx)
}

// Abandon ends a call that was started, instead of Run.
func (c *Call) Abandon() { c.end() }

// Run returns the error that policy passes to Finish, or that of its HandleTimeout.
func (c *Call) Run(ctx context.Context, pool *rpc.Pool, policy Policy) error {
	waiter := pool.AcquireWaiter()
	defer pool.ReleaseWaiter(waiter)
	c.pool, c.policy = pool, policy
	c.waiter.Store(waiter)
	defer c.end()
	for isFirstStep := c.AttemptCount == 0; ; isFirstStep = false {
		c.Schedule = timing.Schedule{Now: time.Now()}
		for attempt := c.takeResult(); attempt != nil; attempt = c.takeResult() {
			c.handledCount++
			policy.HandleResult(ctx, attempt)
			if attempt.releaseResponse(); c.isFinished { // Another attempt in flight keeps the Call, and must not keep the response.
				return c.err
			}
			c.Now = time.Now()
		}
		if deadline, ok := ctx.Deadline(); ok && !c.Now.Before(deadline) {
			<-ctx.Done() // Its timer may run after that of an attempt, whose retry nobody would wait for.
		}
		expiryTime, err := progress.CheckExpiry(ctx, c.Now)
		if err != nil {
			return policy.HandleTimeout(ctx)
		}
		if policy.Advance(ctx); c.isFinished {
			return c.err
		}
		if !expiryTime.IsZero() {
			c.WakeAt(expiryTime)
		}
		if isFirstStep && c.AttemptCount > 0 && c.WakeTime.Sub(c.Now) > peer.MaxFirstEventDelay {
			c.WakeTime = time.Time{} // The pool's own timer causes an earlier step.
		}
		waiter.Wait(ctx, c.WakeTime)
	}
}

// MarkRedundant lets the pool drop the unsent attempts if they delay other calls. See rpc.RedundancyObserver.
func (c *Call) MarkRedundant() { c.isRedundant.Store(true) }

// Finish makes Run return err once the policy's method returns.
func (c *Call) Finish(err error) { c.isFinished, c.err = true, err }

// DeferNextSuccess spares a wakeup if one successful attempt cannot finish the call: that result waits for the next step. At
// least two attempts must be in flight when the current step ends.
func (c *Call) DeferNextSuccess() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isNextSuccessDeferred = true
}

// Wake causes a step, unless Run has returned. Any goroutine may call it once Run has begun.
func (c *Call) Wake() { c.waiter.Load().Signal() }

// addResult returns the waiter that is due a signal, or nil. A goroutine that was woken under the mutex would block on it at once.
func (c *Call) addResult(attempt *Attempt) *progress.Waiter {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch {
	case c.hasEnded:
		c.handleLateResultLocked(attempt)
		return nil
	case c.firstResult == nil:
		c.firstResult = attempt
	default:
		c.lastResult.next = attempt
	}
	isDeferred := c.isNextSuccessDeferred && attempt.Err == nil
	if c.lastResult, c.isNextSuccessDeferred = attempt, false; isDeferred {
		return nil
	}
	return c.waiter.Load()
}

func (c *Call) takeResult() *Attempt {
	if c.AttemptCount == 0 {
		return nil
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	attempt := c.firstResult
	if c.isNextSuccessDeferred = false; attempt != nil {
		c.firstResult = attempt.next
	}
	return attempt
}

func (c *Call) end() {
	if c.waiter.Store(nil); c.IsReusable() {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for c.hasEnded = true; c.firstResult != nil; c.firstResult = c.firstResult.next {
		c.handleLateResultLocked(c.firstResult)
	}
}

func (c *Call) handleLateResultLocked(attempt *Attempt) {
	if handler, ok := c.policy.(LateResultHandler); ok {
		handler.HandleLateResult(attempt)
	}
	attempt.releaseResponse()
}
