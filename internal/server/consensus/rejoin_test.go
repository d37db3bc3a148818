package consensus

import (
	"context"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

func getLastIndex(g *Group) uint64 {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.log.getLastIndex()
}

// n2 acknowledges X to n1 and restarts on an old disk while n3 to n5 lack X. n5 then receives X and
// n1 commits it. If n2 voted now, n2 and n4 would elect n3, which would overwrite X.
func TestTrapAcknowledgementFromEarlierIncarnation(t *testing.T) {
	runCluster(t, clusterOptions{serverCount: 5}, func(t *testing.T, c *testCluster) {
		n1 := c.waitForLeader(c.servers, 0)
		others := c.listOthers(n1)
		n2, n3, n4, n5 := others[0], others[1], others[2], others[3]
		oldDisk := c.copyDisk(n2)
		c.partition([]*testServer{n1}, []*testServer{n3, n4, n5})
		committed := make(chan error, 1)
		n1.getGroup(0).ProposeAsync([]byte("X"), func(_ any, err error) { committed <- err })
		time.Sleep(10 * time.Millisecond)
		require.Greater(t, getLastIndex(n2.getGroup(0)), getLastIndex(n5.getGroup(0)))

		// With a wrong address for n1, n2's surveys end before n1's term does.
		n2.members = slices.Clone(n1.members)
		n2.members[slices.Index(c.servers, n1)].Address = "unused:1"
		c.restartWithDisk(n2, oldDisk)
		time.Sleep(100 * time.Millisecond)
		// Heal would deliver X to n3 and n4, so their connections lose it first.
		c.network.ResetConnections(n3.name)
		c.network.ResetConnections(n4.name)
		c.network.Heal()
		c.partition([]*testServer{n1, n5}, []*testServer{n2, n3, n4})
		require.NoError(t, <-committed)
		require.Less(t, getLastIndex(n3.getGroup(0)), getLastIndex(n5.getGroup(0)))

		c.requireNoLeader([]*testServer{n2, n3, n4})
		c.network.Heal()
		n2.members = n1.members
		c.crash(n2)
		c.start(n2)
		c.requireList(c.servers, "X")
	})
}

// The leader's Progress.Match for the follower is beyond the end of the follower's old log.
func TestTrapMatchAheadOfRolledBackFollower(t *testing.T) {
	for name, isEmpty := range map[string]bool{"old disk": false, "empty disk": true} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, clusterOptions{serverCount: 3}, func(t *testing.T, c *testCluster) {
				leader := c.waitForLeader(c.servers, 0)
				term, _ := leader.getGroup(0).Leadership()
				followers := c.listOthers(leader)
				disk := c.copyDisk(followers[0])
				if isEmpty {
					disk = vfs.NewCrashableMem()
				}
				c.commit("a", "b", "c")
				c.restartWithDisk(followers[0], disk)
				c.requireList(c.servers, "a", "b", "c")

				c.crash(followers[1])
				c.commit("d")
				currentTerm, _ := leader.getGroup(0).Leadership()
				require.Equal(t, term, currentTerm, "a restart must not cause an election")
			})
		})
	}
}

// One log has an entry more than the others. If they waited for it before voting, nobody could send it.
func TestTrapWaitingForLongestLogDeadlocks(t *testing.T) {
	runCluster(t, clusterOptions{serverCount: 3}, func(t *testing.T, c *testCluster) {
		c.commit("a")
		leader := c.waitForLeader(c.servers, 0)
		c.crash(c.listOthers(leader)...)
		require.ErrorIs(t, proposeWithTimeout(leader.getGroup(0), "b"), errcode.NotLeader)
		c.crash(leader)
		c.start(c.servers...)
		c.requireList(c.servers, "a", "b")
	})
}

// X is on the leader and one follower. The follower loses it, and must not elect the other follower.
func TestVoteFloorProtectsEntryOfOneServer(t *testing.T) {
	runCluster(t, clusterOptions{serverCount: 3}, func(_ *testing.T, c *testCluster) {
		leader := c.waitForLeader(c.servers, 0)
		followers := c.listOthers(leader)
		c.crash(followers[0])
		oldDisk := c.copyDisk(followers[1])
		c.commit("X")
		c.crash(c.servers...)
		followers[1].disk = oldDisk
		c.start(c.servers...)
		c.waitUntil("the surveys have ended", func() bool {
			return followers[0].getStatus().Groups[0].Voter && followers[1].getStatus().Groups[0].Voter
		})
		c.network.Isolate(leader.name)
		c.requireNoLeader(followers)
		c.network.Heal()
		c.requireList(c.servers, "X")
	})
}

