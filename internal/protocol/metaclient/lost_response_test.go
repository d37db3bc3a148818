package metaclient_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
)

// The leader never answers the first copy, and its connection stays up.
func TestCallSurvivesOneLostResponse(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *fakeCluster) {
		c.execute = func(ctx context.Context) error {
			if c.executedCount.Load() == 1 {
				<-ctx.Done()
			}
			return ctx.Err()
		}
		_, err := c.call(t)
		c.requireCall(t)
		require.NoError(t, err)
	})
}
