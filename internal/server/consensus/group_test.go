package consensus

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

func TestCommitReadAndPowerLoss(t *testing.T) {
	for _, serverCount := range []int{1, 3, 5} {
		t.Run(fmt.Sprint(serverCount), func(t *testing.T) {
			runCluster(t, clusterOptions{serverCount: serverCount, groupCount: 3}, func(_ *testing.T, c *testCluster) {
				c.commit("a", "b")
				c.requireList(c.servers, "a", "b")
				c.commit("c")
				c.crash(c.servers...)
				c.start(c.servers...)
				// The read begins before there is a leader.
				list, err := readList(c.servers[0].getGroup(0))
				require.NoError(c.t, err)
				require.Equal(c.t, []string{"a", "b", "c"}, list)
				c.commit("d")
				c.requireList(c.servers, "a", "b", "c", "d")
			})
		})
	}
}

// A sync must outlast a round trip, or an early acknowledgement is durable by the time it arrives.
func TestPowerLossWithSlowSyncs(t *testing.T) {
	for _, serverCount := range []int{3, 5} {
		t.Run(fmt.Sprint(serverCount), func(t *testing.T) {
			runCluster(t, clusterOptions{serverCount: serverCount}, func(_ *testing.T, c *testCluster) {
				for _, s := range c.servers {
					s.syncDelay.Store(int64(20 * time.Millisecond))
				}
				commands := makeCommands(10, 8)
				for index, command := range commands {
					c.commit(command)
					c.crash(c.servers...)
					c.start(c.servers...)
					c.requireList(c.servers, commands[:index+1]...)
				}
			})
		})
	}
}

func TestCommandsShareEntriesAndKeepOrder(t *testing.T) {
	runCluster(t, clusterOptions{serverCount: 3}, func(t *testing.T, c *testCluster) {
		leader := c.waitForLeader(c.servers, 0)
		commands := makeCommands(1000, 8)
		var pending sync.WaitGroup
		for index, command := range commands {
			pending.Add(1)
			leader.getGroup(0).ProposeAsync([]byte(command), func(result any, err error) {
				assert.NoError(t, err)
				assert.Equal(t, index+1, result)
				pending.Done()
			})
		}
		pending.Wait()
		c.requireList(c.servers, commands...)
		require.Less(t, leader.getStatus().Groups[0].CommitIndex, uint64(20))
	})
}

func TestLargestCommand(t *testing.T) {
	runCluster(t, clusterOptions{serverCount: 3}, func(t *testing.T, c *testCluster) {
		g := c.waitForLeader(c.servers, 0).getGroup(0)
		_, err := g.Propose(t.Context(), make([]byte, MaxCommandBytes+1))
		require.ErrorIs(t, err, errcode.TooLarge)
		result, err := g.Propose(t.Context(), make([]byte, MaxCommandBytes))
		require.NoError(t, err)
		require.Equal(t, 1, result)
	})
}

func TestFollowerRedirects(t *testing.T) {
	runCluster(t, clusterOptions{serverCount: 3}, func(t *testing.T, c *testCluster) {
		leader := c.waitForLeader(c.servers, 0)
		var redirect *errcode.Error
		require.ErrorAs(t, proposeWithTimeout(c.listOthers(leader)[0].getGroup(0), "a"), &redirect)
		require.Equal(t, errcode.NotLeader, redirect.Code)
		require.Equal(t, leader.name+":1", redirect.Redirect)
	})
}

func TestIsolatedLeaderNeitherCommitsNorReads(t *testing.T) {
	runCluster(t, clusterOptions{serverCount: 3}, func(t *testing.T, c *testCluster) {
		oldLeader := c.waitForLeader(c.servers, 0)
		c.network.Isolate(oldLeader.name)
		var calls sync.WaitGroup
		calls.Go(func() {
			_, err := readList(oldLeader.getGroup(0))
			assert.ErrorIs(t, err, errcode.Unavailable)
		})
		calls.Go(func() { assert.ErrorIs(t, proposeWithTimeout(oldLeader.getGroup(0), "lost"), errcode.NotLeader) })
		c.waitForLeader(c.listOthers(oldLeader), 0)
		c.commit("a")
		calls.Wait()
		c.network.Heal()
		c.requireList(c.servers, "a")
	})
}

