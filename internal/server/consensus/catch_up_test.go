package consensus

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

// The time is simulated, so only the network limits the rate.
func TestSnapshotUsesHalfOfTheBandwidth(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for roundTrip, bytesPerSecond := range map[time.Duration]int{60 * time.Millisecond: 16 << 20, 3 * time.Millisecond: 2 << 20} {
		t.Run(roundTrip.String(), func(t *testing.T) {
			runCluster(t, clusterOptions{serverCount: 3}, func(t *testing.T, c *testCluster) {
				leader, follower, byteCount := c.servers[0], c.servers[2], 2*bytesPerSecond
				c.waitUntil("the preferred server leads", func() bool { return findLeader(c.servers, 0) == leader })
				c.crash(follower)
				fillStore(t, leader.getGroup(0), byteCount/benchmarkCommandSize)
				c.network.SetHostFaults(follower.name, simnet.Faults{MinDelay: roundTrip / 2, MaxDelay: roundTrip / 2, BytesPerSecond: int64(bytesPerSecond)})
				c.restartWithDisk(follower, vfs.NewCrashableMem())
				c.waitUntil("the transfer has started", func() bool { return c.snapshotChunkCount.Load() > 0 })
				start := time.Now()
				c.waitUntil("the snapshot is installed", func() bool { return follower.getGroup(0).getStatus().AppliedIndex > 0 })
				rate := float64(byteCount) / time.Since(start).Seconds()
				t.Logf("%.1f MB/s", rate/1e6)
				require.Greater(t, rate, float64(bytesPerSecond/2))
				require.EqualValues(t, byteCount/chunkBytes, c.snapshotChunkCount.Load(), "the transfer restarted")
				require.Equal(t, computeChecksum(t, leader.getGroup(0)), computeChecksum(t, follower.getGroup(0)))
			})
		})
	}
}

func TestServerAwaitingSnapshotHandsOverLeadership(t *testing.T) {
	runCluster(t, clusterOptions{serverCount: 3, groupCount: 2, segmentBytes: 256 << 10, retentionBytes: 16 << 10}, func(t *testing.T, c *testCluster) {
		stale := c.servers[1]
		c.waitUntil("the preferred servers lead", func() bool { return findLeader(c.servers, 0) == c.servers[0] && findLeader(c.servers, 1) == stale })
		c.partition(c.servers[:1], c.servers[1:2])
		c.network.ResetConnections(stale.name)
		c.commit(makeCommands(40, 100_000)...)
		time.Sleep(3 * time.Second)
		c.network.SetHostFaults(stale.name, simnet.Faults{BytesPerSecond: 600 << 10})
		c.network.Heal()
		c.waitUntil("the transfer has started", func() bool { return c.snapshotChunkCount.Load() > 0 })
		time.Sleep(4 * time.Second)
		require.Less(t, stale.getGroup(0).getStatus().AppliedIndex, uint64(40))
		require.NotEqual(t, stale.name, c.waitForLeader(c.servers, 1).name)
		c.waitUntil("the preferred server leads again", func() bool { return findLeader(c.servers, 1) == stale })
	})
}
