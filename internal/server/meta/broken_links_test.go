package meta_test

import (
	"context"
	"fmt"
	"io/fs"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/metaclient"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/meta"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

// linkFixture has three replicas of each group. Group g is on the servers g+1 to g+3, and the first of them leads.
type linkFixture struct {
	*quotaFixture
	cluster *simcluster.Cluster
	// files has one file of each shard.
	files map[uint32]format.FileID
}

func runWithLinkFixture(t *testing.T, serverCount int, test func(*testing.T, *linkFixture)) {
	const shardCount = 2
	options := simcluster.Options{MetaCount: serverCount, ConfigureMeta: func(config *meta.Config) { config.ShardCount, config.ReplicaCount = shardCount, 3 }}
	simcluster.Run(t, options, func(t *testing.T, cluster *simcluster.Cluster) {
		f := &linkFixture{quotaFixture: newQuotaFixture(t, cluster, 10_000), cluster: cluster}
		f.files = createNumberedFiles(t, f.Volume, 32, shardCount)
		require.Len(t, f.files, shardCount)
		newOperator(t, cluster).waitForStatus((*wire.ClusterStatus).GetHealthy)
		time.Sleep(10 * time.Second) // The preferred leaders take over.
		require.Equal(t, "meta1", f.getClusterGroupStatus().Leader)
		test(t, f)
	})
}

func (f *linkFixture) getClusterGroupStatus() *wire.RaftGroupStatus {
	return getGroupStatusOfMeta2(f.t, f.cluster, format.ClusterGroup)
}

func getGroupStatusOfMeta2(t *testing.T, cluster *simcluster.Cluster, group uint32) *wire.RaftGroupStatus {
	pool := rpc.NewPool(cluster.NewClientConfig("monitor").Network)
	defer pool.Close()
	status, err := wire.GetConsensusStatus.Call(t.Context(), pool, cluster.Meta[1].GetAddress(), &wire.Empty{})
	require.NoError(t, err)
	return status.Groups[group]
}

// changeFiles extends each file under the quota, and changes its inode.
func (f *linkFixture) changeFiles(t require.TestingT, round int) {
	ctx, cancel := context.WithTimeout(f.t.Context(), 10*time.Second)
	defer cancel()
	for shard, file := range f.files {
		require.NoError(t, f.Truncate(ctx, file, int64(round+1)*100*format.BlockSize), "shard %d", shard)
		_, err := f.SetAttributes(ctx, file, namespace.AttributeChange{Mode: new(fs.FileMode(0o600 + round%2))})
		require.NoError(t, err, "shard %d", shard)
	}
}

func (f *linkFixture) breakLinksOfMeta1(direction string, peers ...string) {
	if direction != "incoming" {
		f.cluster.Net.PartitionOneWay([]string{"meta1"}, peers)
	}
	if direction != "outgoing" {
		f.cluster.Net.PartitionOneWay(peers, []string{"meta1"})
	}
}

func TestShardsWorkIfClusterGroupLeaderLacksLinks(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for serverCount, peers := range map[int][]string{4: {"meta3", "meta4"}, 5: {"meta3", "meta4", "meta5"}} {
		for _, direction := range []string{"both", "outgoing", "incoming"} {
			t.Run(fmt.Sprint(serverCount, "/", direction), func(t *testing.T) {
				t.Parallel()
				runWithLinkFixture(t, serverCount, func(t *testing.T, f *linkFixture) {
					expectedTerm := f.getClusterGroupStatus().Term
					f.breakLinksOfMeta1(direction, peers...)
					for round := range 40 {
						f.changeFiles(t, round)
						time.Sleep(time.Second)
					}
					require.NoError(t, newOperator(t, f.cluster).RotateKey(t.Context(), simcluster.VolumeName), "every shard must apply the new key epoch")
					require.Equal(t, expectedTerm, f.getClusterGroupStatus().Term, "the leader must not change")

					f.cluster.Net.Heal()
					time.Sleep(30 * time.Second)
					f.requireIndependenceOfProxy(t, expectedTerm)
				})
			})
		}
	}
}

// requireIndependenceOfProxy checks that meta1 has kept its term, and serves the shards without meta2, which was its proxy.
func (f *linkFixture) requireIndependenceOfProxy(t *testing.T, expectedTerm uint64) {
	require.Equal(t, expectedTerm, f.getClusterGroupStatus().Term, "the leader must not change")
	f.cluster.Meta[1].Crash()
	f.changeFiles(t, 40)
	status := getConsensusStatus(f.cluster.Meta[0]).Groups[format.ClusterGroup]
	require.Equal(t, "meta1", status.Leader)
	require.Equal(t, expectedTerm, status.Term, "the links must be direct again")
}

func (f *linkFixture) setLinkFaults(servers, peers []string, faults simnet.Faults) {
	for _, server := range servers {
		for _, peer := range peers {
			f.cluster.Net.SetLinkFaults(server, peer, faults)
		}
	}
}

// A link of a low rate is congested only while it is used.
func TestShardsWorkIfClusterGroupLeaderHasSlowLinks(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for name, faults := range map[string]simnet.Faults{"delay": {MinDelay: 2 * time.Second, MaxDelay: 2 * time.Second}, "rate": {BytesPerSecond: 1000}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runWithLinkFixture(t, 5, func(t *testing.T, f *linkFixture) {
				leader, peers := []string{"meta1"}, []string{"meta3", "meta4", "meta5"}
				expectedTerm := f.getClusterGroupStatus().Term
				f.setLinkFaults(leader, peers, faults)
				time.Sleep(20 * time.Second)
				for round := range 40 {
					f.changeFiles(t, round)
					time.Sleep(time.Second)
				}
				require.Equal(t, expectedTerm, f.getClusterGroupStatus().Term, "the leader must not change")

				f.setLinkFaults(leader, peers, simnet.Faults{})
				time.Sleep(5 * time.Minute)
				f.requireIndependenceOfProxy(t, expectedTerm)
			})
		})
	}
}