func TestVoteFloorIsLoweredWhenItsEntryIsLost(t *testing.T) {
	runCluster(t, clusterOptions{serverCount: 3}, func(t *testing.T, c *testCluster) {
		c.commit("a")
		leader := c.waitForLeader(c.servers, 0)
		followers := c.listOthers(leader)
		c.crash(followers...)
		oldDisk := c.copyDisk(leader)
		require.Error(t, proposeWithTimeout(leader.getGroup(0), "uncommitted"))
		c.crash(leader)
		c.start(c.servers...)
		c.waitUntil("the surveys have ended", func() bool {
			return followers[0].getStatus().Groups[0].Voter && followers[1].getStatus().Groups[0].Voter
		})
		c.restartWithDisk(leader, oldDisk)
		c.requireList(c.servers, "a")
	})
}

func TestRolledBackLeader(t *testing.T) {
	runCluster(t, clusterOptions{serverCount: 3}, func(_ *testing.T, c *testCluster) {
		leader := c.waitForLeader(c.servers, 0)
		oldDisk := c.copyDisk(leader)
		c.commit("a", "b")
		c.restartWithDisk(leader, oldDisk)
		c.requireList(c.servers, "a", "b")
		c.commit("c")
		c.requireList(c.servers, "a", "b", "c")
	})
}

func TestVoteForEarlierIncarnationIsIgnored(t *testing.T) {
	runCluster(t, clusterOptions{serverCount: 3}, func(t *testing.T, c *testCluster) {
		s := c.servers[1]
		c.network.Isolate(s.name)
		g := s.getGroup(0)
		voter := g.node.getView().peerList[0]
		deliver := func(messageType raftpb.MessageType, candidateIncarnation uint64) {
			require.True(t, g.lock())
			defer g.unlock()
			g.receive(voter, 1<<62, &wire.RaftMessage{
				Type: int32(messageType), From: voter.id, To: g.node.self.id, Term: g.term, CandidateIncarnation: candidateIncarnation,
			})
		}
		deliver(raftpb.MsgTimeoutNow, 0)
		time.Sleep(10 * time.Millisecond)
		deliver(raftpb.MsgVoteResp, g.node.sender.Incarnation+1)
		require.Error(t, g.CheckLeader())
		deliver(raftpb.MsgVoteResp, g.node.sender.Incarnation)
		require.NoError(t, g.CheckLeader())
	})
}

func TestOneOfFiveRejoinsWhileAnotherIsDown(t *testing.T) {
	runCluster(t, clusterOptions{serverCount: 5}, func(_ *testing.T, c *testCluster) {
		c.commit("a")
		c.crash(c.servers[4])
		c.restartWithDisk(c.servers[0], vfs.NewCrashableMem())
		c.requireList(c.servers[:4], "a")
		c.crash(c.servers[3])
		c.commit("b")
		c.requireList(c.servers[:3], "a", "b")
	})
}

func (c *testCluster) newClientPool() *rpc.Pool {
	return rpc.NewPool(c.network.NewHost("operator", rpc.Peer{Role: rpc.RoleClient, Name: "operator"}))
}

func TestForceRejoinWithoutLostServer(t *testing.T) {
	runCluster(t, clusterOptions{serverCount: 3}, func(t *testing.T, c *testCluster) {
		pool := c.newClientPool()
		defer pool.Close()
		c.commit("a")
		c.crash(c.servers...)
		survivors := c.servers[:2]
		c.start(survivors...)
		c.requireNoLeader(survivors)
		status, err := wire.GetConsensusStatus.Call(t.Context(), pool, "n1:1", &wire.Empty{})
		require.NoError(t, err)
		require.Contains(t, status.RejoinBlocker, "no report from metadata server n3")
		require.ErrorContains(t, survivors[0].getGroup(0).Read(t.Context(), nil), "no report from metadata server n3")

		_, err = wire.ForceRejoin.Call(t.Context(), pool, "n1:1", &wire.ForceRejoinRequest{LostMembers: []string{"n9"}})
		require.ErrorIs(t, err, errcode.NotFound)
		for _, s := range survivors {
			_, err = wire.ForceRejoin.Call(t.Context(), pool, s.name+":1", &wire.ForceRejoinRequest{LostMembers: []string{"n3"}})
			require.NoError(t, err)
		}
		c.requireList(survivors, "a")
		require.Empty(t, survivors[0].getStatus().RejoinBlocker)
	})
}