func TestFullQueueIsOverloaded(t *testing.T) {
	runCluster(t, clusterOptions{serverCount: 3, segmentBytes: 1 << 20}, func(t *testing.T, c *testCluster) {
		leader := c.waitForLeader(c.servers, 0)
		c.network.Pause(leader.name)
		const proposalCount = 2 * maxQueuedCommands
		var appliedCount, refusedCount atomic.Int64
		for range proposalCount {
			leader.getGroup(0).ProposeAsync([]byte{1}, func(_ any, err error) {
				if err == nil {
					appliedCount.Add(1)
				} else if assert.ErrorIs(t, err, errcode.Overloaded) {
					refusedCount.Add(1)
				}
			})
		}
		require.NotZero(t, refusedCount.Load())
		c.network.Resume(leader.name)
		c.waitUntil("every proposal is answered", func() bool { return appliedCount.Load()+refusedCount.Load() == proposalCount })
		require.NoError(t, leader.getGroup(0).Read(t.Context(), func(reader kv.Reader) error {
			require.EqualValues(t, appliedCount.Load(), getCount(reader))
			return nil
		}))
	})
}

func TestSlowSyncDelaysNeitherReadsNorHeartbeats(t *testing.T) {
	runCluster(t, clusterOptions{serverCount: 3}, func(t *testing.T, c *testCluster) {
		const syncDelay = 4 * time.Second
		g := c.waitForLeader(c.servers, 0).getGroup(0)
		term, _ := g.Leadership()
		for _, s := range c.servers {
			s.syncDelay.Store(int64(syncDelay))
		}
		start, committed := time.Now(), make(chan error)
		go func() { committed <- proposeWithTimeout(g, "a") }()
		time.Sleep(syncDelay / 2)
		c.requireList(c.servers)
		require.NoError(t, <-committed)
		// The time is simulated. The leader and the followers sync in parallel.
		require.InDelta(t, syncDelay, time.Since(start), float64(10*time.Millisecond))
		currentTerm, _ := g.Leadership()
		require.Equal(t, term, currentTerm)
	})
}

func TestElectionEndsWithSyncsAboveElectionTimeout(t *testing.T) {
	for _, syncDelay := range []time.Duration{1200 * time.Millisecond, 3 * time.Second} {
		t.Run(syncDelay.String(), func(t *testing.T) {
			runCluster(t, clusterOptions{serverCount: 3}, func(_ *testing.T, c *testCluster) {
				leader := c.waitForLeader(c.servers, 0)
				for _, s := range c.servers {
					s.syncDelay.Store(int64(syncDelay))
				}
				c.network.Isolate(leader.name)
				c.waitForLeader(c.listOthers(leader), 0)
			})
		})
	}
}

func TestSlowApplyCausesNoElection(t *testing.T) {
	runCluster(t, clusterOptions{serverCount: 3}, func(t *testing.T, c *testCluster) {
		leader := c.waitForLeader(c.servers, 0)
		term, _ := leader.getGroup(0).Leadership()
		gate := make(chan struct{})
		leader.applyGate.Store(&gate)
		leader.getGroup(0).ProposeAsync([]byte("a"), func(any, error) {})
		synctest.Wait()
		time.Sleep(1500 * time.Millisecond)
		c.requireList(c.listOthers(leader), "a")
		status := leader.getStatus()
		close(gate)
		require.Equal(t, term, status.Groups[0].Term)
		require.False(t, status.CaughtUp)
	})
}

