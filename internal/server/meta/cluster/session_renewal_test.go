package cluster_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/meta/cluster"
)

func TestEveryServerRenewsSessionsInBatches(t *testing.T) {
	runGroup(t, cluster.Options{}, func(g *testGroup) {
		require.Empty(g, mustCall(g, alice, wire.OpenSession, &wire.SessionRequest{}).RenewalAddress)
		for range cluster.MinSpreadSessions {
			g.openSession()
		}
		var sessions []*wire.Session
		var ids []uint64
		addresses := map[string]bool{}
		for range g.nodes {
			session := mustCall(g, alice, wire.OpenSession, &wire.SessionRequest{})
			sessions, ids, addresses[session.RenewalAddress] = append(sessions, session), append(ids, session.Id), true
		}
		require.Len(g, addresses, len(g.nodes))
		for round := range 12 {
			if time.Sleep(3 * time.Second); round == 1 {
				g.net.Isolate(g.findLeader())
			}
			for _, session := range sessions {
				_, err := g.getClient(alice).RenewSession(g.Context(), session.Id, sessions[0].RenewalAddress)
				require.NoError(g, err)
			}
		}
		g.net.Heal()
		time.Sleep(2 * time.Second)
		require.Equal(g, ids, g.getLiveSessions().Ids)
		for address := range addresses {
			_, err := g.getClient(alice).RenewSession(g.Context(), 1, address)
			require.ErrorIs(g, err, errcode.SessionExpired)
			_, err = g.getClient(rpc.Peer{Role: rpc.RoleClient, Name: "stranger"}).RenewSession(g.Context(), ids[0], address)
			require.ErrorIs(g, err, errcode.PermissionDenied)
		}
	})
}
