package progress_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/base/progress"
)

func TestProgressPostponesEnclosingTimeouts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		outer, cancelOuter := progress.WithTimeout(t.Context(), 10*time.Second)
		defer cancelOuter()
		time.Sleep(4 * time.Second)
		inner, cancelInner := progress.WithTimeout(outer, 3*time.Second)
		defer cancelInner()
		derived, cancelDerived := context.WithTimeout(inner, time.Hour)
		defer cancelDerived()
		for range 20 {
			time.Sleep(time.Second)
			progress.GetTimer(derived).Advance(time.Now())
		}
		deadline, _ := progress.GetDeadline(derived)
		require.Equal(t, 27*time.Second, deadline.Sub(start))
		<-derived.Done()
		require.Equal(t, 27*time.Second, time.Since(start))
		require.ErrorIs(t, derived.Err(), context.DeadlineExceeded)
		<-outer.Done()
		require.Equal(t, 30*time.Second, time.Since(start), "the first 4 s were without progress")
		require.ErrorIs(t, outer.Err(), context.DeadlineExceeded)
	})
}

func TestCancellationIsNoTimeout(t *testing.T) {
	for _, timeout := range []time.Duration{-1, time.Hour} {
		parent, cancelParent := context.WithCancel(t.Context())
		ctx, cancel := progress.WithTimeout(parent, timeout)
		require.NoError(t, ctx.Err())
		cancelParent()
		<-ctx.Done()
		require.ErrorIs(t, ctx.Err(), context.Canceled)
		cancel()
	}
}

func TestDoneIsClosedIfFirstCalledAfterTheEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := progress.WithTimeout(t.Context(), time.Second)
		time.Sleep(time.Second)
		require.ErrorIs(t, ctx.Err(), context.DeadlineExceeded)
		progress.GetTimer(ctx).Advance(time.Now())
		start := time.Now()
		<-ctx.Done()
		<-progress.GetEndSignals(ctx).Canceled
		require.Zero(t, time.Since(start))
		cancel()
		require.ErrorIs(t, ctx.Err(), context.DeadlineExceeded)
	})
}

func TestEndSignalsShareNoChannelWithParent(t *testing.T) {
	parent, cancelParent := context.WithCancel(t.Context())
	ctx, cancel := progress.WithTimeout(parent, time.Hour)
	defer cancel()
	signals := progress.GetEndSignals(ctx)
	require.NotEqual(t, parent.Done(), signals.Canceled)
	cancelParent()
	<-signals.Canceled
	require.ErrorIs(t, ctx.Err(), context.Canceled)
}

func TestEndSignalsNeedNoTimer(t *testing.T) {
	parent := t.Context()
	allocationCount := testing.AllocsPerRun(100, func() {
		ctx, cancel := progress.WithTimeout(parent, time.Hour)
		progress.GetDeadline(ctx)
		progress.GetEndSignals(ctx)
		cancel()
	})
	require.LessOrEqual(t, allocationCount, 5.0, "two contexts, their cancel functions and one channel")
}