func TestPeerBelowFeatureLevelCannotRejoin(t *testing.T) {
	runCluster(t, clusterOptions{serverCount: 3}, func(t *testing.T, c *testCluster) {
		c.commit("a")
		outdated := c.servers[2]
		c.crash(outdated)
		for _, s := range c.servers[:2] {
			s.node.Load().RequireFeatureLevel(format.CurrentFeatureLevel + 1)
		}
		c.start(outdated)
		time.Sleep(10 * time.Second)
		require.Contains(t, outdated.getStatus().RejoinBlocker, "upgrade the server")
	})
}

func TestMajorityOfEmptyDisksNeedsOperator(t *testing.T) {
	runCluster(t, clusterOptions{serverCount: 3}, func(t *testing.T, c *testCluster) {
		c.commit("a")
		c.crash(c.servers...)
		c.servers[1].disk, c.servers[2].disk = vfs.NewCrashableMem(), vfs.NewCrashableMem()
		c.start(c.servers...)
		c.requireNoLeader(c.servers)
		// A restart does not make an empty disk look initialized.
		c.crash(c.servers...)
		c.start(c.servers...)
		c.requireNoLeader(c.servers)
		for _, s := range c.servers {
			require.Contains(t, s.getStatus().RejoinBlocker, "started on empty disks")
			require.NoError(t, s.node.Load().ForceRejoin([]string{"n2", "n3"}))
		}
		c.requireList(c.servers, "a")

		time.Sleep(time.Second)
		c.crash(c.servers...)
		c.start(c.servers...)
		c.requireList(c.servers, "a")
	})
}

func TestReplaceMember(t *testing.T) {
	runCluster(t, clusterOptions{serverCount: 3}, func(t *testing.T, c *testCluster) {
		pool := c.newClientPool()
		defer pool.Close()
		replace := func(name, address string) error {
			id := binary.BigEndian.AppendUint64(make([]byte, 8), rand.Uint64())
			_, err := wire.ReplaceMember.WithMutationID(id).Call(t.Context(), pool, c.waitForLeader(c.servers, 0).name+":1", &wire.MetaMember{Name: name, Address: address})
			return err
		}
		c.commit("a")
		require.ErrorIs(t, replace("n3", "n3:2"), errcode.Conflict)
		require.ErrorIs(t, replace("n9", "n3:2"), errcode.NotFound)
		require.ErrorIs(t, replace("n3", "n1:1"), errcode.Exists)
		require.ErrorIs(t, replace("n3", ""), errcode.InvalidArgument)
		n2, n3 := c.servers[1], c.servers[2]
		diskBeforeReplacement := c.copyDisk(n2)
		c.crash(n3)
		require.NoError(t, replace("n3", "n3:2"))
		require.NoError(t, replace("n3", "n3:2"))

		c.start(n3)
		time.Sleep(5 * time.Second)
		require.False(t, n3.getStatus().Groups[0].Voter, "the replaced server must not rejoin")
		require.Contains(t, n3.getStatus().RejoinBlocker, `expects it at "n3:2"`)

		n3.members = slices.Clone(n3.members)
		n3.members[2].Address = "n3:2"
		c.restartWithDisk(n3, vfs.NewCrashableMem())
		c.commit("b")
		c.requireList(c.servers, "a", "b")

		// The others keep their old configuration, and one of them forgets the replacement.
		c.crash(c.servers...)
		n2.disk = diskBeforeReplacement
		c.start(c.servers...)
		c.requireList(c.servers, "a", "b")
		require.Equal(t, n3.members, n2.node.Load().GetMembers())
	})
}

