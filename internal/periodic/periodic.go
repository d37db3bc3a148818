// Package periodic drives background loops that run at a fixed interval until a context ends.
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
