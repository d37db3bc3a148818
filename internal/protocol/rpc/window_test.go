package rpc

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/base/periodic"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

func waitForEnd(ctx context.Context) error {
	<-ctx.Done()
	return ctx.Err()
}

func TestResumedTransferHasItsWholeTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := NewPool(nil)
		defer pool.Close()
		transfer := pool.TryBeginTransfer(t.Context(), Transfer{Direction: Download, BlockCount: 1}, time.Second)
		time.Sleep(time.Minute)
		start := time.Now()
		require.ErrorIs(t, transfer.Resume(t.Context(), waitForEnd), context.DeadlineExceeded)
		require.Equal(t, time.Second, time.Since(start))
	})
}

func TestResumedTransferEndsWithADerivedContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := NewPool(nil)
		defer pool.Close()
		transfer := pool.TryBeginTransfer(t.Context(), Transfer{Direction: Download, BlockCount: 1}, time.Hour)
		derived, cancel := context.WithCancel(t.Context())
		time.AfterFunc(time.Second, cancel)
		require.ErrorIs(t, transfer.Resume(derived, waitForEnd), context.Canceled)
	})
}

func TestTryBeginTransferNeedsRoomInTheWindow(t *testing.T) {
	pool := NewPool(nil)
	defer pool.Close()
	fragment := Transfer{Direction: Download, BlockCount: format.FragmentBlocks}
	first := pool.TryBeginTransfer(t.Context(), fragment, time.Hour)
	require.Nil(t, pool.TryBeginTransfer(t.Context(), fragment, time.Hour))
	first.Discard()
	require.NotNil(t, pool.TryBeginTransfer(t.Context(), fragment, time.Hour))
}

// A slow disk delivers one transfer per interval. The last of the first batch is never delivered.
func TestTimeoutOfLargeTransferExcludesItsWaitBehindEarlierOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const timeout, interval, deliveredCount = 30 * time.Second, 20 * time.Second, 3
		pool := NewPool(nil)
		defer pool.Close()
		runTransfer := func(duration time.Duration) error {
			return pool.RunTransfer(t.Context(), Transfer{Direction: Upload, BlockCount: format.FragmentBlocks}, timeout, func(ctx context.Context) error {
				return periodic.Sleep(ctx, duration)
			})
		}
		require.NoError(t, runTransfer(0)) // The first transfer resets the window.
		pool.windows[Upload].rate.WindowSize = 1 << 30
		var transfers sync.WaitGroup
		defer transfers.Wait()
		for index := range time.Duration(deliveredCount) {
			transfers.Go(func() { assert.NoError(t, runTransfer((index+1)*interval)) })
		}
		transfers.Go(func() {
			for range 10 {
				time.Sleep(interval / 2)
				assert.NoError(t, runTransfer(interval/2))
			}
		})
		start := time.Now()
		require.ErrorIs(t, runTransfer(time.Hour), context.DeadlineExceeded)
		require.Equal(t, deliveredCount*interval+timeout, time.Since(start))
	})
}
