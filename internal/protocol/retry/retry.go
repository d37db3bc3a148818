// Package retry holds what the metadata and storage clients share about repeating a request: which
// errors allow it, how long to wait, and what to report when time runs out.
package retry

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/blindfs/blindfs/internal/base/periodic"
	"github.com/blindfs/blindfs/internal/base/progress"
	"github.com/blindfs/blindfs/internal/base/timing"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
)

// IsTransient reports whether the same request may succeed later or on another server.
func IsTransient(err error) bool {
	code := errcode.GetCode(err)
	return code == errcode.Unavailable || code == errcode.Overloaded || code == errcode.NotLeader
}

// GetAttemptTimeout returns the timeout of a request that is sent now under ctx.
func GetAttemptTimeout(ctx context.Context, now time.Time) rpc.Timeout {
	timeout := rpc.Timeout{Duration: timing.MaxRequestLifetime, Timer: progress.GetTimer(ctx)}
	if deadline, ok := progress.GetDeadline(ctx, now); ok {
		timeout.Duration = min(max(deadline.Sub(now), 1), timing.MaxRequestLifetime)
	}
	return timeout
}

// NewTimeoutError returns the Unavailable error of an operation whose ctx has ended. It wraps ctx.Err()
// and quotes lastCause, which may be nil, without wrapping it.
func NewTimeoutError(ctx context.Context, operation string, lastCause error) error {
	if lastCause == nil {
		lastCause = errors.New("no server has answered")
	}
	return fmt.Errorf("%w: %w", errcode.New(errcode.Unavailable, "%s (last cause: %v)", operation, lastCause), ctx.Err())
}

// Backoff yields delays that double from Initial to Max, each shortened by a random part of up to half.
type Backoff struct {
	Initial, Max time.Duration
	last         time.Duration
}

// NextDelay returns the next delay.
func (b *Backoff) NextDelay() time.Duration {
	b.last = min(max(2*b.last, b.Initial), b.Max)
	return b.last - rand.N(b.last/2+1)
}

// Wait sleeps for the next delay. It returns false if ctx ends first.
func (b *Backoff) Wait(ctx context.Context) bool {
	return periodic.Sleep(ctx, b.NextDelay()) == nil
}
