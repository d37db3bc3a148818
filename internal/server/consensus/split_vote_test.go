package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

func TestConstantPreVotesSuspendFewTicks(t *testing.T) {
	const tickCount = 80
	e := &elector{group: &Group{}}
	var yieldCount, contestCount int
	for ; e.group.tickCount < tickCount; e.group.tickCount++ {
		e.recordPreVote(&wire.RaftMessage{Type: int32(raftpb.MsgPreVoteResp)})
		e.recordPreVote(&wire.RaftMessage{Type: int32(raftpb.MsgPreVote)})
		if e.group.tickCount < e.yieldEndTick {
			yieldCount++
		}
		if e.group.tickCount < e.contestEndTick {
			contestCount++
		}
	}
	require.Equal(t, tickCount/4, yieldCount)
	require.Equal(t, tickCount/4, contestCount)
}

// Each of the two other voters is nearer to another candidate.
func TestSimultaneousCampaignsOfTwoInFiveDoNotSplit(t *testing.T) {
	runCluster(t, clusterOptions{serverCount: 5}, func(t *testing.T, c *testCluster) {
		leader := c.waitForLeader(c.servers, 0)
		followers := c.listOthers(leader)
		for pair, delay := range map[[2]int]time.Duration{{0, 1}: 3, {0, 2}: 2, {1, 3}: 2, {0, 3}: 3, {1, 2}: 3} {
			c.network.SetLinkFaults(followers[pair[0]].name, followers[pair[1]].name, simnet.Faults{MinDelay: delay * time.Millisecond, MaxDelay: delay * time.Millisecond})
		}
		time.Sleep(time.Second)
		c.network.Isolate(leader.name)
		time.Sleep(tickInterval)
		for index, s := range followers {
			g := s.getGroup(0)
			require.True(t, g.lock())
			require.NoError(t, g.raft.ForgetLeader())
			if index < 2 {
				require.NoError(t, g.raft.Campaign())
			}
			g.unlock()
		}
		time.Sleep(tickInterval)
		require.NotNil(t, findLeader(followers, 0))
	})
}

// The requests of the two campaigns cross on the link, which takes longer than contestTicks.
func TestSimultaneousCampaignsOverSlowLinkDoNotSplit(t *testing.T) {
	const delay = 3 * tickInterval
	runCluster(t, clusterOptions{serverCount: 3}, func(t *testing.T, c *testCluster) {
		leader := c.waitForLeader(c.servers, 0)
		followers := c.listOthers(leader)
		c.network.SetLinkFaults(followers[0].name, followers[1].name, simnet.Faults{MinDelay: delay, MaxDelay: delay})
		time.Sleep(time.Second)
		oldTerm, _ := leader.getGroup(0).Leadership()
		c.network.Isolate(leader.name)
		time.Sleep(tickInterval)
		for _, s := range followers {
			g := s.getGroup(0)
			require.True(t, g.lock())
			require.NoError(t, g.raft.Campaign())
			g.unlock()
		}
		term, _ := c.waitForLeader(followers, 0).getGroup(0).Leadership()
		require.Equal(t, oldTerm+1, term)
	})
}
