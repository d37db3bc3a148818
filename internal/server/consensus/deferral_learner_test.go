package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A server keeps its learner IDs from one term to the next. So it can lead with the learner ID of an earlier
// incarnation of a follower that has rejoined by a survey and missed the election. Below its vote floor,
// that follower sends nothing until it gets a heartbeat for its voter ID.
func TestHeartbeatForStaleLearnerDoesNotReplaceThatForVoter(t *testing.T) {
	runCluster(t, clusterOptions{serverCount: 5}, func(t *testing.T, c *testCluster) {
		const staleLearnerID = 1 << 40
		leader := c.waitForLeader(c.servers, 0)
		follower := c.listOthers(leader)[3]
		leaderGroup, followerGroup := leader.getGroup(0), follower.getGroup(0)
		c.network.Isolate(follower.name)
		c.commit("X")

		require.True(t, leaderGroup.lock())
		leaderGroup.rejoiner.setLearner(leaderGroup.node.findMember(follower.name), staleLearnerID)
		floor := leaderGroup.log.getLastPosition()
		leaderGroup.unlock()
		require.True(t, followerGroup.lock())
		followerGroup.rejoiner.voteFloor = floor
		followerGroup.unlock()

		c.commit("Y")
		time.Sleep(5 * time.Second)
		c.network.ResetConnections(follower.name)
		c.network.Heal()
		c.requireList(c.servers, "X", "Y")
	})
}
