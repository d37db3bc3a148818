package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The shards 1 and 6 prefer the second server. The first leads group 0 and one shard, and each other server two shards.
func TestTwoLeadersDoNotHandOverToOneServer(t *testing.T) {
	const shardCount = 9
	runCluster(t, clusterOptions{serverCount: 5, groupCount: shardCount + 1}, func(t *testing.T, c *testCluster) {
		time.Sleep(5 * time.Second)
		failed := c.servers[1]
		for shard, winner := range map[int]*testServer{1: c.servers[2], 6: c.servers[3]} {
			g := failed.getGroup(shard)
			require.True(t, g.lock())
			g.raft.TransferLeader(winner.node.Load().self.id)
			g.unlock()
		}
		time.Sleep(10 * time.Millisecond)
		c.crash(failed)
		measureLeaders := func() (termSum uint64, countsByName map[string]int) {
			countsByName = map[string]int{}
			for shard := 1; shard <= shardCount; shard++ {
				leader := c.waitForLeader(c.servers, shard)
				term, _ := leader.getGroup(shard).Leadership()
				termSum += term
				countsByName[leader.name]++
			}
			return termSum, countsByName
		}
		electedTermSum, counts := measureLeaders()
		require.Equal(t, map[string]int{"n1": 1, "n3": 3, "n4": 3, "n5": 2}, counts)
		time.Sleep(10 * time.Second)
		finalTermSum, counts := measureLeaders()
		require.Equal(t, 2, counts["n1"], "shards per server: %v", counts)
		require.Equal(t, electedTermSum+1, finalTermSum, "expected one handover")
	})
}
