package storage

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestForwarderWithOneHungPeerDelaysPutBriefly(t *testing.T) {
	for rotation := range 3 {
		t.Run(strconv.Itoa(rotation), func(t *testing.T) {
			runCluster(t, 3, nil, func(c *testCluster) {
				// The client gets the keys of s0 and s1, but not of s2.
				require.NoError(c, c.servers["s2"].Close())
				for range 3 + rotation {
					c.putConcurrently(1, 1)
					time.Sleep(10 * time.Millisecond)
				}
				c.startServer("s2", c.disks["s2"])
				c.waitUntilHealthy()
				c.net.Pause("s1")
				defer c.net.Resume("s1")
				start := time.Now()
				c.putConcurrently(1, 1)
				if delay := time.Since(start); delay > 250*time.Millisecond {
					c.Errorf("put with rotation %d took %v on the virtual clock, expected at most 250ms", rotation, delay)
				}
			})
		})
	}
}
