package consensus

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/topology"
	"github.com/blindfs/blindfs/internal/verify/longtest"
)

func (c *testCluster) selectServers(count int) (selected []*testServer) {
	for _, index := range c.random.Perm(len(c.servers))[:count] {
		selected = append(selected, c.servers[index])
	}
	return selected
}

func (c *testCluster) requireDiscardedCommits(s *testServer) {
	c.t.Helper()
	select {
	case err := <-s.node.Load().Failed():
		require.ErrorContains(c.t, err, "has discarded")
	case <-time.After(10 * time.Second):
		c.t.Fatalf("%s still runs with a discarded topology", s.name)
	}
}

// Both groups move while server 2 is down. The recovery continues from it, and the servers that know of the moves return.
func TestDiscardedTopologyIsNotAdopted(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			options := sevenServers
			options.seed = seed
			runCluster(t, options, func(_ *testing.T, c *testCluster) {
				survivor, emptied, returning := c.servers[2], c.servers[1], c.listOthers(c.servers[1:3]...)
				c.commit("a")
				c.commitToShard("a")
				time.Sleep(time.Second)
				c.crash(survivor)
				c.startMove(0, c.servers[4:])
				c.startMove(1, c.servers[4:])
				c.finishMoves()
				c.crash(c.servers...)
				c.eraseDisks(emptied)
				c.start(survivor)
				c.forceRejoin(c.listOthers(survivor)...)
				c.waitUntilCaughtUp(survivor, emptied)
				c.commit("b")
				c.commitToShard("b")
				if seed%2 == 0 { // The fork must be durable.
					c.crash(survivor, emptied)
					c.start(survivor, emptied)
				}

				c.random.Shuffle(len(returning), func(a, b int) { returning[a], returning[b] = returning[b], returning[a] })
				for batch := range slices.Chunk(returning, 1+2*int(seed%3)) {
					c.start(batch...)
					for _, s := range batch {
						c.requireDiscardedCommits(s)
					}
					c.crash(batch...)
				}
				c.eraseDisks(returning...)
				c.requireList(c.servers, "a", "b")
				c.requireShard(c.servers[1:4], "a", "b")
			})
		})
	}
}

func TestServerOfIndependentRecoveryChangesNothing(t *testing.T) {
	runCluster(t, clusterOptions{serverCount: 3}, func(t *testing.T, c *testCluster) {
		first, emptied, second := c.servers[0], c.servers[1], c.servers[2]
		recoverFrom := func(survivor *testServer) {
			c.crash(c.servers...)
			c.eraseDisks(emptied)
			c.start(survivor)
			c.forceRejoin(c.listOthers(survivor)...)
			c.waitUntilCaughtUp(survivor, emptied)
		}
		c.commit("a")
		time.Sleep(time.Second)
		c.crash(second)
		c.commit("discarded")
		recoverFrom(first)
		for range 3 {
			c.startMove(0, c.servers)
			c.commit(makeCommands(10, 1)...)
		}
		recoverFrom(second)
		c.commit("b")

		c.start(first)
		time.Sleep(10 * time.Second)
		require.Contains(t, first.getStatus().RejoinBlocker, "from different logs")
		c.requireList(c.listOthers(first), "a", "b")
		c.eraseDisks(first)
		c.requireList(c.servers, "a", "b")
	})
}

// The survivor has the entry of a topology, but has not learned that it is committed.
func TestRecoveryKeepsUnappliedTopology(t *testing.T) {
	runCluster(t, clusterOptions{serverCount: 3}, func(t *testing.T, c *testCluster) {
		c.commit("a")
		survivor := c.listOthers(c.waitForLeader(c.servers, 0))[0]
		gate := make(chan struct{})
		survivor.applyGate.Store(&gate)
		c.commit("b")
		require.True(t, c.updateTopology(func(next *wire.Topology) { topology.FindMember(next, survivor.name).FailureDomain = "rack" }))
		time.Sleep(50 * time.Millisecond)
		disk := c.copyDisk(survivor)
		close(gate)
		c.crash(c.servers...)
		c.eraseDisks(c.listOthers(survivor)...)
		c.restartWithDisk(survivor, disk)
		require.Zero(t, survivor.node.Load().GetTopology().Version)
		c.forceRejoin(c.listOthers(survivor)...)
		c.requireList(c.servers, "a", "b")
		require.Equal(t, "rack", topology.FindMember(survivor.node.Load().GetTopology(), survivor.name).FailureDomain)
	})
}

// Group 1 moves to random servers while one of its holders is down. All servers that have a later log are then erased.
func TestRecoveryContinuesFromReplicaThatMissedMove(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for seed := range uint64(24) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			options := sevenServers
			options.seed, options.retentionBytes = seed, int(seed%2)<<10
			runCluster(t, options, func(_ *testing.T, c *testCluster) {
				expected := makeCommands(10, 500)
				for _, command := range expected {
					c.commitToShard(command)
				}
				time.Sleep(time.Second)
				survivor := c.servers[1+c.random.IntN(3)]
				c.crash(survivor)
				holders := c.selectServers(3)
				c.startMove(1, holders)
				c.finishMoves()
				c.commitToShard("lost")
				// A deleted replica could return from its server's log.
				lost := slices.DeleteFunc(c.listOthers(survivor), func(s *testServer) bool {
					return !slices.Contains(holders, s) && !slices.Contains(c.servers[1:4], s)
				})
				c.eraseDisks(lost...)
				c.start(survivor)
				time.Sleep(5 * time.Second)
				c.restartWithDisk(survivor, c.copyDisk(survivor))
				c.forceRejoin(lost...)
				c.waitUntilCaughtUp(c.servers...)
				c.commitToShard("next")
				c.requireShard(holders, append(expected, "next")...)
			})
		})
	}
}

func TestShardRecoveryWaitsForFormerHolder(t *testing.T) {
	runCluster(t, sevenServers, func(t *testing.T, c *testCluster) {
		former, holders := c.servers[3], c.servers[4:]
		c.commitToShard("a")
		time.Sleep(time.Second)
		c.crash(former)
		c.startMove(1, holders)
		c.finishMoves()
		c.eraseDisks(holders...)
		c.forceRejoin(holders...)
		time.Sleep(10 * time.Second)
		require.Nil(t, findLeader(c.servers, 1))
		require.Contains(t, holders[0].getStatus().RejoinBlocker, "no report from metadata server "+former.name)
		c.start(former)
		c.waitUntilCaughtUp(c.servers...)
		c.requireShard(holders, "a")
	})
}
