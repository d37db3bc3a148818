package cluster_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/meta/cluster"
	"github.com/blindfs/blindfs/internal/verify/knownbug"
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

// A client may need 10 s to give up a dead connection, and one restart of a leader causes two leader changes.
func TestSilentSessionOutlastsConnectionTimeoutAfterLeaderChange(t *testing.T) {
	for _, changeCount := range []int{1, 2} {
		t.Run(fmt.Sprint(changeCount), func(t *testing.T) {
			runGroup(t, cluster.Options{}, func(g *testGroup) {
				session := g.openSession()
				time.Sleep(14900 * time.Millisecond)
				for range changeCount {
					g.replaceLeader()
					time.Sleep(11 * time.Second / time.Duration(changeCount))
				}
				mustCall(g, alice, wire.RenewSession, session)
			})
		})
	}
}

func TestGracePeriodIsNotRepeated(t *testing.T) {
	for name, termSeconds := range map[string][]time.Duration{
		"after the timeout":    {14, 4, 4, 4, 4},
		"before the timeout":   {7, 8, 10},
		"after a full timeout": {4, 14, 10},
	} {
		t.Run(name, func(t *testing.T) {
			runGroup(t, cluster.Options{}, func(g *testGroup) {
				g.openSession()
				for index, seconds := range termSeconds {
					if index > 0 {
						g.replaceLeader()
					}
					time.Sleep(seconds * time.Second)
				}
				require.Empty(g, g.getLiveSessions().Ids)
			})
		})
	}
}

func TestSilentSessionEndsOnTimeDespiteLeaderChanges(t *testing.T) {
	runGroup(t, cluster.Options{}, func(g *testGroup) {
		g.openSession()
		time.Sleep(14 * time.Second)
		g.replaceLeader()
		time.Sleep(3 * time.Second)
		ids := g.getLiveSessions().Ids
		knownbug.ExpectFailure(g, "rec5", func(t require.TestingT) { require.Empty(t, ids) })
	})
}

func TestShortTermsEndOnlySilentSessions(t *testing.T) {
	runGroup(t, cluster.Options{}, func(g *testGroup) {
		g.openSession()
		renewed := g.openSession()
		for term := range 15 {
			time.Sleep(2 * time.Second)
			if term%2 == 0 {
				mustCall(g, alice, wire.RenewSession, renewed)
			}
			g.replaceLeader()
		}
		time.Sleep(3 * time.Second)
		require.Equal(g, []uint64{renewed.Id}, g.getLiveSessions().Ids)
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

// A takeover gives a full timeout to each session that has been silent for less than 5 s, so a late one adds that much.
func TestTakeoverAfterLongOutageIsNotDelayed(t *testing.T) {
	runGroup(t, cluster.Options{}, func(g *testGroup) {
		g.net.Isolate("m0")
		time.Sleep(20 * time.Second)
		g.net.Heal()
		time.Sleep(6 * time.Second)
		require.Equal(g, "m0", g.findLeader())
	})
}
