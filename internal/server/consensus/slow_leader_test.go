package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/verify/simnet"
)

func TestLeaderIsReplacedOnlyByQuorumWithFasterLinks(t *testing.T) {
	type fault func(c *testCluster, leader *testServer, others []*testServer)
	// A sudden increase would end the term by an election timeout.
	raiseDelay := func(apply func(simnet.Faults)) {
		for delay := 100 * time.Millisecond; delay <= time.Second; delay += 100 * time.Millisecond {
			apply(simnet.Faults{MinDelay: delay})
			time.Sleep(time.Second)
		}
	}
	slowLinks := func(c *testCluster, from *testServer, to ...*testServer) {
		raiseDelay(func(faults simnet.Faults) {
			for _, s := range to {
				c.network.SetLinkFaults(from.name, s.name, faults)
			}
		})
	}
	for _, scenario := range []struct {
		name               string
		serverCount        int
		expectsReplacement bool
		inject             fault
	}{
		{"all links of the leader", 3, true, func(c *testCluster, leader *testServer, others []*testServer) { slowLinks(c, leader, others...) }},
		{"one slow and one broken link", 3, true, func(c *testCluster, leader *testServer, others []*testServer) {
			c.partition([]*testServer{leader}, others[1:])
			slowLinks(c, leader, others[0])
		}},
		{"three of four links", 5, true, func(c *testCluster, leader *testServer, others []*testServer) { slowLinks(c, leader, others[1:]...) }},
		{"one of two links", 3, false, func(c *testCluster, leader *testServer, others []*testServer) { slowLinks(c, leader, others[0]) }},
		{"two of four links", 5, false, func(c *testCluster, leader *testServer, others []*testServer) { slowLinks(c, leader, others[2:]...) }},
		{"the only other server", 3, false, func(c *testCluster, leader *testServer, others []*testServer) {
			c.crash(others[1])
			slowLinks(c, leader, others[0])
		}},
		{"all links of all servers", 3, false, func(c *testCluster, _ *testServer, _ []*testServer) { raiseDelay(c.network.SetFaults) }},
	} {
		t.Run(scenario.name, func(t *testing.T) {
			runCluster(t, clusterOptions{serverCount: scenario.serverCount}, func(t *testing.T, c *testCluster) {
				c.commit("before")
				leader := c.waitForLeader(c.servers, 0)
				firstTerm, _ := leader.getGroup(0).Leadership()
				scenario.inject(c, leader, c.listOthers(leader))
				time.Sleep(30 * time.Second)
				current := c.waitForLeader(c.servers, 0)
				term, _ := current.getGroup(0).Leadership()
				require.Equal(t, scenario.expectsReplacement, current != leader)
				require.Equal(t, scenario.expectsReplacement, term != firstTerm)
				c.commit("after")
			})
		})
	}
}

// The followers get no read index until the leader's first entry is durable.
func TestSlowFirstCommitEndsNoTerm(t *testing.T) {
	runCluster(t, clusterOptions{serverCount: 5}, func(t *testing.T, c *testCluster) {
		failed := c.waitForLeader(c.servers, 0)
		for _, s := range c.servers {
			s.syncDelay.Store(int64(4500 * time.Millisecond))
		}
		c.network.Isolate(failed.name)
		leader := c.waitForLeader(c.listOthers(failed), 0).getGroup(0)
		firstTerm, _ := leader.Leadership()
		time.Sleep(time.Minute)
		term, isLeader := leader.Leadership()
		require.True(t, isLeader)
		require.Equal(t, firstTerm, term)
	})
}
