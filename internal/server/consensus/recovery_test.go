package consensus

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
	"github.com/blindfs/blindfs/internal/server/topology"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

const recoveriesKey = "\x01recoveries"

// Recover appends the recovery number to recoveriesKey.
func (listMachine) Recover(tx kv.Writer, entry Entry) {
	tx.Set([]byte(recoveriesKey), append(slices.Clone(tx.Get([]byte(recoveriesKey))), byte(entry.GetRecoveryNumber())))
}

func (c *testCluster) requireRecoveryCount(servers []*testServer, expected int) {
	c.t.Helper()
	for _, s := range servers {
		require.NoError(c.t, s.getGroup(0).Read(c.t.Context(), func(reader kv.Reader) error {
			require.Len(c.t, reader.Get([]byte(recoveriesKey)), expected, s.name)
			return nil
		}))
	}
}

// splitByVote returns the holders of group 0, and the servers that follow it without a vote.
func (c *testCluster) splitByVote() (voters, followers []*testServer) {
	holders := c.servers[0].getStatus().ClusterGroupHolders
	followers = slices.DeleteFunc(slices.Clone(c.servers), func(s *testServer) bool { return slices.Contains(holders, s.name) })
	return c.listOthers(followers...), followers
}

// eraseDisks restarts servers on empty disks, all at once.
func (c *testCluster) eraseDisks(servers ...*testServer) {
	c.crash(servers...)
	for _, s := range servers {
		s.disk = vfs.NewCrashableMem()
	}
	c.start(servers...)
}

// forceRejoin declares lost on every running server, with random delays.
func (c *testCluster) forceRejoin(lost ...*testServer) {
	for _, index := range c.random.Perm(len(c.servers)) {
		if node := c.servers[index].node.Load(); node != nil {
			require.NoError(c.t, node.ForceRejoin(listServerNames(lost)))
			time.Sleep(time.Duration(c.random.IntN(300)) * time.Millisecond)
		}
	}
}

// TestRecoveryKeepsLongestLog stops each survivor at a random command, and expects every command that one of them has.
func TestRecoveryKeepsLongestLog(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for seed := range uint64(40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			options := clusterOptions{serverCount: 5, replicaCount: 3, seed: seed, retentionBytes: int(seed%2) << 10}
			runCluster(t, options, func(_ *testing.T, c *testCluster) {
				voters, _ := c.splitByVote()
				var expected []string
				for round := range 2 {
					c.random.Shuffle(len(voters), func(a, b int) { voters[a], voters[b] = voters[b], voters[a] })
					lost := voters[:2+c.random.IntN(4)/3]
					survivors := c.listOthers(lost...)
					c.random.Shuffle(len(survivors), func(a, b int) { survivors[a], survivors[b] = survivors[b], survivors[a] })
					commitCommands := func() (commands []string) {
						for range c.random.IntN(30) {
							commands = append(commands, fmt.Sprintf("%0500d", c.random.Uint64()))
						}
						c.waitUntil("a voter leads", func() bool { return slices.Contains(voters, findLeader(c.servers, 0)) })
						c.commit(commands...)
						time.Sleep(time.Second)
						return commands
					}
					for _, s := range survivors {
						expected = append(expected, commitCommands()...)
						if c.random.IntN(2) == 0 {
							c.crash(s)
						} else {
							c.network.Isolate(s.name)
						}
						time.Sleep(5 * time.Second)
					}
					commitCommands() // Only the lost servers have these.
					c.eraseDisks(lost...)
					c.network.Heal()
					c.start(slices.DeleteFunc(survivors, func(s *testServer) bool { return s.node.Load() != nil })...)
					c.forceRejoin(lost...)
					c.waitUntilCaughtUp(c.servers...)
					c.commit("next")
					expected = append(expected, "next")
					c.requireList(c.servers, expected...)
					c.requireRecoveryCount(c.servers, round+1)
				}
			})
		})
	}
}

func TestRecoveryWaitsForEveryFollower(t *testing.T) {
	runCluster(t, clusterOptions{serverCount: 5, replicaCount: 3}, func(t *testing.T, c *testCluster) {
		voters, followers := c.splitByVote()
		c.crash(voters[0], followers[0])
		time.Sleep(5 * time.Second)
		c.commit("a")
		time.Sleep(time.Second)
		c.crash(followers[1])
		c.eraseDisks(voters[1:]...)
		c.start(voters[0], followers[0])
		c.forceRejoin(voters[1:]...)
		c.requireNoLeader(c.servers)
		require.Contains(t, voters[0].getStatus().RejoinBlocker, "no report from metadata server "+followers[1].name)
		c.start(followers[1])
		c.requireList(c.servers, "a")
	})
}

