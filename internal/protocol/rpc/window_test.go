package rpc

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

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
