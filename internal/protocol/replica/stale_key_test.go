package replica_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
)

// Only s1 has learned of the new key epoch.
func TestPutWithOneStaleKeyEpoch(t *testing.T) {
	for name, test := range map[string]struct {
		injectFault func(*fakeCluster)
		expectedErr error
	}{
		"third server is down":   {func(c *fakeCluster) { c.net.Crash("s2") }, errcode.StaleKeyEpoch},
		"third server is paused": {func(c *fakeCluster) { c.net.Pause("s2") }, errcode.StaleKeyEpoch},
		"third server is slow":   {func(c *fakeCluster) { c.withLock(func() { c.servers[2].putLatency = 2 * time.Second }) }, nil},
	} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, c *fakeCluster) {
				c.withLock(func() { c.servers[1].putErr = errcode.StaleKeyEpoch })
				test.injectFault(c)
				_, err := c.putBlock(t, 0)
				require.ErrorIs(t, err, test.expectedErr)
			})
		})
	}
}
