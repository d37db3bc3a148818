package session

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

func TestExhaustedShardLeavesSlotsOfOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := newSlotPool()
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		for range format.MaxSlots {
			_, _, err := pool.acquire(ctx, 1)
			require.NoError(t, err)
		}
		_, sequence, err := pool.acquire(ctx, 2)
		require.NoError(t, err)
		require.EqualValues(t, format.MaxSlots+1, sequence, "sequences are unique across shards")
		_, _, err = pool.acquire(ctx, 1)
		require.ErrorIs(t, err, errcode.Unavailable)
	})
}