// Each voter seems better connected than the leader at times.
func TestJitterMovesClusterGroupOncePerVoter(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	runWithLinkFixture(t, 5, func(t *testing.T, f *linkFixture) {
		firstTerm, voters := f.getClusterGroupStatus().Term, []string{"meta1", "meta2", "meta3"}
		f.setLinkFaults(voters, []string{"meta4", "meta5"}, simnet.Faults{MinDelay: 100 * time.Millisecond, MaxDelay: 800 * time.Millisecond})
		time.Sleep(2 * time.Minute)
		require.LessOrEqual(t, int(f.getClusterGroupStatus().Term-firstTerm), 2*len(voters), "a takeover can follow each transfer")
	})
}

func TestShardWithoutQuorumMovesNoClusterGroup(t *testing.T) {
	runWithLinkFixture(t, 5, func(t *testing.T, f *linkFixture) {
		expectedTerm := f.getClusterGroupStatus().Term
		f.cluster.Meta[3].Crash()
		f.cluster.Net.Isolate("meta5")
		time.Sleep(time.Minute)
		require.Equal(t, expectedTerm, f.getClusterGroupStatus().Term)
	})
}

// Of the servers of shard 2, only meta5 can follow the cluster group, through meta2.
func TestShardWorksIfNoVoterOfClusterGroupReachesItsMajority(t *testing.T) {
	runWithLinkFixture(t, 5, func(t *testing.T, f *linkFixture) {
		f.cluster.Net.Partition([]string{"meta1", "meta2"}, []string{"meta3", "meta4"})
		f.cluster.Net.Partition([]string{"meta1"}, []string{"meta5"})
		time.Sleep(30 * time.Second)
		f.changeFiles(t, 0)
	})
}

func TestShardMovesToServerThatItsLeaderCannotReach(t *testing.T) {
	const shard = 2
	runWithLinkFixture(t, 5, func(t *testing.T, f *linkFixture) {
		pool := rpc.NewPool(f.cluster.NewClientConfig("mover").Network)
		defer pool.Close()
		f.cluster.Net.Partition([]string{"meta2"}, []string{"meta3"})
		request := &wire.MoveShardRequest{Shard: shard, Source: "meta4", Target: "meta2"}
		_, err := metaclient.Call(t.Context(), metaclient.New(pool, f.cluster.GetMetaAddresses()), format.ClusterGroup, wire.MoveShard, request)
		require.NoError(t, err)
		time.Sleep(time.Minute)
		require.NotZero(t, getGroupStatusOfMeta2(t, f.cluster, shard).AppliedIndex)
		source, err := wire.GetConsensusStatus.Call(t.Context(), pool, f.cluster.Meta[3].GetAddress(), &wire.Empty{})
		require.NoError(t, err)
		require.True(t, source.Groups[shard].Absent, "the move must have ended")
		f.changeFiles(t, 0)
	})
}

