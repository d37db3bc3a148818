package rpc_test

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/rpc"
)

func TestRequestsWaitOnlyWhileFewerThanTheCallsInFlight(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		f.pool.EnableBatching(rpc.RoleMeta)
		replies := make(chan func(*message, error), 16)
		testMethod.HandleInline(f.server, func(_ rpc.Peer, _ *message, reply func(*message, error)) { replies <- reply })
		countArrivals := func(sizes ...int) (counts []int) {
			for _, size := range sizes {
				f.start(testMethod, size, 0)
				synctest.Wait()
				counts = append(counts, len(replies))
			}
			return counts
		}
		require.Equal(t, []int{1, 2, 2, 4, 4, 4}, countArrivals(slices.Repeat([]int{1}, 6)...))

		(<-replies)(nil, nil)
		(<-replies)(nil, nil)
		synctest.Wait()
		require.Len(t, replies, 4, "two responses release the two waiting requests")

		require.Equal(t, []int{4, 6, 6}, countArrivals(1, 64<<10, 1), "a large request ends the batch")
		time.Sleep(time.Millisecond)
		synctest.Wait()
		require.Len(t, replies, 7, "the timer releases the last request")
	})
}
