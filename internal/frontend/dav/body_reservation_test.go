package dav

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/format"
)

func TestGrowingBodiesFinishWithinTwiceTheBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := newBodyBudget()
		var heldBytes atomic.Int64
		var bodies sync.WaitGroup
		for range 8 {
			bodies.Go(func() {
				reservation := bodyReservation{budget: budget}
				defer reservation.releaseAll()
				for size := int64(maxLockedBodyBytes); size <= format.MaxWriteSize; size += maxLockedBodyBytes {
					assert.NoError(t, reservation.growTo(t.Context(), size))
					assert.LessOrEqual(t, heldBytes.Add(maxLockedBodyBytes), int64(2*format.MaxWriteSize))
					time.Sleep(time.Second)
				}
				heldBytes.Add(-format.MaxWriteSize)
			})
		}
		bodies.Wait()
		require.True(t, budget.sharedBytes.TryAcquire(format.MaxWriteSize))
		require.True(t, budget.overflowSlot.TryAcquire(1))
	})
}
