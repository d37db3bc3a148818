package consensus

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// An older release sends no cluster ID and checks none, so it could run on any disk.
func TestPeerOfOlderReleaseIsRefusedAtFeatureLevel2(t *testing.T) {
	runCluster(t, clusterOptions{serverCount: 3}, func(t *testing.T, c *testCluster) {
		n := c.servers[0].node.Load()
		c.crash(c.servers[2])
		host := c.network.NewHost("n3", rpc.Peer{Role: rpc.RoleMeta, Name: "n3"})
		pool, server := rpc.NewPool(host), rpc.NewServer(nil)
		defer pool.Close()
		defer server.Close()
		foreign := proto.CloneOf(n.GetTopology())
		foreign.Version = 100
		wire.Survey.Handle(server, func(context.Context, rpc.Peer, *wire.SurveyRequest) (*wire.SurveyResponse, error) {
			return &wire.SurveyResponse{Name: "n3", Topology: foreign, Groups: []*wire.GroupReport{{}}}, nil
		})
		listener, err := host.Listen("n3:1")
		require.NoError(t, err)
		c.goroutines.Go(func() { _ = server.Serve(listener) })

		for expected, sender := range map[string]*wire.RaftSender{
			"sends no cluster ID":           {FeatureLevel: format.FeatureLevel1},
			"belongs to cluster":            {FeatureLevel: format.FeatureLevel2, ClusterId: n.GetClusterID() ^ 1, SettingsDigest: n.sender.SettingsDigest},
			"different founders or layouts": {FeatureLevel: format.FeatureLevel2, ClusterId: n.GetClusterID()},
		} {
			sender.Incarnation, sender.Address = minLearnerID, "n3:1"
			_, err = wire.Survey.Call(t.Context(), pool, "n1:1", &wire.SurveyRequest{Sender: sender, Topology: foreign})
			require.ErrorContains(t, err, expected)
			_, err = wire.StepRaft.Call(t.Context(), pool, "n1:1", &wire.RaftBatch{Sender: sender})
			require.ErrorContains(t, err, expected)
		}
		c.waitUntil("n1 has connected", func() bool { return !c.servers[0].pool.GetServerStatus("n3:1", rpc.RoleMeta).Unresponsive })
		_, err = n.surveyPeer(t.Context(), n.getView(), n.findMember("n3"))
		require.ErrorContains(t, err, "sends no cluster ID")
		require.Zero(t, n.GetTopology().Version)
	})
}

// An older release tells its cluster ID only while group 0 has a leader, and elects none without every server's report.
func TestUnboundServerReportsToOlderRelease(t *testing.T) {
	runCluster(t, clusterOptions{serverCount: 3}, func(t *testing.T, c *testCluster) {
		const clusterID = 7
		c.crash(c.servers...)
		var hasLeader atomic.Bool
		var pool *rpc.Pool
		for _, name := range []string{"n2", "n1"} {
			host := c.network.NewHost(name, rpc.Peer{Role: rpc.RoleMeta, Name: name})
			server := rpc.NewServer(nil)
			pool = rpc.NewPool(host)
			defer pool.Close()
			defer server.Close()
			wire.GetCluster.Handle(server, func(context.Context, rpc.Peer, *wire.GetClusterRequest) (*wire.ClusterInfo, error) {
				if !hasLeader.Load() {
					return nil, errcode.New(errcode.Unavailable, "no leader")
				}
				return &wire.ClusterInfo{Placement: &wire.PlacementMap{ClusterId: clusterID}}, nil
			})
			listener, err := host.Listen(name + ":1")
			require.NoError(t, err)
			c.goroutines.Go(func() { _ = server.Serve(listener) })
		}
		c.eraseDisks(c.servers[2])
		time.Sleep(5 * time.Second)

		sender := &wire.RaftSender{Incarnation: minLearnerID, Address: "n1:1", FeatureLevel: format.FeatureLevel1}
		response, err := wire.Survey.Call(t.Context(), pool, "n3:1", &wire.SurveyRequest{Sender: sender})
		require.NoError(t, err)
		require.Equal(t, "n3", response.Name)
		require.Len(t, response.Groups, 1)
		require.True(t, proto.Equal(&wire.GroupReport{Empty: true}, response.Groups[0]))
		_, err = wire.StepRaft.Call(t.Context(), pool, "n3:1", &wire.RaftBatch{Sender: sender})
		require.ErrorContains(t, err, "no cluster ID yet")

		hasLeader.Store(true)
		c.waitUntil("n3 is bound", func() bool { return c.servers[2].node.Load().GetClusterID() == clusterID })
	})
}
