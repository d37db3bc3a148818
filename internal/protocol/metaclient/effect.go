package metaclient

import (
	"context"
	"sync/atomic"
)

type effectKey struct{}

// TrackEffects returns a context, and a function that reports whether a step under it has taken effect.
func TrackEffects(ctx context.Context) (_ context.Context, hasEffect func() bool) {
	var flag atomic.Bool
	return context.WithValue(ctx, effectKey{}, &flag), flag.Load
}

// RecordEffect notes such a step. Call does so for each mutation that succeeds.
func RecordEffect(ctx context.Context) {
	if flag, ok := ctx.Value(effectKey{}).(*atomic.Bool); ok {
		flag.Store(true)
	}
}