func TestInvalidConfiguration(t *testing.T) {
	fs, members := vfs.NewMem(), []Member{{Name: "a", Address: "a:1"}, {Name: "b", Address: "b:1"}, {Name: "c", Address: "c:1"}}
	require.ErrorIs(t, Initialize(fs, "meta", members[:2], 0), errcode.InvalidArgument)
	require.ErrorIs(t, Initialize(fs, "meta", []Member{members[0], members[1], members[0]}, 0), errcode.InvalidArgument)
	require.NoError(t, Initialize(fs, "meta", members, 0))
	require.ErrorIs(t, Initialize(fs, "meta", members, 0), errcode.Exists)

	start := func(name, directory string, members []Member) error {
		_, err := Start(Config{Name: name, Members: members, FS: fs, Directory: directory, GroupCount: 1, NewStateMachine: func(uint32) StateMachine { return listMachine{} }})
		return err
	}
	require.ErrorIs(t, start("d", "meta", members), errcode.NotFound)
	require.ErrorContains(t, start("a", "meta", members[:1]), "belongs to [a b c]")
	require.ErrorContains(t, start("a", "empty", members[:1]), "not initialized")
}

func TestOtherLayoutDoesNotRejoin(t *testing.T) {
	runCluster(t, clusterOptions{serverCount: 3}, func(t *testing.T, c *testCluster) {
		s := c.servers[2]
		s.layout = "other"
		c.restartWithDisk(s, vfs.NewCrashableMem())
		time.Sleep(3 * time.Second)
		require.Contains(t, s.getStatus().RejoinBlocker, `this server's is "other"`)
		require.Zero(t, s.getStatus().Groups[0].AppliedIndex)
	})
}

// A heartbeat that was delayed across the restart must not commit entries that the old disk lacks.
func TestHeartbeatFromBeforeSurveyIsIgnored(t *testing.T) {
	runCluster(t, clusterOptions{serverCount: 3}, func(t *testing.T, c *testCluster) {
		leader := c.waitForLeader(c.servers, 0)
		follower := c.listOthers(leader)[0]
		oldDisk := c.copyDisk(follower)
		c.commit("a")
		before := leader.getStatus().Groups[0]
		c.crash(c.servers...)
		follower.disk = oldDisk
		// The follower starts last, so that it finishes its survey while the others are in the old term.
		c.start(c.listOthers(follower)...)
		time.Sleep(time.Second)
		c.start(follower)
		c.waitUntil("the survey has ended", func() bool { return follower.getStatus().Groups[0].Voter })

		g := follower.getGroup(0)
		from := g.node.findMember(leader.name)
		require.True(t, g.lock())
		g.receive(from, 1<<62, &wire.RaftMessage{
			Type: int32(raftpb.MsgHeartbeat), From: from.id, To: g.node.self.id, Term: before.Term, Commit: before.CommitIndex,
		})
		g.unlock()
		require.Less(t, follower.getStatus().Groups[0].CommitIndex, before.CommitIndex)
		c.requireList(c.servers, "a")
	})
}

func TestSurveyNeedsTwoRoundsWithSameIncarnations(t *testing.T) {
	runCluster(t, clusterOptions{serverCount: 3}, func(t *testing.T, c *testCluster) {
		c.crash(c.servers...)
		var incarnation, increment atomic.Uint64
		increment.Store(1)
		server := rpc.NewServer(nil)
		defer server.Close()
		wire.Survey.Handle(server, func(_ context.Context, _ rpc.Peer, request *wire.SurveyRequest) (*wire.SurveyResponse, error) {
			return &wire.SurveyResponse{
				Name: "n3", Incarnation: incarnation.Add(increment.Load()), Groups: []*wire.GroupReport{{}},
				ClusterId: request.Sender.ClusterId, SettingsDigest: request.Sender.SettingsDigest,
			}, nil
		})
		listener, err := c.network.NewHost("n3", rpc.Peer{Role: rpc.RoleMeta, Name: "n3"}).Listen("n3:1")
		require.NoError(t, err)
		c.goroutines.Go(func() { _ = server.Serve(listener) })

		c.start(c.servers[:2]...)
		c.requireNoLeader(c.servers)
		increment.Store(0)
		c.waitForLeader(c.servers, 0)
	})
}
