package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// An operator may erase the next server as soon as the last one has caught up.
func TestCaughtUpServerNoLongerCountsAsEmpty(t *testing.T) {
	runCluster(t, clusterOptions{serverCount: 3}, func(t *testing.T, c *testCluster) {
		for index := range 12 {
			c.commit("a")
			s := c.servers[index%3]
			c.eraseDisks(s)
			c.waitUntilCaughtUp(s)
			c.restartWithDisk(s, c.copyDisk(s))
			require.False(t, s.getStatus().Empty)
			c.waitUntilCaughtUp(s)
		}
	})
}
