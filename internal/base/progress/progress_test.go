package progress_test

import (
	"context"
	"sync"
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
		deadline, _ := progress.GetDeadline(derived, time.Now())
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
		progress.NewWaiter().Wait(ctx, time.Time{})
		require.Zero(t, time.Since(start))
		cancel()
		require.ErrorIs(t, ctx.Err(), context.DeadlineExceeded)
	})
}

func TestWaiterReturnsWhenTheParentEnds(t *testing.T) {
	for _, earlierWaitCount := range []int{0, 100} {
		synctest.Test(t, func(t *testing.T) {
			parent, cancelParent := context.WithCancel(t.Context())
			ctx, cancel := progress.WithTimeout(parent, time.Hour)
			defer cancel()
			waiter := progress.NewWaiter()
			defer waiter.Close()
			for range earlierWaitCount {
				waiter.Signal()
				waiter.Wait(ctx, time.Time{})
			}
			time.AfterFunc(time.Second, cancelParent)
			start := time.Now()
			waiter.Wait(ctx, getExpiryTime(ctx))
			require.Equal(t, time.Second, time.Since(start))
			require.ErrorIs(t, ctx.Err(), context.Canceled)
		})
	}
}

func TestCancelEndsEveryWaiter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := progress.WithTimeout(t.Context(), time.Hour)
		time.AfterFunc(time.Second, cancel)
		start := time.Now()
		var group sync.WaitGroup
		for range 3 {
			group.Go(func() { progress.NewWaiter().Wait(ctx, time.Time{}) })
		}
		group.Wait()
		require.Equal(t, time.Second, time.Since(start))
	})
}

func TestWaitAllocatesNothing(t *testing.T) {
	parent, waiter := t.Context(), progress.NewWaiter()
	defer waiter.Close()
	allocationCount := testing.AllocsPerRun(100, func() {
		ctx, cancel := progress.WithTimeout(parent, time.Hour)
		progress.GetDeadline(ctx, time.Now())
		waiter.Signal()
		waiter.Wait(ctx, getExpiryTime(ctx))
		cancel()
	})
	require.LessOrEqual(t, allocationCount, 2.0, "the context and its cancel function")
}

func getExpiryTime(ctx context.Context) time.Time {
	expiryTime, _ := progress.CheckExpiry(ctx, time.Now())
	return expiryTime
}

func TestWaiterReturnsWhenAnOuterContextEnds(t *testing.T) {
	for _, isCanceled := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			outer, cancelOuter := progress.WithTimeout(t.Context(), 2*time.Second)
			defer cancelOuter()
			unlimited, cancelUnlimited := progress.WithTimeout(outer, -1)
			defer cancelUnlimited()
			ctx, cancel := progress.WithTimeout(unlimited, time.Hour)
			defer cancel()
			expectedDuration, expectedErr := 2*time.Second, context.DeadlineExceeded
			if isCanceled {
				expectedDuration, expectedErr = time.Second, context.Canceled
				time.AfterFunc(expectedDuration, cancelOuter)
			}
			start := time.Now()
			progress.NewWaiter().Wait(ctx, getExpiryTime(ctx))
			require.Equal(t, expectedDuration, time.Since(start))
			require.ErrorIs(t, ctx.Err(), expectedErr)
		})
	}
}
