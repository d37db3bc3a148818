// Package periodic paces background loops until a context ends. It starts no goroutine, and no timer
// outlives a call.
package periodic

import (
	"context"
	"iter"
	"time"
)

// Ticks yields the time once per interval, the first after one interval, until ctx ends. Like a
// time.Ticker, it drops the ticks that a slow loop body misses.
func Ticks(ctx context.Context, interval time.Duration) iter.Seq[time.Time] {
	return func(yield func(time.Time) bool) {
		ticker := time.NewTicker(interval)
		defer ticker.Stop()
		for {
			select {
			case <-ctx.Done():
				return
			case now := <-ticker.C:
				if !yield(now) {
					return
				}
			}
		}
	}
}

// ImmediateTicks is like Ticks, but also yields at once unless ctx has ended.
func ImmediateTicks(ctx context.Context, interval time.Duration) iter.Seq[time.Time] {
	return func(yield func(time.Time) bool) {
		ticker := time.NewTicker(interval)
		defer ticker.Stop()
		for ctx.Err() == nil && yield(time.Now()) {
			select {
			case <-ctx.Done():
			case <-ticker.C:
			}
		}
	}
}

// Sleep returns ctx.Err() after duration, or as soon as ctx ends.
func Sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
	return ctx.Err()
}
