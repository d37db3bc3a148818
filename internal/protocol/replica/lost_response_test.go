package replica_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// One server is down. Another never answers the first copy, and its connection stays up.
func TestPutSurvivesOneLostResponse(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *fakeCluster) {
		c.net.Crash("s2")
		c.withLock(func() { c.servers[1].stalled = true })
		time.AfterFunc(500*time.Millisecond, func() { c.withLock(func() { c.servers[1].stalled = false }) })
		_, lostErr := c.putBlock(t, 0)
		_, err := c.putBlock(t, 1)
		require.NoError(t, err)
		require.NoError(t, lostErr)
	})
}
