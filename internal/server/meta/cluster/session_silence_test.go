package cluster_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/meta/cluster"
)

// replaceLeader returns as soon as another server leads.
func (g *testGroup) replaceLeader() {
	previous := g.findLeader()
	g.net.Isolate(previous)
	for g.nodes[previous].Group(format.ClusterGroup).CheckLeader() == nil {
		time.Sleep(100 * time.Millisecond)
	}
	g.findLeader()
	g.net.Heal()
}

func TestLeaderChangesDoNotRestartSessionTimeout(t *testing.T) {
	runGroup(t, cluster.Options{}, func(g *testGroup) {
		g.openSession()
		start := time.Now()
		for range 2 {
			time.Sleep(9 * time.Second)
			g.replaceLeader()
		}
		time.Sleep(time.Until(start.Add(30 * time.Second)))
		require.Empty(g, g.getLiveSessions().Ids)
	})
}

func TestLateRenewalOutlastsLeaderChange(t *testing.T) {
	runGroup(t, cluster.Options{}, func(g *testGroup) {
		session := g.openSession()
		time.Sleep(14 * time.Second)
		start := time.Now()
		mustCall(g, alice, wire.RenewSession, session)
		g.replaceLeader()
		time.Sleep(time.Until(start.Add(14900 * time.Millisecond)))
		require.Equal(g, []uint64{session.Id}, g.getLiveSessions().Ids)
	})
}

func TestRenewalBegunDuringOutageSucceeds(t *testing.T) {
	runGroup(t, cluster.Options{}, func(g *testGroup) {
		session := g.openSession()
		time.Sleep(14900 * time.Millisecond)
		for name := range g.nodes {
			g.net.Isolate(name)
		}
		time.AfterFunc(20*time.Second, g.net.Heal)
		mustCall(g, alice, wire.RenewSession, session)
	})
}
