package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/server/kv"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

// Whichever followers fail, only the first commit waits for deferred messages. A group that only reads
// recovers within a few heartbeats. The times are simulated.
func TestQuorumMovesToRespondingFollowers(t *testing.T) {
	operations := map[string]struct {
		run          func(*Group) error
		recoveryTime time.Duration
	}{
		"commit": {run: func(g *Group) error { return proposeWithTimeout(g, "command") }},
		"read": {
			run:          func(g *Group) error { return g.Read(g.node.ctx, func(kv.Reader) error { return nil }) },
			recoveryTime: 3 * heartbeatTicks * tickInterval,
		},
	}
	for name, operation := range operations {
		t.Run(name, func(t *testing.T) {
			runCluster(t, clusterOptions{serverCount: 5, segmentBytes: 16 << 20}, func(t *testing.T, c *testCluster) {
				c.network.SetFaults(simnet.Faults{MinDelay: 100 * time.Microsecond, MaxDelay: 100 * time.Microsecond})
				leader := c.waitForLeader(c.servers, 0)
				measureLatency := func() time.Duration {
					start := time.Now()
					require.NoError(t, operation.run(leader.getGroup(0)))
					return time.Since(start)
				}
				followers := c.listOthers(leader)
				for _, failed := range [][]*testServer{followers[:2], followers[2:], followers[1:3]} {
					c.partition(failed, c.listOthers(failed...))
					require.Less(t, measureLatency(), deferralInterval+time.Millisecond)
					time.Sleep(operation.recoveryTime)
					for range 20 {
						require.Less(t, measureLatency(), time.Millisecond)
					}
					c.network.Heal()
					time.Sleep(2 * time.Second)
				}
			})
		})
	}
}

func TestFollowersApplyTheLastEntryBeforeTheNextHeartbeat(t *testing.T) {
	runCluster(t, clusterOptions{serverCount: 3, segmentBytes: 16 << 20}, func(t *testing.T, c *testCluster) {
		c.network.SetFaults(simnet.Faults{MinDelay: 100 * time.Microsecond, MaxDelay: 100 * time.Microsecond})
		leader := c.waitForLeader(c.servers, 0)
		for range 10 {
			c.commit(makeCommands(3, 10)...)
			time.Sleep(2 * deferralInterval)
			for _, follower := range c.listOthers(leader) {
				require.Equal(t, leader.getStatus().Groups[0].CommitIndex, follower.getStatus().Groups[0].AppliedIndex)
			}
		}
	})
}
