package periodic

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTicksStartAfterOneIntervalAndEndWithTheContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 2500*time.Millisecond)
		defer cancel()
		start := time.Now()
		var elapsed []time.Duration
		for now := range Ticks(ctx, time.Second) {
			elapsed = append(elapsed, now.Sub(start))
		}
		require.Equal(t, []time.Duration{time.Second, 2 * time.Second}, elapsed)
	})
}

func TestImmediateTicksStartAtOnceAndKeepTheirPhase(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 2500*time.Millisecond)
		defer cancel()
		start := time.Now()
		var elapsed []time.Duration
		for now := range ImmediateTicks(ctx, time.Second) {
			elapsed = append(elapsed, now.Sub(start))
			time.Sleep(300 * time.Millisecond)
		}
		require.Equal(t, []time.Duration{0, time.Second, 2 * time.Second}, elapsed)
		for range ImmediateTicks(ctx, time.Second) {
			require.Fail(t, "tick after the context has ended")
		}
	})
}

func TestSleepEndsWithTheDurationOrTheContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		start := time.Now()
		require.NoError(t, Sleep(ctx, time.Second))
		require.Equal(t, time.Second, time.Since(start))
		require.ErrorIs(t, Sleep(ctx, time.Hour), context.DeadlineExceeded)
		require.Equal(t, 3*time.Second, time.Since(start))
	})
}