func TestLeaderWithStalledDiskGivesWay(t *testing.T) {
	runCluster(t, clusterOptions{serverCount: 3}, func(_ *testing.T, c *testCluster) {
		leader := c.waitForLeader(c.servers, 0)
		leader.syncDelay.Store(int64(time.Minute))
		c.commit("a")
		c.waitForLeader(c.listOthers(leader), 0)
		c.commit("b")
		c.requireNoLeader([]*testServer{leader})
	})
}

func TestPreferredLeaderWithSlowDiskDoesNotTakeOver(t *testing.T) {
	for _, syncDelay := range []time.Duration{400 * time.Millisecond, 3 * time.Second} {
		t.Run(syncDelay.String(), func(t *testing.T) {
			runCluster(t, clusterOptions{serverCount: 3}, func(t *testing.T, c *testCluster) {
				preferred := c.servers[0]
				c.waitUntil("the preferred server leads", func() bool { return findLeader(c.servers, 0) == preferred })
				preferred.syncDelay.Store(int64(3 * time.Second))
				c.commit("a")
				successor := c.waitForLeader(c.listOthers(preferred), 0).getGroup(0)
				term, _ := successor.Leadership()
				preferred.syncDelay.Store(int64(syncDelay))
				// The group is busy and then idle. The time is simulated.
				for _, command := range makeCommands(100, 8) {
					start := time.Now()
					require.NoError(t, proposeWithTimeout(successor, command))
					require.Less(t, time.Since(start), tickInterval)
					time.Sleep(100 * time.Millisecond)
				}
				time.Sleep(20 * time.Second)
				currentTerm, _ := successor.Leadership()
				require.Equal(t, term, currentTerm)

				preferred.syncDelay.Store(0)
				c.waitUntil("the preferred server leads again", func() bool { return findLeader(c.servers, 0) == preferred })
			})
		})
	}
}

func TestFailedSyncIsNotAcknowledged(t *testing.T) {
	runCluster(t, clusterOptions{serverCount: 3}, func(t *testing.T, c *testCluster) {
		leader := c.waitForLeader(c.servers, 0)
		followers := c.listOthers(leader)
		c.crash(followers[0])
		followers[1].syncFails.Store(true)
		require.ErrorIs(t, proposeWithTimeout(leader.getGroup(0), "a"), errcode.NotLeader)
		require.ErrorIs(t, <-followers[1].node.Load().Failed(), syscall.EIO)
		_, err := readList(followers[1].getGroup(0))
		require.ErrorIs(t, err, errcode.Unavailable)
	})
}

func TestLeadersSpreadAndReturn(t *testing.T) {
	runCluster(t, clusterOptions{serverCount: 3, groupCount: 6}, func(_ *testing.T, c *testCluster) {
		isBalanced := func() bool {
			for group := range c.groupCount {
				if leader := findLeader(c.servers, group); leader != c.servers[group%3] {
					return false
				}
			}
			return true
		}
		c.waitUntil("leaders are spread", isBalanced)
		c.crash(c.servers[1])
		c.waitForLeader(c.servers, 1)
		c.waitForLeader(c.servers, 4)
		c.start(c.servers[1])
		c.waitUntil("leaders are spread again", isBalanced)
	})
}

// Servers that start together tick at the same instants, so one failover in 12 has two campaigns at once.
func TestFailoverNeedsOneElectionTimeout(t *testing.T) {
	for attempt := range 80 {
		t.Run(fmt.Sprint(attempt), func(t *testing.T) {
			runCluster(t, clusterOptions{serverCount: 3}, func(t *testing.T, c *testCluster) {
				time.Sleep(5 * time.Second)
				leader := c.waitForLeader(c.servers, 0)
				term, _ := leader.getGroup(0).Leadership()
				c.crash(leader)
				newTerm, _ := c.waitForLeader(c.listOthers(leader), 0).getGroup(0).Leadership()
				require.Equal(t, term+1, newTerm)
			})
		})
	}
}

