package consensus

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
	"github.com/blindfs/blindfs/internal/server/topology"
	"github.com/blindfs/blindfs/internal/verify/longtest"
)

// updateTopology ends the complete moves and calls modify, if group 0 has a leader. It reports whether that is committed.
func (c *testCluster) updateTopology(modify func(*wire.Topology)) bool {
	var leader *Node
	var statuses []*wire.ConsensusStatus
	for _, s := range c.servers {
		if node := s.node.Load(); node != nil {
			if statuses = append(statuses, node.GetStatus()); node.Group(0).isLeader() {
				leader = node
			}
		}
	}
	ctx, cancel := context.WithTimeout(context.Background(), 500*time.Millisecond)
	defer cancel()
	return leader != nil && leader.UpdateTopology(ctx, rpc.NoMutation, func(next *wire.Topology) error {
		for _, status := range statuses {
			for index, group := range status.Groups {
				topology.FinishMove(next.Groups[index], group.SettledVersion)
			}
		}
		modify(next)
		return nil
	}) == nil
}

func (c *testCluster) startMove(group int, servers []*testServer) {
	c.waitUntil("the move has started", func() bool {
		return c.updateTopology(func(next *wire.Topology) { topology.StartMove(next, next.Groups[group], listServerNames(servers)) })
	})
}

func (c *testCluster) finishMoves() {
	c.t.Helper()
	c.waitUntil("no group is moving", func() (isDone bool) {
		return c.updateTopology(func(next *wire.Topology) { isDone = !slices.ContainsFunc(next.Groups, (*wire.Assignment).GetMoving) }) && isDone
	})
	time.Sleep(time.Second)
}

func (c *testCluster) listHolders(group int) []*testServer {
	return slices.DeleteFunc(slices.Clone(c.servers), func(s *testServer) bool { return s.node.Load() == nil || s.getStatus().Groups[group].Absent })
}

func (c *testCluster) commitToShard(command string) {
	c.t.Helper()
	require.NoError(c.t, proposeWithTimeout(c.waitForLeader(c.servers, 1).getGroup(1), command))
}

// requireShard checks that holders have group 1, and that the other running servers store nothing of it and redirect.
func (c *testCluster) requireShard(holders []*testServer, expected ...string) {
	c.t.Helper()
	c.waitUntilCaughtUp(holders...)
	require.ElementsMatch(c.t, listServerNames(holders), listServerNames(c.listHolders(1)))
	for _, s := range c.servers {
		if s.node.Load() == nil {
			continue
		}
		list, err := readList(s.getGroup(1))
		if slices.Contains(holders, s) {
			require.NoError(c.t, err, s.name)
			require.Equal(c.t, expected, list, s.name)
			continue
		}
		require.ErrorIs(c.t, err, errcode.NotLeader, s.name)
		require.NoError(c.t, s.getGroup(1).store.View(func(reader kv.Reader) error {
			require.Empty(c.t, getList(reader), s.name)
			return nil
		}))
	}
}

// Group 0 starts on servers 0 to 2, and group 1 on servers 1 to 3.
var sevenServers = clusterOptions{serverCount: 7, replicaCount: 3, groupCount: 2}

func TestGroupMovesAwayAndBack(t *testing.T) {
	runCluster(t, sevenServers, func(_ *testing.T, c *testCluster) {
		var expected []string
		for _, holders := range [][]*testServer{c.servers[4:], c.servers[:5], c.servers[1:4], c.servers[4:]} {
			expected = append(expected, holders[0].name)
			c.commitToShard(holders[0].name)
			c.startMove(0, holders)
			c.startMove(1, holders)
			c.finishMoves()
			c.requireShard(holders, expected...)
		}
		c.crash(c.servers...)
		c.start(c.servers[4:]...)
		c.requireShard(c.servers[4:], expected...)
	})
}

// Clients keep calling a server until it redirects them, so it must not hold their requests.
func TestRemovedVoterAnswersUntilMoveEnds(t *testing.T) {
	runCluster(t, sevenServers, func(t *testing.T, c *testCluster) {
		c.startMove(1, c.servers[2:5])
		time.Sleep(time.Second)
		c.commitToShard("a")
		list, err := readList(c.servers[1].getGroup(1))
		require.NoError(t, err)
		require.Equal(t, []string{"a"}, list)
	})
}

func TestOldDisksDoNotResurrectMovedGroup(t *testing.T) {
	runCluster(t, sevenServers, func(t *testing.T, c *testCluster) {
		former, current := c.servers[1:4], c.servers[4:]
		c.commitToShard("a")
		oldDisks := []*vfs.MemFS{c.copyDisk(former[0]), c.copyDisk(former[1])}
		c.startMove(1, current)
		c.finishMoves()
		c.commitToShard("b")

		// Only the third former holder knows of the move, and only from its disk.
		c.crash(former...)
		former[0].disk, former[1].disk = oldDisks[0], oldDisks[1]
		c.partition(former, c.listOthers(former...))
		c.start(former...)
		for range 100 {
			require.Nil(t, findLeader(former, 1))
			time.Sleep(tickInterval)
		}
		c.network.Heal()
		// A former holder keeps its replica until it has heard from a leader.
		c.waitUntil("the former holders have deleted their replicas", func() bool { return len(c.listHolders(1)) == len(current) })
		c.requireShard(current, "a", "b")
	})
}

