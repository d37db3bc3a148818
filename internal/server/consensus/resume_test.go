package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// A server to which a group moves back has deleted its log, and would vote for one with an obsolete configuration.
func TestAttestationResumesNoMovingGroup(t *testing.T) {
	runCluster(t, clusterOptions{serverCount: 5, groupCount: 2, replicaCount: 3}, func(t *testing.T, c *testCluster) {
		c.commitToShard("a")
		running, target := c.servers[:4], c.servers[4]
		c.crash(target)
		c.startMove(1, c.servers[2:])
		time.Sleep(time.Second)
		c.crash(running...)
		c.start(running...)
		for _, s := range running {
			_, err := s.node.Load().handleResume(t.Context(), rpc.Peer{}, &wire.ResumeRequest{})
			require.NoError(t, err)
		}
		time.Sleep(10 * time.Second)
		require.Nil(t, findLeader(running, 1))
		require.Contains(t, running[1].getStatus().RejoinBlocker, "group 1 is moving")
		c.start(target)
		c.finishMoves()
		c.requireShard(c.servers[2:], "a")
	})
}

func TestOnlyReplicaThatHasLoggedAssignmentResumes(t *testing.T) {
	runCluster(t, clusterOptions{serverCount: 5, groupCount: 2, replicaCount: 3}, func(t *testing.T, c *testCluster) {
		absent, kept, added := c.servers[2], c.servers[3], c.servers[4]
		c.crash(absent)
		c.startMove(1, c.servers[2:])
		c.finishMoves()
		c.commitToShard("a")
		time.Sleep(time.Second)
		resumeWith := func(servers ...*testServer) {
			c.crash(c.servers...)
			c.start(servers...)
			for _, s := range servers {
				_, err := s.node.Load().handleResume(t.Context(), rpc.Peer{}, &wire.ResumeRequest{})
				require.NoError(t, err)
			}
			time.Sleep(10 * time.Second)
		}
		resumeWith(c.listOthers(kept)...)
		require.Nil(t, findLeader(c.servers, 1))
		resumeWith(c.listOthers(absent)...)
		c.requireShard([]*testServer{kept, added}, "a")
	})
}
