package consensus

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

func TestShardLeaderCutOffFromFirstGroupHandsOver(t *testing.T) {
	runCluster(t, clusterOptions{serverCount: 3, groupCount: 2}, func(t *testing.T, c *testCluster) {
		time.Sleep(10 * time.Second)
		require.Equal(t, c.servers[:2], []*testServer{findLeader(c.servers, 0), findLeader(c.servers, 1)})
		c.partition(c.servers[:1], c.servers[1:2])
		time.Sleep(3 * time.Second)
		for range 20 {
			require.Equal(t, "n3", findLeader(c.servers, 1).name)
			require.False(t, c.servers[1].getGroup(0).HasPermanentReplica())
			require.True(t, c.servers[2].getGroup(0).HasPermanentReplica())
			time.Sleep(time.Second)
		}
		c.network.Heal()
		c.waitUntil("the preferred server leads", func() bool { return findLeader(c.servers, 1) == c.servers[1] })
	})
}

// Heartbeats keep arriving, but late.
func TestReplicaBehindSlowLinkHasNoContact(t *testing.T) {
	runCluster(t, clusterOptions{serverCount: 3}, func(t *testing.T, c *testCluster) {
		follower := c.listOthers(c.waitForLeader(c.servers, 0))[0]
		for delay := time.Duration(0); delay <= time.Second; delay += 50 * time.Millisecond {
			c.network.SetHostFaults(follower.name, simnet.Faults{MinDelay: delay, MaxDelay: delay})
			time.Sleep(time.Second)
		}
		for range 100 {
			require.NotEmpty(t, follower.getStatus().Groups[0].Leader)
			require.False(t, follower.getGroup(0).HasPermanentReplica())
			time.Sleep(tickInterval)
		}
		c.network.SetHostFaults(follower.name, defaultFaults)
		c.waitUntil("the replica has contact", follower.getGroup(0).HasPermanentReplica)
	})
}

func TestShardKeepsLeaderWhileFirstGroupHasNone(t *testing.T) {
	runCluster(t, clusterOptions{serverCount: 5, groupCount: 3, replicaCount: 3}, func(t *testing.T, c *testCluster) {
		time.Sleep(10 * time.Second)
		g := c.waitForLeader(c.servers, 2).getGroup(2)
		term, _ := g.Leadership()
		c.crash(c.servers[:2]...)
		time.Sleep(20 * time.Second)
		currentTerm, isLeader := g.Leadership()
		require.True(t, isLeader)
		require.Equal(t, term, currentTerm)
	})
}

func TestMovingGroupIsNotHandedToReplicaWithApplyBacklog(t *testing.T) {
	runCluster(t, clusterOptions{serverCount: 5, groupCount: 2, replicaCount: 3}, func(t *testing.T, c *testCluster) {
		time.Sleep(10 * time.Second)
		slow, targets, gate := c.servers[2], c.servers[2:], make(chan struct{})
		// The reply to a chunk stalls the apply goroutine without a lock, which would stop the virtual clock.
		slow.getGroup(1).applier.chunks <- receivedChunk{&wire.SnapshotChunk{Term: math.MaxUint64}, nil, func(error) { <-gate }}
		func() {
			defer close(gate)
			c.commitToShard("a")
			time.Sleep(2 * time.Second)
			c.startMove(1, targets)
			for range 200 {
				require.NotEqual(t, slow.name, c.waitForLeader(c.servers, 1).name)
				time.Sleep(tickInterval)
			}
		}()
		c.finishMoves()
		c.requireShard(targets, "a")
	})
}
