package consensus

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
)

// stallingContext runs onStall after its first check, as if the caller were descheduled there.
type stallingContext struct {
	context.Context
	onStall func()
}

func (c *stallingContext) Err() error {
	err, onStall := c.Context.Err(), c.onStall
	if c.onStall = nil; onStall != nil {
		onStall()
	}
	return err
}

func TestCancelledProposalDoesNotFollowLaterCommand(t *testing.T) {
	runCluster(t, clusterOptions{serverCount: 1}, func(t *testing.T, c *testCluster) {
		c.commit("first")
		ctx, cancel := context.WithCancel(t.Context())
		_, err := c.servers[0].getGroup(0).Propose(&stallingContext{ctx, func() {
			cancel()
			c.commit("barrier")
		}}, []byte("late"))
		require.ErrorIs(t, err, context.Canceled)
		c.commit("last")
		c.requireList(c.servers, "first", "barrier", "last")
	})
}