func TestMoveAwayFromDeadServerAndDeadTarget(t *testing.T) {
	runCluster(t, sevenServers, func(_ *testing.T, c *testCluster) {
		s := c.servers
		c.commitToShard("a")
		c.crash(s[3], s[4])
		c.startMove(1, []*testServer{s[1], s[2], s[4]})
		time.Sleep(5 * time.Second)
		c.commitToShard("b")
		holders := []*testServer{s[1], s[2], s[5]}
		c.startMove(1, holders)
		c.finishMoves()
		c.start(s[3], s[4])
		c.waitUntilCaughtUp(s...)
		c.requireShard(holders, "a", "b")
	})
}

func TestPowerLossAtEachStepOfMove(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for delay := time.Duration(0); delay < 12*tickInterval; delay += tickInterval {
		runCluster(t, sevenServers, func(_ *testing.T, c *testCluster) {
			c.commitToShard("a")
			c.startMove(1, c.servers[4:])
			c.startMove(0, c.servers[4:])
			time.Sleep(delay)
			c.crash(c.servers...)
			c.start(c.servers...)
			c.finishMoves()
			c.requireShard(c.servers[4:], "a")
		})
	}
}

// A leader sends entries before it has synced them, so after a power loss a learner can have the longest log.
func TestLongestLogOnLearnerDoesNotBlockElection(t *testing.T) {
	runCluster(t, sevenServers, func(_ *testing.T, c *testCluster) {
		voters := c.servers[1:4]
		c.commit("a")
		c.startMove(0, voters)
		time.Sleep(5 * time.Second) // Server 0 is now a holder without a vote.
		for _, s := range voters {
			s.syncDelay.Store(int64(500 * time.Millisecond))
		}
		c.waitForLeader(voters, 0).getGroup(0).ProposeAsync([]byte("uncommitted"), func(any, error) {})
		time.Sleep(100 * time.Millisecond)
		var syncedDisks []*vfs.MemFS
		for _, s := range voters {
			syncedDisks = append(syncedDisks, s.disk.CrashClone(vfs.CrashCloneCfg{}))
			s.syncDelay.Store(0)
		}
		c.crash(c.servers...)
		for index, s := range voters {
			s.disk = syncedDisks[index]
		}
		c.start(c.servers...)
		c.requireList(c.servers, "a")
	})
}

func TestEmptyDisksOfMovedGroupNeedOperator(t *testing.T) {
	runCluster(t, sevenServers, func(t *testing.T, c *testCluster) {
		holders := c.servers[4:]
		c.commitToShard("a")
		c.startMove(1, holders)
		c.finishMoves()
		c.crash(holders...)
		holders[0].disk, holders[1].disk = vfs.NewCrashableMem(), vfs.NewCrashableMem()
		c.start(holders...)
		time.Sleep(5 * time.Second)
		for _, s := range holders {
			require.Contains(t, s.getStatus().RejoinBlocker, "started on empty disks")
			require.NoError(t, s.node.Load().ForceRejoin(listServerNames(holders[:2])))
		}
		c.requireShard(holders, "a")
	})
}

// FuzzDecodeConfiguration checks the shortcut against the full decoder, on entries as a leader encodes them.
func FuzzDecodeConfiguration(f *testing.F) {
	f.Add(int64(1), wire.MustMarshal(&wire.CommandBatch{Configuration: &wire.GroupConfiguration{Voters: []string{"n1"}}}))
	f.Add(int64(0), []byte{})
	f.Fuzz(func(t *testing.T, nanoseconds int64, data []byte) {
		decodeConfiguration(data)
		require.Nil(t, decodeConfiguration(wire.MustMarshal(&wire.CommandBatch{UnixNanoseconds: nanoseconds, Commands: [][]byte{data}})))
		batch := &wire.CommandBatch{UnixNanoseconds: nanoseconds, Configuration: &wire.GroupConfiguration{Voters: []string{string(data)}}}
		require.Equal(t, batch.Configuration.Voters, decodeConfiguration(wire.MustMarshal(batch)).GetVoters())
	})
}

// The preferred successor reaches only the leader, so it loses every election among the four voters. In group 0, the
// attempts come too often for another server to take over by its rank.
func TestLeavingLeaderTriesAnotherSuccessor(t *testing.T) {
	runCluster(t, sevenServers, func(t *testing.T, c *testCluster) {
		leader, remaining, successor := c.servers[0], c.servers[1:3], c.servers[4]
		holders := append([]*testServer{successor}, remaining...)
		c.startMove(0, append([]*testServer{leader}, holders...))
		c.finishMoves()
		require.Equal(t, leader.name, c.waitForLeader(c.servers, 0).name)
		c.partition(holders[:1], remaining)
		c.startMove(0, holders)
		time.Sleep(8 * time.Second)
		require.Contains(t, listServerNames(remaining), c.waitForLeader(c.servers, 0).name)
	})
}