func TestRunAsLeader(t *testing.T) {
	runCluster(t, clusterOptions{serverCount: 3}, func(t *testing.T, c *testCluster) {
		events := make(chan string, 16)
		for _, s := range c.servers {
			g := s.getGroup(0)
			g.RunAsLeader(func(ctx context.Context) {
				assert.NoError(t, g.ReadLocal(func(reader kv.Reader) error {
					events <- fmt.Sprint(s.name, " starts with ", getCount(reader))
					return nil
				}))
				<-ctx.Done()
				events <- s.name + " ends"
			})
		}
		first := c.waitForLeader(c.servers, 0)
		require.Equal(t, first.name+" starts with 0", <-events)
		c.commit("a")
		c.network.Isolate(first.name)
		second := c.waitForLeader(c.listOthers(first), 0)
		require.ElementsMatch(t, []string{first.name + " ends", second.name + " starts with 1"}, []string{<-events, <-events})
	})
}

func TestLeaderTaskWaitsUntilReady(t *testing.T) {
	runCluster(t, clusterOptions{serverCount: 1}, func(t *testing.T, c *testCluster) {
		g := c.waitForLeader(c.servers, 0).getGroup(0)
		ready, started := make(chan struct{}), make(chan struct{})
		g.node.config.Ready = ready
		g.RunAsLeader(func(context.Context) { close(started) })
		select {
		case <-started:
			require.Fail(t, "the task started before Ready was closed")
		case <-time.After(time.Minute):
		}
		close(ready)
		<-started
	})
}

func TestLogIsTruncated(t *testing.T) {
	runCluster(t, clusterOptions{serverCount: 3, groupCount: 2, retentionBytes: 32 << 10}, func(t *testing.T, c *testCluster) {
		// Group 1 is idle afterwards, so its records end up in removed segments.
		require.NoError(t, proposeWithTimeout(c.waitForLeader(c.servers, 1).getGroup(1), "idle"))
		commands := makeCommands(400, 1000)
		c.commit(commands...)
		time.Sleep(time.Second)
		for _, s := range c.servers {
			require.LessOrEqual(t, len(s.node.Load().log.ListSegments()), 2*segmentsPerCheckpoint+1)
			g := s.getGroup(0)
			require.True(t, g.checkLocked(func() bool { return len(g.log.slots) < 20 }))
		}
		c.crash(c.servers...)
		c.start(c.servers...)
		c.requireList(c.servers, commands...)
		list, err := readList(c.servers[0].getGroup(1))
		require.NoError(t, err)
		require.Equal(t, []string{"idle"}, list)
	})
}

func TestTruncationKeepsUnappliedEntries(t *testing.T) {
	runCluster(t, clusterOptions{serverCount: 1}, func(t *testing.T, c *testCluster) {
		s := c.servers[0]
		g := s.getGroup(0)
		// Entries of a term that the replica has yet to commit.
		require.True(t, g.lock())
		g.raiseTerm(g.term + 1)
		for _, command := range []string{"a", "b"} {
			entry := newEntry(position{g.term, g.log.getLastIndex() + 1}, encodeCommand(command))
			g.log.put(entry)
			g.writer.writeRecord(entry)
		}
		g.restartRaft()
		g.unlock()
		firstSegment := g.node.getActiveSegment()
		require.NoError(t, g.node.log.Rotate())
		require.NoError(t, g.node.log.Rotate())
		require.NoError(t, g.node.truncateLog())
		require.Greater(t, g.node.log.ListSegments()[0].Number, firstSegment)
		c.crash(s)
		c.start(s)
		c.requireList(c.servers, "a", "b")
	})
}

func encodeCommand(command string) []byte {
	return wire.MustMarshal(&wire.CommandBatch{Commands: [][]byte{[]byte(command)}})
}