// runWithBrokenLink breaks the link between meta1, which leads the cluster group, and meta2, which leads shard 1.
func runWithBrokenLink(t *testing.T, test func(*testing.T, *linkFixture)) {
	for _, serverCount := range []int{3, 5} {
		for _, direction := range []string{"both", "outgoing", "incoming"} {
			t.Run(fmt.Sprint(serverCount, "/", direction), func(t *testing.T) {
				t.Parallel()
				runWithLinkFixture(t, serverCount, func(t *testing.T, f *linkFixture) {
					f.breakLinksOfMeta1(direction, "meta2")
					test(t, f)
				})
			})
		}
	}
}

func TestServerRegainsVoteBehindBrokenLinkToLeader(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	runWithBrokenLink(t, func(t *testing.T, f *linkFixture) {
		f.cluster.Meta[1].Crash()
		f.changeFiles(t, 0)
		f.cluster.Meta[1].Start()
		time.Sleep(20 * time.Second)
		settled := f.getClusterGroupStatus()
		require.True(t, settled.Voter)
		time.Sleep(time.Minute)
		require.Equal(t, settled.Term, f.getClusterGroupStatus().Term, "the leader must not change again")
		f.cluster.Meta[0].Crash()
		f.changeFiles(t, 1)
	})
}

func TestRestartBehindBrokenLinkMovesNoLeader(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	runWithBrokenLink(t, func(t *testing.T, f *linkFixture) {
		expectedTerm := f.getClusterGroupStatus().Term
		f.cluster.Meta[1].Crash()
		f.cluster.Meta[1].Start()
		time.Sleep(20 * time.Second)
		require.True(t, f.getClusterGroupStatus().Voter)
		require.Equal(t, "meta1", f.getClusterGroupStatus().Leader)
		f.cluster.Net.Heal()
		time.Sleep(30 * time.Second)
		f.cluster.Net.Isolate("meta3") // With three servers it was the proxy.
		time.Sleep(5 * time.Second)
		require.Equal(t, "meta1", f.getClusterGroupStatus().Leader)
		require.Equal(t, expectedTerm, f.getClusterGroupStatus().Term)
	})
}

func TestBothEndsOfBrokenLinkRestart(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	runWithBrokenLink(t, func(t *testing.T, f *linkFixture) {
		f.cluster.Meta[0].Crash()
		f.cluster.Meta[1].Crash()
		f.cluster.Meta[0].Start()
		f.cluster.Meta[1].Start()
		time.Sleep(20 * time.Second)
		f.changeFiles(t, 0)
	})
}

func TestServerOnEmptyDiskGainsVoteBehindBrokenLink(t *testing.T) {
	runWithLinkFixture(t, 3, func(t *testing.T, f *linkFixture) {
		f.breakLinksOfMeta1("both", "meta2")
		f.cluster.Meta[1].Crash()
		f.cluster.Meta[1].Disk = vfs.NewCrashableMem()
		f.cluster.Meta[1].Start()
		requireVote := func(checker require.TestingT) {
			time.Sleep(time.Minute)
			require.True(checker, f.getClusterGroupStatus().Voter)
		}
		requireVote(t)
		f.cluster.Net.Heal()
		requireVote(t)
	})
}

// meta2 follows meta1 through meta3, and is the only server that the client reaches.
func TestClientIsForwardedThroughTunnel(t *testing.T) {
	runWithLinkFixture(t, 3, func(t *testing.T, f *linkFixture) {
		operator := f.cluster.Dial("remote", nil)
		f.breakLinksOfMeta1("both", "meta2")
		f.cluster.Net.Partition([]string{"remote"}, []string{"meta1", "meta3"})
		time.Sleep(5 * time.Second)
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		_, err := metaclient.Call(ctx, operator.Meta(), format.ClusterGroup, wire.OpenSession, &wire.SessionRequest{})
		require.NoError(t, err)
		require.Equal(t, "meta1", f.getClusterGroupStatus().Leader)
	})
}