func TestReplicaWithDiscardedCommitsStops(t *testing.T) {
	for _, commandCount := range []int{0, 50} {
		runCluster(t, clusterOptions{serverCount: 5, replicaCount: 3}, func(t *testing.T, c *testCluster) {
			voters, followers := c.splitByVote()
			c.commit("a")
			time.Sleep(time.Second)
			c.crash(voters[0], followers[0])
			time.Sleep(5 * time.Second)
			c.commit(makeCommands(20, 1)...)
			time.Sleep(time.Second)
			c.network.Isolate(followers[1].name)
			c.eraseDisks(voters[1:]...)
			c.start(voters[0], followers[0])
			c.forceRejoin(voters[1], voters[2], followers[1])
			c.requireList(c.listOthers(followers[1]), "a")
			c.commit(makeCommands(commandCount, 2)...)

			c.network.Heal()
			select {
			case err := <-followers[1].node.Load().Failed():
				require.ErrorContains(t, err, "has discarded")
			case <-time.After(10 * time.Second):
				t.Fatal("the diverged follower still runs")
			}
			c.eraseDisks(followers[1])
			c.requireList(c.servers, append([]string{"a"}, makeCommands(commandCount, 2)...)...)
		})
	}
}

func TestLossOfMinorityIsNoRecovery(t *testing.T) {
	runCluster(t, clusterOptions{serverCount: 3}, func(_ *testing.T, c *testCluster) {
		c.commit("a")
		c.crash(c.servers...)
		c.start(c.servers[:2]...)
		c.forceRejoin(c.servers[2])
		c.requireList(c.servers[:2], "a")
		c.requireRecoveryCount(c.servers[:2], 0)
	})
}

func TestTopologyChangesAfterRecoveryLostItsEntry(t *testing.T) {
	runCluster(t, clusterOptions{serverCount: 3}, func(t *testing.T, c *testCluster) {
		survivor := c.servers[0]
		setDomain := func(domain string) bool {
			return c.updateTopology(func(next *wire.Topology) { topology.FindMember(next, survivor.name).FailureDomain = domain })
		}
		c.network.Isolate(survivor.name)
		time.Sleep(5 * time.Second)
		c.commit(makeCommands(20, 1)...)
		require.True(t, setDomain("first"))
		survivor.node.Load().adoptTopology(c.waitForLeader(c.servers, 0).node.Load().GetTopology()) // As from a shard's log.
		c.eraseDisks(c.servers[1:]...)
		c.network.Heal()
		c.forceRejoin(c.servers[1:]...)
		c.waitUntilCaughtUp(c.servers...)
		c.waitUntil("the topology has changed", func() bool { return setDomain("second") })
		c.requireList(c.servers)
		for _, s := range c.servers {
			require.Equal(t, "second", topology.FindMember(s.node.Load().GetTopology(), survivor.name).FailureDomain)
		}
	})
}

// A replica with discarded commits can get a snapshot before any append that exposes them, and then keeps its archive.
func TestArchivedEntriesFromBeforeARecoveryAreNotSent(t *testing.T) {
	options := clusterOptions{serverCount: 5, retentionBytes: 16 << 10, archiveBytes: 1 << 30}
	runCluster(t, options, func(t *testing.T, c *testCluster) {
		survivor, diverged, behind, emptied := c.servers[1], c.servers[0], c.servers[2], c.servers[3:]
		c.commit("a")
		time.Sleep(time.Second)
		c.crash(survivor, behind)
		c.commit(makeCommands(100, 1000)...)
		time.Sleep(4 * time.Second)
		c.crash(diverged)
		require.Greater(t, c.measureArchive(diverged), int64(50_000))

		c.archiveBytes = -1 // Whichever server wins the election must send a snapshot.
		c.eraseDisks(emptied...)
		c.start(survivor)
		c.forceRejoin(c.listOthers(survivor)...)
		expected := append([]string{"a"}, makeCommands(200, 999)...)
		c.commit(expected[1:]...)
		c.archiveBytes = 1 << 30
		c.start(diverged)
		c.waitUntil("the diverged server has a snapshot", func() bool { return diverged.getGroup(0).getStatus().AppliedIndex > 200 })
		require.NoError(t, diverged.node.Load().ForceRejoin([]string{behind.name}))
		c.waitUntil("the diverged server leads", func() bool { return findLeader(c.servers, 0) == diverged })

		c.network.SetHostFaults(behind.name, simnet.Faults{BytesPerSecond: 200 << 10})
		c.start(behind)
		c.waitUntil("the last server has caught up", func() (isComplete bool) {
			require.NoError(t, behind.getGroup(0).ReadLocal(func(reader kv.Reader) error {
				list := getList(reader)
				require.True(t, slices.Equal(expected[:len(list)], list), "it has applied discarded commands")
				isComplete = len(list) == len(expected)
				return nil
			}))
			return isComplete
		})
	})
}
