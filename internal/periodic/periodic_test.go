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