func TestLaggingFollowerGetsSnapshot(t *testing.T) {
	runCluster(t, clusterOptions{serverCount: 3, segmentBytes: 256 << 10, retentionBytes: 16 << 10}, func(t *testing.T, c *testCluster) {
		follower := c.servers[2]
		c.network.Isolate(follower.name)
		c.network.ResetConnections(follower.name)
		commands := makeCommands(100, 10000)
		c.commit(commands...)
		time.Sleep(3 * time.Second)
		c.network.Heal()
		c.requireList(c.servers, commands...)
		require.Greater(t, c.snapshotChunkCount.Load(), int64(3))

		c.commit("after")
		c.crash(c.servers...)
		c.start(c.servers...)
		c.requireList(c.servers, append(commands, "after")...)
	})
}

// The leader needs the follower for its quorum, so every repeated snapshot has the index that the follower has applied.
func TestGroupCommitsAfterSnapshotAcknowledgementIsLost(t *testing.T) {
	runCluster(t, clusterOptions{serverCount: 3, segmentBytes: 256 << 10, retentionBytes: 16 << 10}, func(_ *testing.T, c *testCluster) {
		leader, stopped, follower := c.servers[0], c.servers[1], c.servers[2]
		c.waitUntil("the preferred server leads", func() bool { return findLeader(c.servers, 0) == leader })
		c.network.Isolate(follower.name)
		c.network.ResetConnections(follower.name)
		commands := makeCommands(100, 1000)
		c.commit(commands...)
		time.Sleep(3 * time.Second)

		// The delay exceeds the polling interval of waitUntil, so the reset drops the acknowledgement and the chunk's reply.
		c.network.SetHostFaults(follower.name, simnet.Faults{MinDelay: 20 * time.Millisecond, MaxDelay: 20 * time.Millisecond})
		c.network.Heal()
		c.waitUntil("the snapshot is installed", func() bool { return follower.getGroup(0).getStatus().AppliedIndex >= 100 })
		c.network.ResetConnections(leader.name)
		c.crash(stopped)
		c.waitUntil("the snapshot is repeated", func() bool { return c.snapshotChunkCount.Load() > 1 })

		c.commit("after")
		c.requireList(c.listOthers(stopped), append(commands, "after")...)
	})
}

func TestSlowSnapshotUnderLoadIsSentOnce(t *testing.T) {
	runCluster(t, clusterOptions{serverCount: 3, segmentBytes: 256 << 10, retentionBytes: 32 << 10}, func(t *testing.T, c *testCluster) {
		follower := c.servers[2]
		c.crash(follower)
		before, during := makeCommands(100, 10000), makeCommands(100, 1000)
		c.commit(before...)
		time.Sleep(3 * time.Second)
		c.network.SetHostFaults(follower.name, simnet.Faults{BytesPerSecond: 1 << 20})
		c.start(follower)
		for _, command := range during {
			c.commit(command)
			time.Sleep(20 * time.Millisecond)
		}
		c.requireList(c.servers, slices.Concat(before, during)...)
		require.InDelta(t, 1_000_000/chunkBytes+1, c.snapshotChunkCount.Load(), 1)
	})
}

// The time is simulated. The bound is on the median, because a split vote adds a timeout.
func TestFailoverTime(t *testing.T) {
	runCluster(t, clusterOptions{serverCount: 3}, func(t *testing.T, c *testCluster) {
		var durations []time.Duration
		for range 21 {
			leader := c.waitForLeader(c.servers, 0)
			time.Sleep(time.Duration(c.random.Int64N(int64(heartbeatTicks * tickInterval))))
			c.crash(leader)
			start := time.Now()
			c.commit("a")
			durations = append(durations, time.Since(start))
			c.start(leader)
			c.waitUntilCaughtUp(c.servers...)
		}
		slices.Sort(durations)
		t.Logf("failover times: %v", durations)
		require.Less(t, durations[len(durations)/2], 2*electionTicks*tickInterval)
	})
}
