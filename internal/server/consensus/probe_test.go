package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/server/kv"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

// Each read makes the follower answer a heartbeat, while its disk delays its answer to the probe.
func TestFollowerCatchesUpOnSlowLinkDuringReads(t *testing.T) {
	runCluster(t, clusterOptions{serverCount: 3, segmentBytes: 16 << 20}, func(t *testing.T, c *testCluster) {
		leader := c.waitForLeader(c.servers, 0)
		follower := c.listOthers(leader)[0]
		c.partition([]*testServer{follower}, c.listOthers(follower))
		c.commit(makeCommands(40, 100<<10)...)
		time.Sleep(5 * time.Second)
		c.network.SetHostFaults(follower.name, simnet.Faults{MinDelay: 50 * time.Millisecond, BytesPerSecond: 2 << 20})
		follower.syncDelay.Store(int64(300 * time.Millisecond))
		c.network.ResetConnections(follower.name)
		c.network.Heal()
		start, commitIndex := time.Now(), leader.getStatus().Groups[0].CommitIndex
		for follower.getStatus().Groups[0].AppliedIndex < commitIndex && time.Since(start) < time.Minute {
			go leader.getGroup(0).Read(t.Context(), func(kv.Reader) error { return nil }) //nolint:errcheck // Only its heartbeat matters.
			time.Sleep(time.Millisecond)
		}
		require.Less(t, time.Since(start), 10*time.Second)
	})
}
