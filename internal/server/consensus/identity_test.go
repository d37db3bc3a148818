package consensus

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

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
			"sends no cluster ID":           {FeatureLevel: 1},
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
