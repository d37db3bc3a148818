package reservation_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/server/meta/reservation"
)

func TestReleasePassesTheKeyToTheNextSession(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var table reservation.Table[string]
		returned := make(chan uint64, 10)
		canceled, cancel := context.WithCancel(t.Context())
		for _, session := range []uint64{1, 2, 3, 4, 5, 4} {
			ctx := t.Context()
			if session == 2 {
				ctx = canceled
			}
			go func() {
				table.Reserve(ctx, "key", session, 0)
				returned <- session
			}()
			synctest.Wait()
		}
		requireReturned := func(expected ...uint64) {
			synctest.Wait()
			require.Len(t, returned, len(expected))
			for _, session := range expected {
				require.Equal(t, session, <-returned)
			}
		}
		requireReturned(1)
		cancel()
		requireReturned(2)
		table.Release("key", 3)
		requireReturned(3)
		table.Release("key", 1)
		requireReturned(4, 4)
		time.Sleep(1500 * time.Millisecond) // The reservation of session 4 expires.
		requireReturned(5)
		table.Release("key", 5)
		require.Nil(t, table.FindConflict("key", 0))
	})
}
